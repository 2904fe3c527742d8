package org.zinnia.consensus.batch;

import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;

/**
 * Keeps this replica's own entries just below the rate of its uplink. The links that share a full
 * uplink do not share it equally, so a quorum can acknowledge in time while the other links fall
 * behind without a bound. Their peers would then fetch copies, which take more of the uplinks.
 * journal/link-overload.md has the measurements.
 */
final class UplinkRateLimit {
  private static final int SAMPLES_PER_UNIT = 3;
  private static final double DECREASE_FACTOR = 0.9;
  private static final double INCREASE_PER_SAMPLE = 0.0005;

  /** A backlog needs this many samples to drain, and causes no further decrease meanwhile. */
  private static final int DRAIN_SAMPLE_COUNT = 4 * SAMPLES_PER_UNIT;

  /** A queue that outlasts such a decrease is not caused by this replica. */
  private static final double MINIMUM_FACTOR = 0.6;

  private static final double MINIMUM_ENTRIES_PER_MILLISECOND = 0.1;

  private final ReplicaContext context;
  private long sampleMillis;

  /** The entries that a quorum has acknowledged since the last sample. */
  private int deliveredCount;

  private double deliveredPerMillisecond;

  /** The consecutive samples in which most links were congested, or were not. */
  private int congestedCount;

  private int clearCount;

  private int remainingDrainCount;
  private double entriesPerMillisecond = Double.POSITIVE_INFINITY;
  private double floorPerMillisecond;
  private double credit;
  private long creditMillis;

  UplinkRateLimit(ReplicaContext context) {
    this.context = context;
    sampleMillis = context.getTimeMillis();
  }

  /** Returns whether the rate is limited, and most links have recently been congested. */
  boolean isSaturated() {
    return Double.isFinite(entriesPerMillisecond) && clearCount < DRAIN_SAMPLE_COUNT;
  }

  /** Returns the limit, or 0 if there is none. */
  long getEntriesPerSecond() {
    return Double.isFinite(entriesPerMillisecond) ? Math.round(1_000 * entriesPerMillisecond) : 0;
  }

  /** Returns how many entries the rate permits now. */
  int pollCapacity() {
    long nowMillis = context.getTimeMillis();
    Timeouts timeouts = context.getTimeouts();
    if (nowMillis - sampleMillis > timeouts.unitMillis() / SAMPLES_PER_UNIT) {
      double weight =
          Math.min(1, (double) (nowMillis - sampleMillis) / timeouts.getDeadlineMillis(0));
      double sampledRate = (double) deliveredCount / (nowMillis - sampleMillis);
      deliveredPerMillisecond += weight * (sampledRate - deliveredPerMillisecond);
      deliveredCount = 0;
      sampleMillis = nowMillis;
      updateRate(context.getEnvironment().countCongestedLinks());
    }
    credit =
        Double.isInfinite(entriesPerMillisecond)
            ? 0
            : Math.min(
                credit + entriesPerMillisecond * (nowMillis - creditMillis),
                entriesPerMillisecond * timeouts.getMaximumPacingMillis());
    creditMillis = nowMillis;
    return Double.isInfinite(entriesPerMillisecond) ? Integer.MAX_VALUE : (int) Math.max(0, credit);
  }

  void recordSubmission(int entryCount) {
    credit -= entryCount;
  }

  /** Call this when a quorum has acknowledged own entries. */
  void recordDelivery(int entryCount) {
    deliveredCount += entryCount;
  }

  /**
   * The faulty seats are too few to make most links congested. Queues on the peers' uplinks can, so
   * a decrease also needs a link that does not keep up.
   */
  private void updateRate(Environment.LinkCounts links) {
    boolean isCongested =
        links.queuedCount() + links.backloggedCount() > context.getCommittee().getSize() / 2;
    congestedCount = isCongested ? congestedCount + 1 : 0;
    clearCount = isCongested ? 0 : Math.min(clearCount + 1, 100 * SAMPLES_PER_UNIT);
    floorPerMillisecond = clearCount >= SAMPLES_PER_UNIT ? 0 : floorPerMillisecond;
    if (remainingDrainCount > 0) {
      remainingDrainCount--;
    } else if (congestedCount >= 2 * SAMPLES_PER_UNIT && links.backloggedCount() > 0) {
      double rate =
          Math.max(
              MINIMUM_ENTRIES_PER_MILLISECOND,
              Math.min(entriesPerMillisecond, deliveredPerMillisecond));
      floorPerMillisecond = floorPerMillisecond > 0 ? floorPerMillisecond : MINIMUM_FACTOR * rate;
      entriesPerMillisecond = Math.max(floorPerMillisecond, DECREASE_FACTOR * rate);
      remainingDrainCount = DRAIN_SAMPLE_COUNT;
    } else if (!isSaturated() && entriesPerMillisecond > 2 * deliveredPerMillisecond) {
      entriesPerMillisecond = Double.POSITIVE_INFINITY;
    } else {
      // The increase accelerates without congestion, so a wrong decrease is soon undone.
      entriesPerMillisecond *= 1 + INCREASE_PER_SAMPLE * (1 + clearCount);
    }
  }
}
