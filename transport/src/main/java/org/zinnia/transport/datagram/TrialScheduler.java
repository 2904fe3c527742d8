package org.zinnia.transport.datagram;

/**
 * Spaces the throughput trials of one node's links. They share an uplink with the TCP connections
 * that carry the messages, and links that degrade together would otherwise probe together.
 * Thread-safe.
 */
public final class TrialScheduler {
  /** About the duration of a trial that passes. */
  private static final long MINIMUM_INTERVAL_MICROS = 500_000;

  /** The mean rate of all trials that keep failing. */
  private static final long BYTES_PER_SECOND = 48_000;

  private long nextStartMicros = Long.MIN_VALUE;

  /**
   * Returns the start time of a trial that is due at {@code nowMicros} and will probably send
   * {@code expectedBytes}.
   */
  synchronized long reserveStart(long expectedBytes, long nowMicros) {
    long startMicros = Math.max(nowMicros, nextStartMicros);
    nextStartMicros =
        startMicros
            + Math.max(MINIMUM_INTERVAL_MICROS, expectedBytes * 1_000_000 / BYTES_PER_SECOND);
    return startMicros;
  }
}
