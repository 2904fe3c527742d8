package org.zinnia.transport.datagram;

import java.nio.ByteBuffer;
import java.util.List;
import org.zinnia.transport.stream.Frames;
import org.zinnia.transport.stream.ReceiveStream;

/** Counts the received packets, and decides when and what to acknowledge. */
final class Acknowledger {
  private static final long MAXIMUM_DELAY_MICROS = 18_000;
  private static final int MAXIMUM_UNACKNOWLEDGED_COUNT = 24;

  /** An acknowledgement that is not due joins another packet at most this often. */
  private static final long MINIMUM_INTERVAL_MICROS = 4_000;

  final ReplayWindow replayWindow = new ReplayWindow();

  private final List<ReceiveStream> streams;
  private final ByteBuffer frame = ByteBuffer.allocate(Frames.MAXIMUM_PACKET_LENGTH - 1);
  private long receivedCount;
  private long largestReceivedMicros;
  private int unacknowledgedCount;
  private boolean hasUnacknowledgedDatagram;
  private long deadlineMicros = Long.MAX_VALUE;
  private long earliestMicros = Long.MIN_VALUE;

  Acknowledger(List<ReceiveStream> streams) {
    this.streams = streams;
  }

  void recordDatagram(long packetNumber, long nowMicros) {
    if (packetNumber > replayWindow.getLargestNumber()) {
      largestReceivedMicros = nowMicros;
    }
    replayWindow.addNumber(packetNumber);
    receivedCount++;
  }

  void recordElicitingPacket(boolean isDatagram, long nowMicros) {
    hasUnacknowledgedDatagram |= isDatagram;
    boolean isDue = ++unacknowledgedCount >= MAXIMUM_UNACKNOWLEDGED_COUNT;
    deadlineMicros = Math.min(deadlineMicros, nowMicros + (isDue ? 0 : MAXIMUM_DELAY_MICROS));
  }

  void recordWindowUpdate(long nowMicros) {
    deadlineMicros = Math.min(deadlineMicros, nowMicros + MINIMUM_INTERVAL_MICROS);
  }

  long getDeadlineMicros() {
    return deadlineMicros;
  }

  boolean canJoinPacket(long nowMicros) {
    return deadlineMicros != Long.MAX_VALUE && nowMicros >= earliestMicros;
  }

  boolean hasUnacknowledgedDatagram() {
    return hasUnacknowledgedDatagram;
  }

  long getReceivedCount() {
    return receivedCount;
  }

  /** Returns the frame, which leaves room for a ping and is valid until the next call. */
  ByteBuffer createFrame(long nowMicros) {
    frame
        .clear()
        .put(Frames.ACKNOWLEDGEMENT)
        .putLong(replayWindow.getLargestNumber())
        .putInt((int) receivedCount)
        .putInt(Math.clamp(nowMicros - largestReceivedMicros, 0, Integer.MAX_VALUE));
    for (int index = 0; index < streams.size(); index++) {
      // Each later lane keeps room for some runs, so that its repair continues.
      int reservedLength = (streams.size() - 1 - index) * (Frames.LANE_ACKNOWLEDGEMENT_LENGTH + 64);
      streams.get(index).writeAcknowledgement(frame, frame.remaining() - reservedLength);
    }
    return frame.flip();
  }

  /** Records that the last created frame was sent as a probe only, because TCP is backlogged. */
  void postponeFrame(long nowMicros) {
    unacknowledgedCount = 0;
    hasUnacknowledgedDatagram = false;
    deadlineMicros = nowMicros + MAXIMUM_DELAY_MICROS;
  }

  /** Records that the last created frame was sent. */
  void confirmFrame(long nowMicros) {
    streams.forEach(ReceiveStream::confirmAcknowledgement);
    unacknowledgedCount = 0;
    hasUnacknowledgedDatagram = false;
    deadlineMicros = Long.MAX_VALUE;
    earliestMicros = nowMicros + MINIMUM_INTERVAL_MICROS;
  }
}
