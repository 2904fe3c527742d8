package org.zinnia.protocol.epoch;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.crypto.PublicKey;

/** Decides which transport keys have lost their access to the log together with their seat. */
public final class FormerSeats {
  private FormerSeats() {}

  /**
   * Returns the transport keys of former seats whose bank has since seated another machine or
   * changed its admin key. Until then a retired machine follows the log, like an observer that the
   * admin key vouches for.
   */
  public static Set<PublicKey> findRevokedTransportKeys(EpochHistory history) {
    Set<PublicKey> revokedKeys = new HashSet<>();
    Map<Integer, PublicKey> newestKeys = new HashMap<>();
    for (int epoch = 0; epoch <= history.getEpoch(); epoch++) {
      Committee committee = history.getCommittee(epoch);
      List<PublicKey> earlierAdminKeys =
          history.getCommittee(Math.max(0, epoch - 1)).getAdminKeys();
      newestKeys.forEach(
          (bank, key) -> {
            if (committee.getBanks().contains(bank)
                || !committee.getAdminKeys().get(bank).equals(earlierAdminKeys.get(bank))) {
              revokedKeys.add(key);
            }
          });
      committee
          .getSeats()
          .forEach(
              (bank, seat) -> {
                newestKeys.put(bank, seat.transportKey());
                revokedKeys.remove(seat.transportKey());
              });
    }
    return revokedKeys;
  }
}
