package org.zinnia.transport.datagram;

/**
 * Recognizes that the peer's socket overflowed while the peer was paused: one acknowledgement
 * covers a socket's worth of packets, and a burst of losses follows. A single pause says nothing
 * about the rate, but a peer that is paused again and again can take only a smaller window.
 */
final class OverflowDetector {
  /** A running peer acknowledges after half as many, and its socket holds 185. */
  private static final int FULL_SOCKET_PACKET_COUNT = 128;

  /** The pauses of a process with a processor quota are at most this far apart. */
  private static final long REPETITION_MICROS = 400_000;

  private long fullSocketMicros = Long.MIN_VALUE / 2;
  private long overflowMicros = Long.MIN_VALUE / 2;

  /** Returns whether this acknowledgement shows an overflow soon after another. */
  boolean recordAcknowledgement(int receivedCount, boolean hasBurstLoss, long nowMicros) {
    if (receivedCount >= FULL_SOCKET_PACKET_COUNT) {
      fullSocketMicros = nowMicros;
    }
    if (!hasBurstLoss || nowMicros - fullSocketMicros > REPETITION_MICROS) {
      return false;
    }
    boolean isRepeated = hasRecentOverflow(nowMicros);
    fullSocketMicros = Long.MIN_VALUE / 2;
    overflowMicros = nowMicros;
    return isRepeated;
  }

  boolean hasRecentOverflow(long nowMicros) {
    return nowMicros - overflowMicros <= REPETITION_MICROS;
  }
}
