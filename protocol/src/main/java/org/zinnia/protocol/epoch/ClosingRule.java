package org.zinnia.protocol.epoch;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * The supermajority rule of an epoch change: signers and proven culprits together fill a
 * supermajority of the closing committee's seats. All inputs are already verified.
 */
public record ClosingRule(
    Committee committee,
    BankSet provenSeats,
    List<CommitteeChange> changes,
    @Nullable Waiver waiver)
    implements SignerRule {

  /** A re-keyed seat signs with its new key, so those come first. */
  @Override
  public List<PublicKey> getKeys(int bank) {
    if (changes.isEmpty() || !committee.getBanks().contains(bank)) {
      return committee.getKeys(bank);
    }
    List<PublicKey> keys = new ArrayList<>(committee.getKeys(bank));
    for (CommitteeChange change : changes) {
      for (SeatChange seat : change.seats()) {
        if (seat.bank() == bank && seat.occupant() != null) {
          keys.addFirst(seat.occupant().identity().replicaKey());
        }
      }
    }
    return keys;
  }

  @Override
  public boolean isSufficient(BankSet signers) {
    int seatCount = signers.union(provenSeats).intersect(committee.getBanks()).size();
    Waiver effectiveWaiver = getEffectiveWaiver();
    return (!signers.isEmpty() && seatCount >= committee.getSupermajority())
        || (effectiveWaiver != null && signers.containsAll(effectiveWaiver.seats()));
  }

  /** Returns the waiver if its seats and the proven culprits number at least a quorum. */
  public @Nullable Waiver getEffectiveWaiver() {
    return waiver != null && committee.isSufficient(waiver.seats().union(provenSeats))
        ? waiver
        : null;
  }
}
