package org.zinnia.simulator.world;

import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;

/**
 * What the banks may sign for the first epoch change. It lowers the bounds of the invariants.
 *
 * @param freshSeats the seats that get a clean machine
 */
public record GovernancePlan(BankSet freshSeats, boolean hasWaiver) {
  /**
   * Returns the number of seats that count against a bound. A waiver counts for the seats that it
   * no longer awaits.
   */
  public int countUnreliableSeats(int replicaCount, BankSet malicious) {
    return malicious.union(freshSeats).size() + countWaivedSeats(replicaCount);
  }

  /**
   * Returns whether a quorum and the reports of a decision share more than the fault bound of
   * present keys.
   */
  public boolean keepsAccountability(int replicaCount) {
    return freshSeats.size() + countWaivedSeats(replicaCount)
        <= Thresholds.getMaximumFreshSeats(replicaCount) - Thresholds.getFaultBound(replicaCount);
  }

  private int countWaivedSeats(int replicaCount) {
    return hasWaiver
        ? Thresholds.getSupermajority(replicaCount) - Thresholds.getQuorum(replicaCount)
        : 0;
  }
}
