package org.zinnia.consensus.batch;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import org.zinnia.consensus.api.FlowMetric;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.protocol.hash.Digest;

/**
 * Congestion control for this replica's own batches: limits the entries that a quorum has not yet
 * acknowledged, so that the queues on links and before signature checks stay about one unit long.
 * Neither a leader nor the faulty seats can delay a quorum's acknowledgements, so they cannot
 * shrink the window, unless {@link HeavyOriginLimiter} applies to this origin. journal/overload.md
 * has the reasons.
 */
final class SubmissionWindow {
  /** Added in each round trip. It is the least window, and evens out the origins' shares. */
  private static final int INCREMENT_ENTRY_COUNT = 32;

  /** The host ends a batch at about this cost, so a pause after it would only cause a burst. */
  private static final int FULL_BATCH_COST = 512;

  /** An overloaded window of at least this many full batches opens by whole batches. */
  private static final int MINIMUM_WINDOW_BATCH_COUNT = 4;

  /** For this many deadlines, a late acknowledgement counts as an overload. */
  private static final int OVERLOAD_DEADLINE_COUNT = 3;

  /** {@code totalEntryCount} were in flight once this batch was. */
  private record Flight(long startMillis, int entryCount, int totalEntryCount) {}

  private final ReplicaContext context;
  private final SequencedMap<Digest, Flight> flights = new LinkedHashMap<>();
  private final BooleanSupplier hasHeavyOrigin;
  private final UplinkRateLimit rateLimit;
  private int limit = BatchWeight.ORIGIN_SHARE;

  /** The limit after the last batch that a quorum acknowledged in time. */
  private int timelyLimit = limit;

  private int fullBatchEntryCount = FULL_BATCH_COST;
  private int inFlightCount;
  private long delayMillis;
  private long finishMillis;
  private long quorumOverloadEndMillis = Long.MIN_VALUE;
  private long overloadEndMillis = Long.MIN_VALUE;
  private long nextBatchMillis = Long.MIN_VALUE;
  private volatile int capacity = limit;

  SubmissionWindow(ReplicaContext context, BooleanSupplier hasHeavyOrigin) {
    this.hasHeavyOrigin = hasHeavyOrigin;
    this.context = context;
    rateLimit = new UplinkRateLimit(context);
  }

  /** Returns how many more entries fit. Any thread. */
  int getCapacity() {
    return capacity;
  }

  /** Returns the time from the submission of the last finished batch to its acknowledgement. */
  long getDelayMillis() {
    return delayMillis;
  }

  /**
   * Returns the least time between blocks, which is 0 unless batches wait in queues for longer than
   * faulty seats can make them. Votes, syncs and receipts cost as much for a small block as for a
   * large one, so fewer blocks and batches raise the capacity when it is needed.
   */
  long getPacingMillis() {
    Timeouts timeouts = context.getTimeouts();
    return context.getTimeMillis() - finishMillis > timeouts.getDeadlineMillis(0)
        ? 0
        : Math.clamp(
            delayMillis - timeouts.getTargetQueueMillis(), 0, timeouts.getMaximumPacingMillis());
  }

  /** Like {@link #hasRecentOverload}, but ignores junk, lost batches and outages. */
  boolean isQuorumOverloaded() {
    return context.getTimeMillis() < quorumOverloadEndMillis;
  }

  /** Returns whether {@link #getPacingMillis} has recently been positive. */
  boolean hasRecentOverload() {
    return context.getTimeMillis() < overloadEndMillis;
  }

  boolean isUplinkSaturated() {
    return rateLimit.isSaturated();
  }

  void addMetrics(Map<FlowMetric, Long> values) {
    values.put(FlowMetric.WINDOW_ENTRIES, (long) limit);
    values.put(FlowMetric.IN_FLIGHT_ENTRIES, (long) inFlightCount);
    values.put(FlowMetric.ACKNOWLEDGEMENT_MILLIS, delayMillis);
    values.put(FlowMetric.PACING_MILLIS, getPacingMillis());
    values.put(FlowMetric.UPLINK_ENTRIES_PER_SECOND, rateLimit.getEntriesPerSecond());
  }

