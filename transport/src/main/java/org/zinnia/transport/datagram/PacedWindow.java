package org.zinnia.transport.datagram;

import org.zinnia.transport.stream.Frames;

/** A limit on the bytes in flight, with a token bucket that spreads them over the round trip. */
final class PacedWindow {
  static final int MINIMUM_BYTES = 8 * Frames.BASE_PACKET_LENGTH;

  private static final int MAXIMUM_BYTES = 64 << 20;

  /** A socket with the stock buffer limit holds 185 packets. */
  private static final int MAXIMUM_BURST_BYTES = 96 * Frames.BASE_PACKET_LENGTH;

  /** At this rate that socket overflows if its reader does not run for 6 ms. */
  private static final double MAXIMUM_BYTES_PER_MICRO = 40;

  /** A burst covers the granularity of timers. */
  private static final int BURST_MICROS = 2_000;

  private final int minimumBurstBytes;
  private double sizeBytes;
  private long inFlightBytes;
  private long peakBytes;
  private long previousPeakBytes;
  private double tokenBytes;
  private double bytesPerMicro = 1;
  private long refillMicros;

  PacedWindow(int sizeBytes, int burstPacketCount, long nowMicros) {
    minimumBurstBytes = burstPacketCount * Frames.BASE_PACKET_LENGTH;
    tokenBytes = minimumBurstBytes;
    this.sizeBytes = sizeBytes;
    refillMicros = nowMicros;
  }

  double getSize() {
    return sizeBytes;
  }

  void setSize(double newSizeBytes) {
    sizeBytes = Math.clamp(newSizeBytes, MINIMUM_BYTES, MAXIMUM_BYTES);
  }

  long getInFlightBytes() {
    return inFlightBytes;
  }

  /** Returns the most bytes that were in flight in this round or the previous one. */
  long getPeakBytes() {
    return Math.max(peakBytes, previousPeakBytes);
  }

  /** Returns whether the window, and not the supply of data, limits the rate. */
  boolean isLimiting() {
    return 2.0 * getPeakBytes() > sizeBytes;
  }

  void startRound() {
    previousPeakBytes = peakBytes;
    peakBytes = inFlightBytes;
  }

  /** Grows the window to at most three times its use, which leaves room for a rise in load. */
  void growSize(double incrementBytes) {
    setSize(Math.max(sizeBytes, Math.min(sizeBytes + incrementBytes, 3.0 * getPeakBytes())));
  }

  /** Multiplies the window by {@code factor}, after limiting it to a multiple of its use. */
  void reduceSize(double factor, double useMultiple) {
    setSize(factor * Math.min(sizeBytes, useMultiple * getPeakBytes()));
  }

  /** The rate is {@code gain} times the window in each round trip. */
  void refillTokens(double gain, long roundTripMicros, long nowMicros) {
    bytesPerMicro =
        Math.min(MAXIMUM_BYTES_PER_MICRO, gain * sizeBytes / Math.max(1, roundTripMicros));
    double burstBytes =
        Math.clamp(bytesPerMicro * BURST_MICROS, minimumBurstBytes, MAXIMUM_BURST_BYTES);
    tokenBytes = Math.min(burstBytes, tokenBytes + bytesPerMicro * (nowMicros - refillMicros));
    refillMicros = nowMicros;
  }

  /** Returns how many bytes both the window and the pacing allow, which may be negative. */
  long getAvailableBytes() {
    return (long) Math.min(sizeBytes - inFlightBytes, tokenBytes);
  }

  /** Returns when pacing allows more bytes, or {@link Long#MAX_VALUE} if the window is full. */
  long getReleaseMicros() {
    if (sizeBytes - inFlightBytes < 1) {
      return Long.MAX_VALUE;
    }
    return refillMicros + (long) Math.ceil(Math.max(0, 1 - tokenBytes) / bytesPerMicro);
  }

  void addBytes(int byteCount) {
    inFlightBytes += byteCount;
    tokenBytes -= byteCount;
    peakBytes = Math.max(peakBytes, inFlightBytes);
  }

  void removeBytes(long byteCount) {
    inFlightBytes -= byteCount;
  }
}
