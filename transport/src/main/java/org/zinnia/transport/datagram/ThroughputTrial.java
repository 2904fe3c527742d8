package org.zinnia.transport.datagram;

import org.zinnia.transport.stream.Frames;

/**
 * Measures a degraded path with probes, while the messages stay on TCP. The probes share the uplink
 * with TCP, so a trial starts when the {@link TrialScheduler} allows, and ends as soon as its
 * deliveries fall behind the required rate.
 */
final class ThroughputTrial {
  /** Offers about 2.5 times the required rate, so that a lossy path passes too. */
  static final long PROBE_INTERVAL_MICROS = 8_000;

  private static final long DURATION_MICROS = 1_500_000;
  private static final long PAUSE_MICROS = 3_000_000;

  /** Covers delayed acknowledgements and a burst of losses. */
  private static final long TOLERANCE_MICROS = 100_000;

  private final TrialScheduler scheduler;
  private long startMicros;
  private boolean isStartReserved;
  private long sentCount;
  private long previousSentCount;
  private long deliveredCount;

  ThroughputTrial(TrialScheduler scheduler, long dueMicros) {
    this.scheduler = scheduler;
    startMicros = dueMicros;
  }

  /** Returns the earliest start. {@link #updateTime} can postpone it once it is reached. */
  long getStartMicros() {
    return startMicros;
  }

  void recordProbe() {
    sentCount++;
  }

  /** Reserves the start of a trial that is due, and schedules the next if this one has failed. */
  void updateTime(long roundTripMicros, long nowMicros) {
    if (!isStartReserved && nowMicros >= startMicros) {
      isStartReserved = true;
      startMicros =
          scheduler.reserveStart(previousSentCount * Frames.BASE_PACKET_LENGTH, nowMicros);
    }
    // Time is measured in probes, so a pause of this process does not count.
    long measuredMicros = sentCount * PROBE_INTERVAL_MICROS - roundTripMicros - TOLERANCE_MICROS;
    if (nowMicros - startMicros > DURATION_MICROS
        || deliveredCount < computeRequiredCount(measuredMicros)) {
      startMicros = nowMicros + PAUSE_MICROS;
      isStartReserved = false;
      previousSentCount = sentCount;
      sentCount = 0;
      deliveredCount = 0;
    }
  }

  /** Counts delivered packets that were sent since the start. Returns whether they suffice. */
  boolean recordDelivery(int packetCount) {
    deliveredCount += packetCount;
    return deliveredCount >= computeRequiredCount(DURATION_MICROS);
  }

  private static long computeRequiredCount(long durationMicros) {
    return ThroughputMonitor.MINIMUM_BYTES_PER_SECOND
        * durationMicros
        / 1_000_000
        / Frames.BASE_PACKET_LENGTH;
  }
}
