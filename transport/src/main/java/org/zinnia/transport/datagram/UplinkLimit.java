package org.zinnia.transport.datagram;

/**
 * The rate at which each bank may be sent the data that it requests. A faulty peer can hide
 * congestion in its acknowledgements, so its link's window limits nothing. But a queue on this
 * node's uplink shows on all correct links, and the rate then falls for every bank alike.
 */
public final class UplinkLimit {
  public static final long UPDATE_INTERVAL_MILLIS = 200;

  /** Above what a peer may request. The limit takes a second to fall from here to a usual rate. */
  static final double MAXIMUM_BYTES_PER_SECOND = 64 << 20;

  /** A catch-up continues beside other traffic that keeps the queue full. */
  private static final double MINIMUM_BYTES_PER_SECOND = 512 << 10;

  private static final double DECREASE_FACTOR = 0.75;
  private static final double INCREASE_FACTOR = 1.1;

  private double bytesPerSecond = MAXIMUM_BYTES_PER_SECOND;

  /**
   * Call this every {@link #UPDATE_INTERVAL_MILLIS}. Returns bytes a second, or infinity.
   *
   * @param queuedLinkCount the links to seats that have a queue
   */
  public double updateRate(long queuedLinkCount, int seatCount) {
    double factor = isCongested(queuedLinkCount, seatCount) ? DECREASE_FACTOR : INCREASE_FACTOR;
    bytesPerSecond = clampRate(factor * bytesPerSecond);
    return convertToLimit(bytesPerSecond);
  }

  /** Half of {@code seatCount} is more than the faulty seats, and less than the correct ones. */
  static boolean isCongested(long congestedLinkCount, int seatCount) {
    return 2 * congestedLinkCount >= seatCount;
  }

  static double clampRate(double bytesPerSecond) {
    return Math.clamp(bytesPerSecond, MINIMUM_BYTES_PER_SECOND, MAXIMUM_BYTES_PER_SECOND);
  }

  static double convertToLimit(double bytesPerSecond) {
    return bytesPerSecond == MAXIMUM_BYTES_PER_SECOND ? Double.POSITIVE_INFINITY : bytesPerSecond;
  }
}
