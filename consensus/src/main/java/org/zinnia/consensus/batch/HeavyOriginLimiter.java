package org.zinnia.consensus.batch;

import java.util.Arrays;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;

/**
 * One rate limit for the acknowledgements of all <i>heavy</i> origins, whose uncommitted weight is
 * far above the median origin's. A batch without acknowledgements is not fetched, not owed and soon
 * not proposed, so origins that ignore their submission window cannot saturate the committee. Load
 * on most origins raises the median, and is not limited. journal/heavy-origins.md has the reasons.
 */
final class HeavyOriginLimiter {
  /** An origin is heavy above this weight plus twice the median. */
  private static final int BASE_WEIGHT = BatchWeight.ORIGIN_SHARE / 8;

  private final ReplicaContext context;
  private final long[] weightsByOrigin = new long[Ids.MAXIMUM_BANK_COUNT];
  private double nextPermitMillis = Double.NEGATIVE_INFINITY;
  private long timeoutMillis = Long.MIN_VALUE;

  HeavyOriginLimiter(ReplicaContext context) {
    this.context = context;
  }

  /** The batch's origin must be authenticated, or a faulty seat could make any origin heavy. */
  void addBatch(Batch batch) {
    addWeight(batch.getOrigin(), BatchWeight.of(batch));
  }

  /** Charges the index hits of an added batch, which are known only after its check. */
  void addHits(PooledBatch pooled) {
    addWeight(pooled.batch.getOrigin(), pooled.hitWeight);
    chargeWeight(pooled.batch.getOrigin(), pooled.hitWeight);
  }

  void removeBatch(PooledBatch pooled) {
    addWeight(pooled.batch.getOrigin(), -pooled.getChargedWeight());
  }

  void clear() {
    Arrays.fill(weightsByOrigin, 0);
  }

  /**
   * Returns whether the origin would still be light with only its checked batches and {@code next}.
   * Those checks never wait, so a heavy origin keeps the throughput of a light one.
   *
   * @param queuedWeight the weight of the origin's unchecked batches, including {@code next}
   */
  boolean isWithinAllowance(Batch next, int queuedWeight) {
    return !isHeavy(getWeight(next.getOrigin()) - queuedWeight + BatchWeight.of(next));
  }

  /** Returns when the next check beyond an allowance may start. */
  long getPermitMillis() {
    return Math.min((long) Math.ceil(nextPermitMillis), timeoutMillis);
  }

  /** Checks within allowances and copies can use the whole rate, so other checks have a timeout. */
  void recordExcessCheck() {
    timeoutMillis = context.getTimeMillis() + context.getTimeouts().getHeavyOriginWaitMillis();
  }

  /** Charges a check or a copy. The rate is one full block in each unit. */
  void chargeBatch(Batch batch) {
    chargeWeight(batch.getOrigin(), BatchWeight.of(batch));
  }

  private void chargeWeight(int origin, int weight) {
    if (isHeavy(getWeight(origin))) {
      long nowMillis = context.getTimeMillis();
      Timeouts timeouts = context.getTimeouts();
      long unitMillis = timeouts.minimumUnitMillis();
      double costMillis = (double) weight * unitMillis / BatchWeight.BLOCK_LIMIT;
      double startMillis = Math.max(nextPermitMillis, nowMillis - unitMillis / 2.0);
      nextPermitMillis =
          Math.min(
              startMillis + costMillis, (double) (nowMillis + timeouts.getHeavyOriginWaitMillis()));
    }
  }

  private boolean isHeavy(long weight) {
    return weight > BASE_WEIGHT && weight > BASE_WEIGHT + 2 * computeMedianWeight();
  }

  private long getWeight(int origin) {
    return isValidOrigin(origin) ? weightsByOrigin[origin] : 0;
  }

  private long computeMedianWeight() {
    long[] weights =
        Arrays.stream(context.getCommittee().getBanks().toArray())
            .mapToLong(bank -> weightsByOrigin[bank])
            .sorted()
            .toArray();
    return weights[weights.length / 2];
  }

  private void addWeight(int origin, int weight) {
    if (isValidOrigin(origin)) {
      weightsByOrigin[origin] += weight;
    }
  }

  /** A leader can name a batch with any value in the origin field. */
  private boolean isValidOrigin(int origin) {
    return origin >= 0 && origin < weightsByOrigin.length;
  }
}
