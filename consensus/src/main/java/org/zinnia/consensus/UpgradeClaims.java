package org.zinnia.consensus;

import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;

/**
 * The seats that claim to hold an approval of one protocol version. A replica cannot tell from the
 * approval whether it has missed the committee change that revoked it. But a quorum that has
 * adopted that change shares a correct seat with every quorum of claims, and that seat makes none.
 *
 * @param holdingSeats the seats that wait for the upgrade, or have switched
 * @param switchedSeats the seats that run the approved version
 */
record UpgradeClaims(BankSet holdingSeats, BankSet switchedSeats) {
  static final UpgradeClaims NONE = new UpgradeClaims(BankSet.EMPTY, BankSet.EMPTY);

  /** Ignores a {@code bank} of -1, which is a machine without a seat. */
  UpgradeClaims addClaim(int bank, boolean hasSwitched) {
    return bank < 0
        ? this
        : new UpgradeClaims(
            holdingSeats.add(bank), hasSwitched ? switchedSeats.add(bank) : switchedSeats);
  }

  /**
   * Returns whether the replica may switch. Holders sign nothing, so any seats that could finish an
   * epoch change must suffice: proven culprits, who could claim anyway, count as holders. More
   * switched seats than the fault bound include a correct one, which has had sufficient claims.
   */
  boolean isSufficient(Committee committee, BankSet provenSeats) {
    BankSet seats = committee.getBanks();
    return holdingSeats.union(provenSeats).intersect(seats).size() >= committee.getQuorum()
        || switchedSeats.intersect(seats).size() > Thresholds.getFaultBound(seats.size());
  }
}
