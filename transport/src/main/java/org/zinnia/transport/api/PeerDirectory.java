package org.zinnia.transport.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.RemoteIdentity;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;

/** The transport keys that may connect, and the addresses to dial. Immutable. */
public final class PeerDirectory {
  private final EpochHistory history;
  private final Map<PublicKey, Integer> banks = new HashMap<>();
  private final Map<PublicKey, String> addresses = new HashMap<>();

  /** Former members are admitted but not dialed, so that they can learn of the newer epochs. */
  public PeerDirectory(EpochHistory history, List<CommitteeChange> pendingChanges) {
    this.history = history;
    for (int epoch = 0; epoch < history.getEpoch(); epoch++) {
      history
          .getCommittee(epoch)
          .getSeats()
          .forEach((bank, seat) -> banks.put(seat.transportKey(), bank));
    }
    history.getCommittee().getSeats().forEach(this::addDialedPeer);
    pendingChanges.forEach(
        change -> change.applyTo(history.getCommittee()).forEach(this::addDialedPeer));
  }

  /** Returns the bank of a past, current or pending seat, or null. */
  public @Nullable Integer findBank(PublicKey transportKey) {
    return banks.get(transportKey);
  }

  public Map<PublicKey, String> getAddresses() {
    return addresses;
  }

  /** Returns the bank that seats or vouches for {@code identity}, or throws. */
  public int verifyIdentity(RemoteIdentity identity) {
    Integer bank = banks.get(identity.key());
    if (bank != null) {
      return bank;
    }
    InvalidDataException.require(
        identity.attachment().length > 0,
        "transport key %s has no seat and no member statement",
        identity.key());
    MemberDocument statement = ByteReader.decode(identity.attachment(), MemberDocument::read);
    InvalidDataException.require(
        statement.member().replica().transportKey().equals(identity.key()),
        "the member statement is not for transport key %s",
        identity.key());
    statement.requireChain(history.getChainId());
    return statement.verifyBank(history);
  }

  private void addDialedPeer(int bank, ReplicaIdentity seat) {
    banks.put(seat.transportKey(), bank);
    addresses.put(seat.transportKey(), seat.peerAddress());
  }
}
