package org.zinnia.consensus.batch;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.committee.Thresholds;

/**
 * Bounds the proposed batches that are not due. Their origin may have given them only to the
 * leader, from which they must spread to every voter before a later block can commit. So the
 * heaviest origins, as many as may be faulty, share what the leader alone can serve to all in a
 * short wait. An origin's throughput of one unit is exempt, up to a second limit. A batch that
 * several correct replicas can serve counts half. An instance is valid for one selection.
 */
final class NotDueBatchQuota {
  /** Voters also serve each other. At 6, a burst of withheld batches removes a correct leader. */
  private static final int SPREAD_FACTOR = 4;

  /**
   * With this many correct recipients, a batch counts half. Dividing its cost by their number lets
   * a burst remove a correct leader; see journal/origin-throughput.md.
   */
  private static final int SERVER_COUNT = 3;

  private final BatchPool pool;
  private final int faultBound;
  private final long unitMillis;
  private final long costLimit;
  private final Map<OriginQueue, Long> orderedCosts = new HashMap<>();

  NotDueBatchQuota(ReplicaContext context, BatchPool pool) {
    this.pool = pool;
    int seatCount = context.getCommittee().getSize();
    faultBound = Thresholds.getFaultBound(seatCount);
    unitMillis = context.getTimeouts().unitMillis();
    costLimit =
        BatchServer.COST_PER_MILLISECOND
            * context.getTimeouts().getShortWaitMillis()
            / Math.max(1, seatCount - 1);
  }

  /** Returns whether the leader may also propose {@code notDue}. */
  boolean hasCapacity(PooledBatch notDue) {
    long totalCost = sumHeaviestOrigins(notDue, _ -> 0);
    return totalCost <= costLimit
        || (totalCost <= SPREAD_FACTOR * costLimit
            && sumHeaviestOrigins(notDue, this::computeExemptCost) <= costLimit);
  }

  /** Call this after the leader has ordered a batch of {@code queue}. */
  void invalidateCost(OriginQueue queue) {
    orderedCosts.remove(queue);
  }

  private long sumOrderedCosts(OriginQueue queue) {
    return queue.getOrderedNotDueBatches().stream().mapToLong(this::computeChargedCost).sum();
  }

  /** Only recipients count, because a replica also acknowledges a copy that it has no room for. */
  private long computeChargedCost(PooledBatch pooled) {
    int recipientCount = pool.getAcknowledgements().getTally(pooled.getDigest()).recipients.size();
    return recipientCount - faultBound >= SERVER_COUNT ? pooled.cost / 2 : pooled.cost;
  }

  private long computeExemptCost(OriginQueue queue) {
    return pool.getThroughput().estimateCost(queue.origin, unitMillis);
  }

  private long sumHeaviestOrigins(PooledBatch notDue, ToLongFunction<OriginQueue> exemptCosts) {
    OriginQueue ownQueue = pool.getQueue(notDue);
    long[] costs = new long[pool.getQueues().size()];
    int count = 0;
    for (OriginQueue queue : pool.getQueues()) {
      long cost =
          orderedCosts.computeIfAbsent(queue, this::sumOrderedCosts)
              + (queue == ownQueue ? computeChargedCost(notDue) : 0);
      costs[count++] = Math.max(0, cost - exemptCosts.applyAsLong(queue));
    }
    Arrays.sort(costs);
    return Arrays.stream(costs, Math.max(0, count - faultBound), count).sum();
  }
}
