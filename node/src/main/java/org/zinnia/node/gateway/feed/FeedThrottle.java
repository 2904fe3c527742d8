package org.zinnia.node.gateway.feed;

import java.util.function.LongToDoubleFunction;
import org.zinnia.node.gateway.common.BacklogPhase;
import org.zinnia.node.gateway.common.IdleProcessors;

/**
 * Decides how much processor time the feeds leave to the log after a recovery. Thread-safe.
 *
 * @param idleShares gives {@link IdleProcessors#measureIdleShare} for a time
 */
record FeedThrottle(BacklogPhase backlog, LongToDoubleFunction idleShares) {
  /** The library looks for another replica after a second without a batch. */
  static final long MAXIMUM_DELAY_MILLIS = 500;

  /**
   * While a backlog is admitted and less of the machine is idle, a stream only advances enough to
   * keep its caller. A low priority does not suffice, because collections stop all threads.
   */
  private static final double MINIMUM_IDLE_SHARE = 0.4;

  /**
   * After that backlog, while less is idle and receipts are late, a stream that catches up runs for
   * a third of the time. With the idle share alone, the feeds of a slow machine do not gain on the
   * log; see journal/bugs/feeds-never-current-after-fork.md.
   */
  private static final double MINIMUM_CATCH_UP_IDLE_SHARE = 0.2;

  /** Returns whether a stream gets only one batch in {@link #MAXIMUM_DELAY_MILLIS}. */
  boolean isDeferred(long nowMillis) {
    return backlog.isDeferringReads() && idleShares.applyAsDouble(nowMillis) < MINIMUM_IDLE_SHARE;
  }

  boolean hasLowPriority(boolean isCatchingUp) {
    return backlog.isDeferringReads() || (isCatchingUp && backlog.hasLowReadPriority());
  }

  /** Returns how long a stream waits after a turn of {@code turnMillis}. */
  long computePauseMillis(boolean isCatchingUp, long turnMillis, long nowMillis) {
    return isCatchingUp
            && backlog.hasLowReadPriority()
            && idleShares.applyAsDouble(nowMillis) < MINIMUM_CATCH_UP_IDLE_SHARE
            && backlog.hasLateReceipts()
        ? Math.min(2 * turnMillis, MAXIMUM_DELAY_MILLIS)
        : 0;
  }
}
