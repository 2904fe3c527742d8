package org.zinnia.testbed.wan;

/**
 * The bottleneck that all links of one replica share: a rate and a drop-tail queue. Thread-safe.
 */
public final class Uplink {
  static final long DROPPED = Long.MIN_VALUE;

  private static final long QUEUE_MICROS = 100_000;

  private final double microsPerByte;
  private double idleMicros = Double.NEGATIVE_INFINITY;

  /** A bandwidth of zero is unlimited. */
  public Uplink(double megabitsPerSecond) {
    microsPerByte = megabitsPerSecond == 0 ? 0 : Byte.SIZE / megabitsPerSecond;
  }

  boolean isUnlimited() {
    return microsPerByte == 0;
  }

  /** Returns when the packet has left, or {@link #DROPPED} if the queue is full. */
  long transmitPacket(int byteCount, long nowMicros) {
    if (isUnlimited()) {
      return nowMicros;
    }
    synchronized (this) {
      if (idleMicros - nowMicros > QUEUE_MICROS) {
        return DROPPED;
      }
      idleMicros = Math.max(idleMicros, (double) nowMicros) + byteCount * microsPerByte;
      return (long) idleMicros;
    }
  }
}
