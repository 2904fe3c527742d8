package org.zinnia.transport.datagram;

import java.nio.ByteBuffer;
import java.util.List;
import org.zinnia.transport.stream.Frames;
import org.zinnia.transport.stream.ReceiveStream;

/**
 * Counts the received packets, and decides when and what to acknowledge. An acknowledgement waits
 * for a packet that leaves anyway, unless the peer needs it to repair a loss or to send more.
 */
final class Acknowledger {
  /** Longer than the batch interval, in which a loaded link always sends a packet. */
  private static final long MAXIMUM_DELAY_MICROS = 44_000;

  private static final long MAXIMUM_URGENT_DELAY_MICROS = 18_000;

  /** A third of what the peer may send before its first acknowledgement. */
  private static final int MAXIMUM_UNACKNOWLEDGED_COUNT = 64;

  private static final int MAXIMUM_URGENT_COUNT = 24;

  /** An acknowledgement that is not due joins another packet at most this often. */
  private static final long MINIMUM_INTERVAL_MICROS = 4_000;

  final ReplayWindow replayWindow = new ReplayWindow();
  private final List<ReceiveStream> streams;
  private final ByteBuffer frame = ByteBuffer.allocate(Frames.BASE_PACKET_LENGTH - 1);
  private long receivedCount;
  private long largestReceivedMicros;
  private int unacknowledgedCount;
  private int urgentCount;
  private boolean hasUnacknowledgedDatagram;
  private long deadlineMicros = Long.MAX_VALUE;

  /** The deadline that applies while a lane lacks a segment. */
  private long repairDeadlineMicros = Long.MAX_VALUE;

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

  /** {@code isUrgent} is for a ping, and for data that the peer sends as fast as it can. */
  void recordElicitingPacket(boolean isDatagram, boolean isUrgent, long nowMicros) {
    hasUnacknowledgedDatagram |= isDatagram;
    urgentCount += isUrgent ? 1 : 0;
    boolean isDue =
        ++unacknowledgedCount >= MAXIMUM_UNACKNOWLEDGED_COUNT
            || urgentCount >= MAXIMUM_URGENT_COUNT;
    long delayMicros = isUrgent ? MAXIMUM_URGENT_DELAY_MICROS : MAXIMUM_DELAY_MICROS;
    deadlineMicros = Math.min(deadlineMicros, nowMicros + (isDue ? 0 : delayMicros));
    repairDeadlineMicros = Math.min(repairDeadlineMicros, nowMicros + MAXIMUM_URGENT_DELAY_MICROS);
  }

  void recordWindowUpdate(long nowMicros) {
    deadlineMicros = Math.min(deadlineMicros, nowMicros + MINIMUM_INTERVAL_MICROS);
  }

  long getDeadlineMicros() {
    for (ReceiveStream stream : streams) {
      if (stream.hasGap()) {
        return Math.min(deadlineMicros, repairDeadlineMicros);
      }
    }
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
    restartCounts(nowMicros + MAXIMUM_URGENT_DELAY_MICROS);
  }

  /** Records that the last created frame was sent. */
  void confirmFrame(long nowMicros) {
    streams.forEach(ReceiveStream::confirmAcknowledgement);
    restartCounts(Long.MAX_VALUE);
    earliestMicros = nowMicros + MINIMUM_INTERVAL_MICROS;
  }

  private void restartCounts(long newDeadlineMicros) {
    unacknowledgedCount = 0;
    urgentCount = 0;
    hasUnacknowledgedDatagram = false;
    deadlineMicros = newDeadlineMicros;
    repairDeadlineMicros = Long.MAX_VALUE;
  }
}
