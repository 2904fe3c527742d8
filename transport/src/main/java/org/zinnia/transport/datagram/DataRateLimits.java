package org.zinnia.transport.datagram;

import java.util.List;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.stream.Frames;
import org.zinnia.transport.stream.SendStream;

/**
 * The limits that a node, and not the path, sets for the data lanes of one link: its turn at the
 * {@link UplinkPacer}, and the rate of requested data.
 */
final class DataRateLimits {
  /** A burst of requested data covers the granularity of timers. */
  private static final long REQUESTED_BURST_MICROS = 4_000;

  private static final int MINIMUM_RESERVED_FRAME_COUNT = 3;

  private final UplinkPacer pacer;
  private final List<SendStream> dataStreams;
  private double microsPerRequestedFrame;
  private double requestedReleaseMicros = Double.NEGATIVE_INFINITY;
  private long reservedFrameCount;
  private long reservationMicros = Long.MIN_VALUE;

  DataRateLimits(UplinkPacer pacer, List<SendStream> dataStreams) {
    this.pacer = pacer;
    this.dataStreams = dataStreams;
  }

  void setRequestedDataRate(double bytesPerSecond) {
    microsPerRequestedFrame = 1e6 * Frames.MAXIMUM_PACKET_LENGTH / bytesPerSecond;
  }

  /** Returns the time before which {@code lane} must not send. */
  long getReleaseMicros(Lane lane) {
    if (lane == Lane.CONTROL) {
      return Long.MIN_VALUE;
    }
    return lane.isRequested()
        ? Math.max(reservationMicros, (long) Math.ceil(requestedReleaseMicros))
        : reservationMicros;
  }

  /** Returns whether {@code lane} may send a frame now, and if so charges it. */
  boolean tryChargeFrame(Lane lane, long nowMicros) {
    if (lane == Lane.CONTROL) {
      return true;
    }
    if (reservedFrameCount == 0 && getReleaseMicros(lane) <= nowMicros) {
      reserveFrames(nowMicros);
    }
    if (getReleaseMicros(lane) > nowMicros) {
      return false;
    }
    reservedFrameCount--;
    if (lane.isRequested()) {
      requestedReleaseMicros =
          Math.max(requestedReleaseMicros, (double) (nowMicros - REQUESTED_BURST_MICROS))
              + microsPerRequestedFrame;
    }
    return true;
  }

  /** Call this when nothing is left to send, so that no reservation outlasts its data. */
  void discardIdleReservation() {
    for (SendStream stream : dataStreams) {
      if (stream.hasFrame()) {
        return;
      }
    }
    reservedFrameCount = 0;
  }

  /** An eighth more than the pending frames covers their parity. */
  private void reserveFrames(long nowMicros) {
    long frameCount = 0;
    for (SendStream stream : dataStreams) {
      frameCount += stream.countPendingFrames();
    }
    reservedFrameCount =
        Math.min(
            frameCount + frameCount / 8 + MINIMUM_RESERVED_FRAME_COUNT,
            UplinkPacer.MAXIMUM_RESERVATION_BYTES / Frames.MAXIMUM_PACKET_LENGTH);
    reservationMicros =
        pacer.reserveBytes(reservedFrameCount * Frames.MAXIMUM_PACKET_LENGTH, nowMicros);
  }
}
