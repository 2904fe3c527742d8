package org.zinnia.consensus.engine;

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
  private BlockTimeRule() {}

  /** Returns the leader's {@code slot}, with a time that no correct voter finds too early. */
  public static BlockSlot raiseTime(BlockSlot slot, BlockHeader parent, CommitteeClock clock) {
    if (slot.isBoundedBy(parent)) {
      return slot;
    }
    long earliestMillis =
        clock.isAhead(parent.timestampMillis())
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
          && (slot.isBoundedBy(parent) || hasCorrectLeaderFailed(slot, parent, context));
    }
    if (timeMillis >= parentMillis) {
      return true;
    }
    long nowMillis = clock.getTimeMillis();
    return parentMillis > nowMillis + Timeouts.CLOCK_TOLERANCE_MILLIS
        && timeMillis >= nowMillis - Timeouts.CLOCK_TOLERANCE_MILLIS;
  }

  /**
   * Faulty seats can lead every correct leader to a time that the voters find ahead, if a correct
   * clock is wrong too. Each timeout adds {@code n + 1} to the view.
   */
  private static boolean hasCorrectLeaderFailed(
      BlockSlot slot, BlockHeader parent, ReplicaContext context) {
    int seatCount = context.getCommittee().getSize();
    return (slot.view() - parent.getRank(slot.epoch()).view()) / (seatCount + 1)
        > Thresholds.getFaultBound(seatCount);
  }
}
