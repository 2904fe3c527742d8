package org.zinnia.protocol.epoch;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * The supermajority rule of an epoch change: signers and proven culprits together fill a
 * supermajority of the closing committee's seats. All inputs are already verified.
 *
 * @param rekeyedSeats the seats whose new occupant can sign, besides the present key
 */
public record ClosingRule(
    Committee committee, BankSet provenSeats, List<SeatChange> rekeyedSeats, List<Waiver> waivers)
    implements SignerRule {

  /**
   * Returns the rule that verifies epoch records. Older ones have signatures of continued seats'
   * new keys.
   */
  public static ClosingRule forRecord(
      Committee committee,
      BankSet provenSeats,
      List<CommitteeChange> changes,
      @Nullable Waiver waiver) {
    return new ClosingRule(
        committee,
        provenSeats,
        changes.stream().flatMap(change -> change.seats().stream()).toList(),
        waiver == null ? List.of() : List.of(waiver));
  }

  /**
   * Returns the rule under which a replica signs and votes. Only a fresh seat signs with its new
   * key, because a proof needs one key on both statements.
   */
  public static ClosingRule forReplica(
      Committee committee,
      BankSet provenSeats,
      List<CommitteeChange> changes,
      List<Waiver> waivers) {
    return new ClosingRule(
        committee,
        provenSeats,
        changes.stream()
            .flatMap(change -> change.seats().stream())
            .filter(SeatChange::hasFreshOccupant)
            .toList(),
        waivers);
  }

  /** New keys come first. */
  @Override
  public List<PublicKey> getKeys(int bank) {
    if (rekeyedSeats.isEmpty() || !committee.getBanks().contains(bank)) {
      return committee.getKeys(bank);
    }
    List<PublicKey> keys = new ArrayList<>(committee.getKeys(bank));
    for (SeatChange seat : rekeyedSeats) {
      if (seat.bank() == bank && seat.occupant() != null) {
        keys.addFirst(seat.occupant().identity().replicaKey());
      }
    }
    return keys;
  }

  @Override
  public boolean isSufficient(BankSet signers) {
    return isSupermajority(signers) || findWaiver(signers) != null;
  }

  /**
   * Returns the waiver that makes {@code signers} sufficient, or null if there is none or they need
   * none.
   */
  public @Nullable Waiver findWaiver(BankSet signers) {
    return isSupermajority(signers)
        ? null
        : streamEffectiveWaivers()
            .filter(waiver -> signers.containsAll(waiver.seats()))
            .findFirst()
            .orElse(null);
  }

  /** Returns the seats that an effective waiver names. It is empty if no waiver is in effect. */
  public BankSet getWaiverSeats() {
    return streamEffectiveWaivers().map(Waiver::seats).reduce(BankSet.EMPTY, BankSet::union);
  }

  private boolean isSupermajority(BankSet signers) {
    int seatCount = signers.union(provenSeats).intersect(committee.getBanks()).size();
    return !signers.isEmpty() && seatCount >= committee.getSupermajority();
  }

  /** A waiver takes effect once its seats and the proven culprits number at least a quorum. */
  private Stream<Waiver> streamEffectiveWaivers() {
    return waivers.stream()
        .filter(waiver -> committee.isSufficient(waiver.seats().union(provenSeats)));
  }
}
