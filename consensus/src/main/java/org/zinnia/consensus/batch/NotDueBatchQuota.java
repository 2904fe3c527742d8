package org.zinnia.consensus.batch;

import java.util.Arrays;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.committee.Thresholds;

/**
 * Bounds the proposed batches that are not due. Their origin may have given them only to the
 * leader, which must then serve each to every voter before a later block can commit. So the
 * heaviest origins, as many as may be faulty, share what the leader can serve in a short wait.
 */
final class NotDueBatchQuota {
  private final BatchPool pool;
  private final int faultBound;
  private final long weightLimit;

  NotDueBatchQuota(ReplicaContext context, BatchPool pool) {
    this.pool = pool;
    int seatCount = context.getCommittee().getSize();
    faultBound = Thresholds.getFaultBound(seatCount);
    weightLimit =
        BatchServer.WEIGHT_PER_MILLISECOND
            * context.getTimeouts().getShortWaitMillis()
            / Math.max(1, seatCount - 1);
  }

  /** Returns whether the leader may also propose {@code notDue}. */
  boolean hasCapacity(PooledBatch notDue) {
    OriginQueue ownQueue = pool.getQueue(notDue);
    int[] weights =
        pool.getQueues().stream()
            .mapToInt(
                queue ->
                    queue.getOrderedNotDueWeight()
                        + (queue == ownQueue ? BatchWeight.of(notDue.batch) : 0))
            .sorted()
            .toArray();
    return Arrays.stream(weights).skip(Math.max(0, weights.length - faultBound)).sum()
        <= weightLimit;
  }
}
