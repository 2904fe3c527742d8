package org.zinnia.consensus.batch;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One origin's uncommitted batches: which a leader takes next, and how long the origin has waited.
 */
final class OriginQueue {
  private static final Comparator<PooledBatch> BY_ARRIVAL =
      Comparator.comparingLong(pooled -> pooled.sequence);

  private record Commit(long timeMillis, int weight) {}

  final int origin;

  /** The finish tag of the next batch in the leader's fair queueing, or 0 if none waits. */
  long finishTag;

  /** Until then, a leader takes only due batches. */
  long penaltyEndMillis = Long.MIN_VALUE;

  private final NavigableSet<PooledBatch> unordered = new TreeSet<>(BY_ARRIVAL);
  private final NavigableSet<PooledBatch> unorderedDue = new TreeSet<>(BY_ARRIVAL);
  private final NavigableSet<PooledBatch> due =
      new TreeSet<>(
          Comparator.<PooledBatch>comparingLong(pooled -> pooled.dueMillis)
              .thenComparing(BY_ARRIVAL));
  private final ArrayDeque<Commit> recentCommits = new ArrayDeque<>();
  private int recentWeight;
  private long shareStartMillis = Long.MIN_VALUE;

  OriginQueue(int origin) {
    this.origin = origin;
  }

  /** The fields of {@code pooled} must not change until {@link #removeBatch}. */
  void addBatch(PooledBatch pooled) {
    if (pooled.isDue()) {
      due.add(pooled);
    }
    // Few replicas may hold a relayed batch, and its origin cannot be penalized for that.
    if (!pooled.isOrdered && (pooled.isFromOrigin || pooled.isDue())) {
      unordered.add(pooled);
      if (pooled.isDue()) {
        unorderedDue.add(pooled);
      }
    }
  }

  void removeBatch(PooledBatch pooled) {
    due.remove(pooled);
    unordered.remove(pooled);
    unorderedDue.remove(pooled);
  }

  /**
   * Returns the oldest unordered batch. One that arrived before {@code staleMillis} and is still
   * not due yields to a due one: voters wait for that, and may not count this towards the share.
   */
  @Nullable PooledBatch findNextBatch(boolean mustBeDue, long staleMillis) {
    PooledBatch oldestDue = unorderedDue.isEmpty() ? null : unorderedDue.first();
    if (mustBeDue || unordered.isEmpty()) {
      return oldestDue;
    }
    PooledBatch oldest = unordered.first();
    return oldestDue != null && oldest.arrivalMillis < staleMillis ? oldestDue : oldest;
  }

  /** Returns whether {@code pooled} is of this origin, and waits for a leader to take it. */
  boolean isWaiting(PooledBatch pooled) {
    return unordered.contains(pooled);
  }

  /**
   * Returns whether the oldest unordered batch arrived before {@code timeMillis} and is not due.
   */
  boolean hasUndueBatchBefore(long timeMillis) {
    return !unordered.isEmpty()
        && !unordered.first().isDue()
        && unordered.first().arrivalMillis < timeMillis;
  }

  /** Keeps the newest commits that together weigh less than one share. */
  void recordCommit(long nowMillis, int weight) {
    recentCommits.addLast(new Commit(nowMillis, weight));
    recentWeight += weight;
    while (recentWeight >= BatchWeight.ORIGIN_SHARE) {
      Commit oldest = recentCommits.removeFirst();
      shareStartMillis = oldest.timeMillis;
      recentWeight -= oldest.weight;
    }
  }

  /**
   * Returns when the oldest batch became due, or when the latest share began to commit if that is
   * later, so that an origin's own backlog does not count against the leader.
   */
  long getWaitStartMillis() {
    return due.isEmpty()
        ? Acknowledgements.NOT_DUE
        : Math.max(due.first().dueMillis, shareStartMillis);
  }
}
