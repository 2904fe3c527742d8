package org.zinnia.consensus.batch;

import java.util.ArrayDeque;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.protocol.entry.Ids;

/**
 * The cost of each origin's entries that have executed in the latest deadline. An origin's limits
 * grow with it, so by Little's law they permit any rate at which the committee commits in time.
 * Skipped entries do not count, so junk stays at the base limits. journal/origin-throughput.md has
 * the reasons.
 */
final class OriginThroughput {
  private record Commit(long clockMillis, int origin, int cost, int weight) {}

  private final ReplicaContext context;
  private final ArrayDeque<Commit> commits = new ArrayDeque<>();
  private final long[] costsByOrigin = new long[Ids.MAXIMUM_BANK_COUNT];

  /** Stands still while no block commits, because the backlog of an outage needs the old limits. */
  private long clockMillis;

  private long lastBlockMillis;
  private long totalWeight;

  OriginThroughput(ReplicaContext context) {
    this.context = context;
    lastBlockMillis = context.getTimeMillis();
  }

  /** Call this for each committed block outside a replay, before {@link #recordCommit}. */
  void advanceClock() {
    Timeouts timeouts = context.getTimeouts();
    clockMillis += Math.min(context.getTimeMillis() - lastBlockMillis, timeouts.unitMillis());
    lastBlockMillis = context.getTimeMillis();
    long startMillis = clockMillis - timeouts.getDeadlineMillis(0);
    while (!commits.isEmpty() && commits.getFirst().clockMillis <= startMillis) {
      Commit oldest = commits.removeFirst();
      costsByOrigin[oldest.origin] -= oldest.cost;
      totalWeight -= oldest.weight;
    }
  }

  /** Only a batch that came on its origin's link counts, because copies cost the holders more. */
  void recordCommit(PooledBatch pooled, int executedCount) {
    if (pooled.isFromOrigin && executedCount > 0) {
      int origin = pooled.batch.getOrigin();
      int cost = pooled.cost * executedCount / pooled.batch.getEntryCount();
      commits.addLast(new Commit(clockMillis, origin, cost, BatchWeight.of(pooled.batch)));
      totalWeight += BatchWeight.of(pooled.batch);
      costsByOrigin[origin] += cost;
    }
  }

  /** Returns the time in which all origins together commit {@code weight} at their recent rate. */
  long estimateCommitMillis(int weight) {
    return weight * context.getTimeouts().getDeadlineMillis(0) / Math.max(1, totalWeight);
  }

  /** Returns what {@code origin} executes in {@code durationMillis} at its recent rate. */
  long estimateCost(int origin, long durationMillis) {
    return origin < costsByOrigin.length
        ? costsByOrigin[origin] * durationMillis / context.getTimeouts().getDeadlineMillis(0)
        : 0;
  }
}
