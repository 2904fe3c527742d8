package org.zinnia.transport.datagram;

/**
 * Spreads the data of all of a node's links over time. A broadcast, or the backlog after a pause,
 * would otherwise leave on every link at once, overflow the queue of the network device, and delay
 * the votes behind it. The rate follows the recent mean, so it limits bursts and not throughput.
 * Thread-safe.
 */
public final class UplinkPacer {
  /** The most that one link reserves at a time, which is half of what the peer's socket holds. */
  static final int MAXIMUM_RESERVATION_BYTES = 112 << 10;

  private static final double MINIMUM_BYTES_PER_MICRO = 64;
  private static final double MEAN_RATE_FACTOR = 1.5;
  private static final double MEAN_PERIOD_MICROS = 300_000;
  private static final int BURST_MICROS = 6_000;

  private double meanBytesPerMicro;

  /** The end of the last reservation. */
  private long endMicros = Long.MIN_VALUE / 2;

  /** Returns when {@code byteCount} bytes may be sent. Reservations are served in order. */
  synchronized long reserveBytes(long byteCount, long nowMicros) {
    long startMicros = Math.max(endMicros, nowMicros - BURST_MICROS);
    double bytesPerMicro = Math.max(MINIMUM_BYTES_PER_MICRO, MEAN_RATE_FACTOR * meanBytesPerMicro);
    long newEndMicros = startMicros + (long) Math.ceil(byteCount / bytesPerMicro);
    meanBytesPerMicro =
        meanBytesPerMicro * StrictMath.exp((endMicros - newEndMicros) / MEAN_PERIOD_MICROS)
            + byteCount / MEAN_PERIOD_MICROS;
    endMicros = newEndMicros;
    return startMicros;
  }
}
