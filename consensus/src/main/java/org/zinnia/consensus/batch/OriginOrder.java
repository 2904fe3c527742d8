package org.zinnia.consensus.batch;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Restores the order in which an origin formed its batches, and so the order of each gateway's
 * entries. Loss and fetching change the order of arrival, so each batch names its predecessor. A
 * faulty origin can name any digest, so a batch waits for at most one unit after it became known.
 * Withholding the batch would cause the same delay.
 */
final class OriginOrder {
  /** Also ends a cycle of predecessors. */
  private static final int MAXIMUM_STEP_COUNT = 128;

  private OriginOrder() {}

  /**
   * Returns the batch of {@code queue} that a leader takes next, or null.
   *
   * @param acceptsNotDue whether the leader may take a batch that is not due
   * @param staleMillis a batch that was known before this time waits for no predecessor
   */
  static @Nullable PooledBatch findNextBatch(
      BatchPool pool, OriginQueue queue, Predicate<PooledBatch> acceptsNotDue, long staleMillis) {
    PooledBatch current = queue.findNextBatch();
    if (current == null) {
      return null;
    }
    boolean canWait = current.knownMillis >= staleMillis;
    // A batch that is not due must not extend the wait of one that is.
    boolean canYield = canWait || !current.isDue();
    for (int step = 0; step < MAXIMUM_STEP_COUNT && current.predecessor != null; step++) {
      PooledBatch predecessor = pool.findUncommittedBatch(current.predecessor);
      if (predecessor == null ? pool.isKnown(current.predecessor) : predecessor.isOrdered) {
        break;
      }
      if (predecessor == null
          || !queue.isWaiting(predecessor)
          || !(predecessor.isDue() || canYield)) {
        if (canWait) {
          return null;
        }
        break;
      }
      current = predecessor;
    }
    return current.isDue() || acceptsNotDue.test(current) ? current : null;
  }
}