  /** Call this after every event. */
  void publishCapacity() {
    int permittedCount = Math.clamp(limit - inFlightCount, 0, rateLimit.pollCapacity());
    if (limit >= MINIMUM_WINDOW_BATCH_COUNT * fullBatchEntryCount && getPacingMillis() > 0) {
      permittedCount =
          Math.min(
              permittedCount,
              Math.max(0, limit - inFlightCount) / fullBatchEntryCount * fullBatchEntryCount);
    }
    capacity = context.getTimeMillis() < nextBatchMillis ? 0 : permittedCount;
  }

  void addBatch(PooledBatch pooled) {
    if (!flights.containsKey(pooled.getDigest())) {
      int entryCount = pooled.batch.getEntryCount();
      inFlightCount += entryCount;
      rateLimit.recordSubmission(entryCount);
      nextBatchMillis =
          context.getTimeMillis() + (pooled.cost < FULL_BATCH_COST ? getPacingMillis() / 2 : 0);
      fullBatchEntryCount = BatchWeight.countEntriesOfCost(pooled.batch, FULL_BATCH_COST);
      publishCapacity();
      flights.put(
          pooled.getDigest(), new Flight(context.getTimeMillis(), entryCount, inFlightCount));
    }
  }

  /** Call this when any batch becomes due, commits or expires. */
  void finishBatch(Digest digest) {
    Flight flight = flights.remove(digest);
    if (flight != null) {
      finishMillis = context.getTimeMillis();
      delayMillis = finishMillis - flight.startMillis;
      if (getPacingMillis() > 0) {
        overloadEndMillis =
            finishMillis + OVERLOAD_DEADLINE_COUNT * context.getTimeouts().getDeadlineMillis(0);
        if (delayMillis < context.getTimeouts().getDeadlineMillis(0)
            && !hasHeavyOrigin.getAsBoolean()) {
          quorumOverloadEndMillis = overloadEndMillis;
        }
      }
      updateLimit(flight.totalEntryCount);
      inFlightCount -= flight.entryCount;
      rateLimit.recordDelivery(flight.entryCount);
    }
  }

  /** A batch that too few replicas received must not hold the window until it expires. */
  void finishLostBatches() {
    long beforeMillis = context.getTimeMillis() - 2 * context.getTimeouts().getDeadlineMillis(0);
    while (!flights.isEmpty() && flights.firstEntry().getValue().startMillis < beforeMillis) {
      finishBatch(flights.firstEntry().getKey());
    }
  }

  /**
   * Restores the limit, which the backlog of an epoch change needs at once. A frozen replica gets
   * no acknowledgements, so its last batches have counted as late.
   */
  void clear() {
    limit = Math.max(limit, timelyLimit);
    flights.clear();
    inFlightCount = 0;
    delayMillis = 0;
    quorumOverloadEndMillis = Long.MIN_VALUE;
    overloadEndMillis = Long.MIN_VALUE;
  }

  /**
   * By Little's law, the entries in flight at the target delay. One sample at most halves or
   * doubles them, and a timely one never lowers a limit that is not in use.
   */
  private void updateLimit(int totalEntryCount) {
    long targetMillis =
        context.getRoundTrips().getQuorumMillis() + context.getTimeouts().getTargetQueueMillis();
    double factor = Math.clamp((double) targetMillis / Math.max(1, delayMillis), 0.5, 2);
    int estimate = (int) (factor * totalEntryCount) + INCREMENT_ENTRY_COUNT;
    limit = delayMillis > targetMillis ? estimate : Math.max(limit, estimate);
    timelyLimit = delayMillis > targetMillis ? timelyLimit : limit;
  }
}
