package org.zinnia.consensus.engine;

import java.time.Duration;
import org.zinnia.consensus.context.CommitteeClock;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.Thresholds;

/**
 * The times that the committee's clocks permit after a parent on the main chain. Time falls only at
 * the start of an epoch, if the parent is ahead of the clocks, and only as far as they are.
 */
public final class BlockTimeRule {
  /** The ledger lowers no expiry time after a smaller fall. */
  private static final long HARMLESS_FALL_MILLIS = Duration.ofHours(1).toMillis();

  private BlockTimeRule() {}

  /** Returns the leader's {@code slot}, with a time that no correct voter finds too early. */
  public static BlockSlot raiseTime(BlockSlot slot, BlockHeader parent, ReplicaContext context) {
    if (slot.isBoundedBy(parent)) {
      return slot;
    }
    CommitteeClock clock = context.getClock();
    // Voters whose clocks disagree can refuse every fall.
    long earliestMillis =
        clock.isAhead(parent.timestampMillis()) && countFailedRounds(slot, parent, context) < 2
            ? clock.getLatestTimeMillis()
            : parent.timestampMillis();
    return new BlockSlot(
        slot.epoch(),
        slot.view(),
        slot.parentId(),
        slot.justify(),
        slot.isLastInView(),
        Math.max(slot.timestampMillis(), earliestMillis));
  }

  /** Returns false if the block must wait. A clock is no evidence, so no block is invalid by it. */
  public static boolean permitsTime(BlockSlot slot, BlockHeader parent, ReplicaContext context) {
    CommitteeClock clock = context.getClock();
    long timeMillis = slot.timestampMillis();
    long parentMillis = parent.timestampMillis();
    if (clock.isAhead(timeMillis)) {
      return timeMillis <= parentMillis
          && (slot.isBoundedBy(parent) || countFailedRounds(slot, parent, context) > 0);
    }
    if (timeMillis >= parentMillis) {
      return true;
    }
    long nowMillis = clock.getTimeMillis();
    // A large fall makes forgotten orders current again, so slow clocks of others must not permit
    // it.
    long lowestMillis =
        parentMillis - timeMillis <= HARMLESS_FALL_MILLIS
            ? nowMillis
            : Math.max(
                nowMillis,
                Math.min(
                    context.getEnvironment().getWallClockMillis(), clock.getLatestTimeMillis()));
    return parentMillis > nowMillis + Timeouts.CLOCK_TOLERANCE_MILLIS
        && timeMillis >= lowestMillis - Timeouts.CLOCK_TOLERANCE_MILLIS;
  }

  /**
   * Returns how often {@code f + 1} leaders, and so a correct one, have failed since {@code
   * parent}. Faulty seats can lead every correct leader to a time that the voters find ahead, if a
   * correct clock is wrong too. Each timeout adds {@code n + 1} to the view.
   */
  private static long countFailedRounds(
      BlockSlot slot, BlockHeader parent, ReplicaContext context) {
    int seatCount = context.getCommittee().getSize();
    return (slot.view() - parent.getRank(slot.epoch()).view())
        / (seatCount + 1)
        / (Thresholds.getFaultBound(seatCount) + 1);
  }
}
