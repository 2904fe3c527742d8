package org.zinnia.transport.datagram;

/** A token bucket that counts each frame as a full packet. It starts without a limit. */
final class FrameRateLimit {
  /** A burst covers the granularity of timers. */
  private static final long BURST_MICROS = 4_000;

  private static final long IDLE_MICROS = 4_000_000;

  private final int packetLength;
  private final int exemptBytes;
  private int remainingExemptBytes;
  private long frameMicros = Long.MIN_VALUE / 2;
  private double microsPerFrame;
  private double releaseMicros = Double.NEGATIVE_INFINITY;

  /** The limit does not apply to the first {@code exemptBytes} after 4 s without a frame. */
  FrameRateLimit(int packetLength, int exemptBytes) {
    this.packetLength = packetLength;
    this.exemptBytes = exemptBytes;
  }

  void setRate(double bytesPerSecond) {
    microsPerFrame = 1e6 * packetLength / bytesPerSecond;
  }

  /** Returns the time before which no frame may be sent. */
  long getReleaseMicros() {
    return (long) Math.ceil(releaseMicros);
  }

  void chargeFrame(long nowMicros) {
    if (nowMicros - frameMicros > IDLE_MICROS) {
      remainingExemptBytes = exemptBytes;
    }
    frameMicros = nowMicros;
    if (remainingExemptBytes > 0) {
      remainingExemptBytes -= packetLength;
    } else {
      releaseMicros = Math.max(releaseMicros, (double) (nowMicros - BURST_MICROS)) + microsPerFrame;
    }
  }
}
