package org.zinnia.consensus.batch;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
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
  private long dueOnlyEndMillis = Long.MIN_VALUE;

  private final Set<PooledBatch> orderedNotDue = new HashSet<>();

  private final NavigableSet<PooledBatch> unordered = new TreeSet<>(BY_ARRIVAL);
  private final NavigableSet<PooledBatch> unorderedDue = new TreeSet<>(BY_ARRIVAL);
  private final NavigableSet<PooledBatch> owed =
      new TreeSet<>(
          Comparator.<PooledBatch>comparingLong(pooled -> pooled.owedMillis)
              .thenComparing(BY_ARRIVAL));

  /** The earliest time in {@link #owed}, which the pacemaker reads after every event. */
  private long firstOwedMillis = Acknowledgements.NOT_DUE;

  private final ArrayDeque<Commit> recentCommits = new ArrayDeque<>();
  private int recentWeight;
  private long shareStartMillis = Long.MIN_VALUE;

  OriginQueue(int origin) {
    this.origin = origin;
  }

  /** The fields of {@code pooled} must not change until {@link #removeBatch}. */
  void addBatch(PooledBatch pooled) {
    if (pooled.isOwed()) {
      owed.add(pooled);
      firstOwedMillis = Math.min(firstOwedMillis, pooled.owedMillis);
    }
    if (pooled.isOrdered && !pooled.isDue()) {
      orderedNotDue.add(pooled);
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
    if (pooled.isOrdered && !pooled.isDue()) {
      orderedNotDue.remove(pooled);
    }
    if (pooled.isOwed() && owed.remove(pooled) && pooled.owedMillis == firstOwedMillis) {
      firstOwedMillis = owed.isEmpty() ? Acknowledgements.NOT_DUE : owed.first().owedMillis;
    }
    if (!pooled.isOrdered && unordered.remove(pooled)) {
      unorderedDue.remove(pooled);
    }
  }

  Set<PooledBatch> getOrderedNotDueBatches() {
    return orderedNotDue;
  }

  /** Until {@code endMillis}, the leader takes this origin's batches only when they are due. */
  void requireDueBatches(long endMillis) {
    dueOnlyEndMillis = Math.max(dueOnlyEndMillis, endMillis);
  }

  /**
   * Returns whether the leader may take a batch of this origin before it is due. A batch that is
   * still not due after {@code timeoutMillis} was withheld, and extends the restriction.
   */
  boolean isTrusted(long nowMillis, long timeoutMillis) {
    return nowMillis >= dueOnlyEndMillis
        && (unordered.isEmpty()
            || unordered.first().isDue()
            || nowMillis - unordered.first().arrivalMillis <= timeoutMillis);
  }

  /** Due batches go first: voters wait for them, and may count no other towards the share. */
  @Nullable PooledBatch findNextBatch() {
    NavigableSet<PooledBatch> batches = unorderedDue.isEmpty() ? unordered : unorderedDue;
    return batches.isEmpty() ? null : batches.first();
  }

  /** Returns the weight of the due batches that wait for a leader, up to about one block. */
  int sumDueWeight() {
    int weight = 0;
    for (PooledBatch pooled : unorderedDue) {
      weight += BatchWeight.of(pooled.batch);
      if (weight >= BatchWeight.BLOCK_LIMIT) {
        break;
      }
    }
    return weight;
  }

  /** Returns the checked ones among the oldest {@code count} batches that wait for a leader. */
  List<PooledBatch> listCheckedBatches(int count) {
    return unordered.stream().limit(count).filter(pooled -> pooled.isChecked).toList();
  }

  /** Returns whether {@code pooled} is of this origin, and waits for a leader to take it. */
  boolean isWaiting(PooledBatch pooled) {
    return unordered.contains(pooled);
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
   * Returns when the oldest batch became owed, or when the latest share began to commit if that is
   * later, so that an origin's own backlog does not count against the leader.
   */
  long getWaitStartMillis() {
    return Math.max(firstOwedMillis, shareStartMillis);
  }
}
