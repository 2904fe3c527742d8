package org.zinnia.transport.datagram;

import java.util.Arrays;

/** The round trip of a path, and the part of it that packets spend in queues. */
final class RoundTripEstimator {
  private static final long INITIAL_MICROS = 100_000;
  private static final long TOLERATED_QUEUE_MICROS = 10_000;

  /** The minimum covers one to two periods, so that it follows a change of route. */
  private static final long MINIMUM_PERIOD_MICROS = 30_000_000;

  /** A queue delays every packet, so only the least of the recent samples indicates one. */
  private final long[] recentSamples = new long[6];

  private int recentIndex;
  private boolean hasSample;
  private long smoothedMicros = INITIAL_MICROS;

  /**
   * The mean difference between consecutive samples, which a slowly growing queue hardly raises.
   */
  private long jitterMicros;

  private long periodStartMicros;
  private long periodMinimumMicros;
  private long previousMinimumMicros;

  void addSample(long sampleMicros, long nowMicros) {
    if (!hasSample) {
      hasSample = true;
      smoothedMicros = sampleMicros;
      periodStartMicros = nowMicros;
      periodMinimumMicros = sampleMicros;
      previousMinimumMicros = sampleMicros;
      Arrays.fill(recentSamples, sampleMicros);
    }
    jitterMicros += (Math.abs(sampleMicros - recentSamples[recentIndex]) - jitterMicros) / 16;
    smoothedMicros += (sampleMicros - smoothedMicros) / 8;
    recentIndex = (recentIndex + 1) % recentSamples.length;
    recentSamples[recentIndex] = sampleMicros;
    if (nowMicros - periodStartMicros > MINIMUM_PERIOD_MICROS) {
      periodStartMicros = nowMicros;
      previousMinimumMicros = periodMinimumMicros;
      periodMinimumMicros = sampleMicros;
    }
    periodMinimumMicros = Math.min(periodMinimumMicros, sampleMicros);
  }

  long getSmoothedMicros() {
    return smoothedMicros;
  }

  long getJitterMicros() {
    return jitterMicros;
  }

  long getMinimumMicros() {
    return Math.min(periodMinimumMicros, previousMinimumMicros);
  }

  /** Jitter alone can make this true, so it only supports another sign of a queue. */
  boolean isLastSampleDelayed() {
    return recentSamples[recentIndex] - getMinimumMicros() > computeToleranceMicros() / 2;
  }

  /** Returns the queueing delay beyond a tolerance for jitter. It is positive if a queue exists. */
  long getExcessDelayMicros() {
    long recentMicros = Long.MAX_VALUE;
    for (long sample : recentSamples) {
      recentMicros = Math.min(recentMicros, sample);
    }
    return recentMicros - getMinimumMicros() - computeToleranceMicros() - 2 * jitterMicros;
  }

  private long computeToleranceMicros() {
    return TOLERATED_QUEUE_MICROS + getMinimumMicros() / 16;
  }
}
