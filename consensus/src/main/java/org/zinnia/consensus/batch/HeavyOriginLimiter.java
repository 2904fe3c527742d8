package org.zinnia.consensus.batch;

import java.util.Arrays;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.protocol.entry.Ids;

/**
 * One rate limit for the acknowledgements of all <i>heavy</i> origins, whose uncommitted cost is
 * far above both the median origin's and their own {@link OriginThroughput}. A batch without
 * acknowledgements is not fetched, not owed and soon not proposed, so origins that send junk or
 * ignore their submission window cannot saturate the committee. journal/heavy-origins.md has the
 * reasons.
 */
final class HeavyOriginLimiter {
  /** An origin is heavy above this cost, twice the median and its throughput of one deadline. */
  private static final int BASE_COST = BatchWeight.ORIGIN_SHARE / 8;

  /** The full rate can exceed the capacity of slow machines. */
  private static final int OVERLOAD_DIVISOR = 8;

  private final ReplicaContext context;
  private final OriginThroughput throughput;
  private final SubmissionWindow window;
  private final long[] costsByOrigin = new long[Ids.MAXIMUM_BANK_COUNT];
  private double nextPermitMillis = Double.NEGATIVE_INFINITY;
  private long timeoutMillis = Long.MIN_VALUE;

  /** Negative once a cost has changed. */
  private long medianCost = -1;

  HeavyOriginLimiter(ReplicaContext context, OriginThroughput throughput, SubmissionWindow window) {
    this.window = window;
    this.context = context;
    this.throughput = throughput;
  }

  /** The batch's origin must be authenticated, or a faulty seat could make any origin heavy. */
  void addBatch(PooledBatch pooled) {
    addCost(pooled.batch.getOrigin(), pooled.cost);
  }

  /** Charges the index hits of an added batch, which are known only after its check. */
  void addHits(PooledBatch pooled) {
    addCost(pooled.batch.getOrigin(), pooled.hitCost);
    chargeCost(pooled.batch.getOrigin(), pooled.hitCost);
  }

  void removeBatch(PooledBatch pooled) {
    addCost(pooled.batch.getOrigin(), -(pooled.cost + pooled.hitCost));
  }

  void clear() {
    Arrays.fill(costsByOrigin, 0);
    medianCost = -1;
  }

  /**
   * Returns whether the origin would still be light with only its checked batches and {@code next}.
   * Those checks never wait, so a heavy origin keeps the throughput of a light one.
   *
   * @param queuedCost the cost of the origin's unchecked batches, including {@code next}
   */
  boolean isWithinAllowance(PooledBatch next, int queuedCost) {
    return !isHeavy(next.batch.getOrigin(), next.cost - queuedCost);
  }

  boolean isHeavy(int origin) {
    return isHeavy(origin, 0);
  }

  /** Returns when the next check beyond an allowance may start. */
  long getPermitMillis() {
    return Math.min((long) Math.ceil(nextPermitMillis), timeoutMillis);
  }

  /** Checks within allowances and copies can use the whole rate, so other checks have a timeout. */
  void recordExcessCheck() {
    timeoutMillis = context.getTimeMillis() + context.getTimeouts().getHeavyOriginWaitMillis();
  }

  /**
   * Charges a check or a copy. The rate is one full block in each unit, and less in an overload.
   */
  void chargeBatch(PooledBatch pooled) {
    chargeCost(pooled.batch.getOrigin(), pooled.cost);
  }

  private void chargeCost(int origin, int cost) {
    if (isHeavy(origin, 0)) {
      long nowMillis = context.getTimeMillis();
      Timeouts timeouts = context.getTimeouts();
      long unitMillis = timeouts.minimumUnitMillis();
      int rate = BatchWeight.BLOCK_LIMIT / (window.hasRecentOverload() ? OVERLOAD_DIVISOR : 1);
      double costMillis = (double) cost * unitMillis / rate;
      double startMillis = Math.max(nextPermitMillis, nowMillis - unitMillis / 2.0);
      nextPermitMillis =
          Math.min(
              startMillis + costMillis, (double) (nowMillis + timeouts.getHeavyOriginWaitMillis()));
    }
  }

  private boolean isHeavy(int origin, int addedCost) {
    long excessCost =
        (isValidOrigin(origin) ? costsByOrigin[origin] : 0)
            + addedCost
            - BASE_COST
            - throughput.estimateCost(origin, context.getTimeouts().getDeadlineMillis(0));
    return excessCost > 0 && excessCost > 2 * getMedianCost();
  }

  private long getMedianCost() {
    if (medianCost < 0) {
      long[] costs =
          Arrays.stream(context.getCommittee().getBanks().toArray())
              .mapToLong(bank -> costsByOrigin[bank])
              .sorted()
              .toArray();
      medianCost = costs[costs.length / 2];
    }
    return medianCost;
  }

  private void addCost(int origin, int cost) {
    if (isValidOrigin(origin)) {
      costsByOrigin[origin] += cost;
      medianCost = -1;
    }
  }

  /** A leader can name a batch with any value in the origin field. */
  private boolean isValidOrigin(int origin) {
    return origin >= 0 && origin < costsByOrigin.length;
  }
}
