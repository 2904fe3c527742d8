package org.zinnia.transport.datagram;

import java.util.List;
import org.zinnia.transport.stream.SendStream;

/**
 * Detects a path that acknowledges packets but hardly carries data, as behind a rate limit for UDP.
 * It times the delivery of the bytes that each lane holds. A long delivery at a high rate is an
 * overload, which TCP would not relieve.
 */
final class ThroughputMonitor {
  /** Above the timeout for silence, after which UDP is probed again at once. */
  private static final long DELIVERY_TIMEOUT_MICROS = 1_500_000;

  /** The timeout also covers this many round trips, for retransmissions. */
  private static final int ROUND_TRIP_COUNT = 3;

  /** TCP carries more than this even with a round trip of 300 ms and 0.5% loss. */
  static final long MINIMUM_BYTES_PER_SECOND = 64_000;

  /** Ends when {@code stream} has {@code targetByteCount} acknowledged bytes. */
  private static final class Measurement {
    final SendStream stream;
    long targetByteCount;
    long initialLinkByteCount;
    long durationMicros;

    Measurement(SendStream stream) {
      this.stream = stream;
    }
  }

  private final List<Measurement> measurements;
  private long updateMicros;

  ThroughputMonitor(List<SendStream> streams) {
    measurements = streams.stream().map(Measurement::new).toList();
  }

  void resetMeasurements() {
    measurements.forEach(measurement -> measurement.targetByteCount = 0);
  }

  /** Returns whether the path is too slow. A pause of this process does not count. */
  boolean detectLowThroughput(long roundTripMicros, long nowMicros) {
    long elapsedMicros =
        Math.min(nowMicros - updateMicros, DatagramPath.MAXIMUM_PING_INTERVAL_MICROS);
    updateMicros = nowMicros;
    long linkByteCount = 0;
    for (Measurement measurement : measurements) {
      linkByteCount += measurement.stream.getAcknowledgedByteCount();
    }
    for (Measurement measurement : measurements) {
      SendStream stream = measurement.stream;
      if (stream.getAcknowledgedByteCount() < measurement.targetByteCount
          && stream.hasReceiveWindow()) {
        measurement.durationMicros += elapsedMicros;
        if (measurement.durationMicros
            <= DELIVERY_TIMEOUT_MICROS + ROUND_TRIP_COUNT * roundTripMicros) {
          continue;
        }
        if (linkByteCount - measurement.initialLinkByteCount
            < MINIMUM_BYTES_PER_SECOND * measurement.durationMicros / 1_000_000) {
          return true;
        }
      }
      measurement.targetByteCount = stream.getAcceptedByteCount();
      measurement.initialLinkByteCount = linkByteCount;
      measurement.durationMicros = 0;
    }
    return false;
  }
}
