package org.zinnia.transport.datagram;

import org.zinnia.transport.stream.Frames;

/**
 * Measures a degraded path with probes, while the messages stay on TCP. A trial that fails delays
 * no message, so trials repeat at a fixed interval.
 */
final class ThroughputTrial {
  /** Offers about 2.5 times the required rate, so that a lossy path passes too. */
  static final long PROBE_INTERVAL_MICROS = 8_000;

  private static final long DURATION_MICROS = 1_500_000;
  private static final long PAUSE_MICROS = 3_000_000;

  private static final long REQUIRED_PACKET_COUNT =
      ThroughputMonitor.MINIMUM_BYTES_PER_SECOND
          * DURATION_MICROS
          / 1_000_000
          / Frames.MAXIMUM_PACKET_LENGTH;

  private long startMicros;
  private long deliveredCount;

  ThroughputTrial(long startMicros) {
    this.startMicros = startMicros;
  }

  long getStartMicros() {
    return startMicros;
  }

  /** Schedules the next trial if the present one has ended. */
  void updateTime(long nowMicros) {
    if (nowMicros - startMicros > DURATION_MICROS) {
      startMicros = nowMicros + PAUSE_MICROS;
      deliveredCount = 0;
    }
  }

  /** Counts packets up to one that was sent at {@code sentMicros}. Returns whether they suffice. */
  boolean recordDelivery(int packetCount, long sentMicros) {
    deliveredCount += sentMicros >= startMicros ? packetCount : 0;
    return deliveredCount >= REQUIRED_PACKET_COUNT;
  }
}
