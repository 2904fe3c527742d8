package org.zinnia.consensus.batch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;

/** Which peers hold each unordered batch, according to the last list of each. */
final class Acknowledgements {
  private final Map<Integer, List<Digest>> listsByBank = new HashMap<>();
  private final Map<Digest, BankSet> holders = new HashMap<>();

  void replaceList(int bank, List<Digest> digests) {
    BankSet sender = BankSet.of(bank);
    for (Digest digest : listsByBank.getOrDefault(bank, List.of())) {
      holders.computeIfPresent(
          digest, (_, banks) -> banks.equals(sender) ? null : banks.subtract(sender));
    }
    listsByBank.put(bank, digests);
    digests.forEach(digest -> holders.merge(digest, sender, BankSet::union));
  }

  BankSet getHolders(Digest digest) {
    return holders.getOrDefault(digest, BankSet.EMPTY);
  }
}
