package org.zinnia.consensus.batch;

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
   * @param staleMillis a batch that was known before this time waits for no predecessor
   */
  static @Nullable PooledBatch findNextBatch(
      BatchPool pool, OriginQueue queue, boolean mustBeDue, long staleMillis) {
    PooledBatch oldest = queue.findNextBatch(mustBeDue, staleMillis);
    PooledBatch next = findFirstPredecessor(pool, queue, oldest, mustBeDue, staleMillis);
    // A batch that is not due must not extend the wait of one that is.
    return next != null || mustBeDue
        ? next
        : findFirstPredecessor(
            pool, queue, queue.findNextBatch(true, staleMillis), false, staleMillis);
  }

  /** Returns {@code start} or its earliest unordered predecessor, or null if it must wait. */
  private static @Nullable PooledBatch findFirstPredecessor(
      BatchPool pool,
      OriginQueue queue,
      @Nullable PooledBatch start,
      boolean mustBeDue,
      long staleMillis) {
    if (start == null) {
      return null;
    }
    boolean canWait = start.knownMillis >= staleMillis;
    PooledBatch current = start;
    for (int step = 0; step < MAXIMUM_STEP_COUNT && current.predecessor != null; step++) {
      PooledBatch predecessor = pool.findUncommittedBatch(current.predecessor);
      if (predecessor == null ? pool.isKnown(current.predecessor) : predecessor.isOrdered) {
        break;
      }
      if (predecessor == null
          || !queue.isWaiting(predecessor)
          || !(predecessor.isDue()
              || (!mustBeDue && canPrecede(predecessor, start, staleMillis)))) {
        return canWait ? null : current;
      }
      current = predecessor;
    }
    return current;
  }

  /** A batch that is not due precedes only one of the same age, and never a stale due one. */
  private static boolean canPrecede(PooledBatch undue, PooledBatch start, long staleMillis) {
    return start.knownMillis >= staleMillis ? undue.knownMillis >= staleMillis : !start.isDue();
  }
}
