package org.zinnia.transport.datagram;

import java.util.List;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.stream.SendStream;

/**
 * The limits that a node, and not the path, sets for the data lanes of one link: its turn at the
 * {@link UplinkPacer}, and the rates of requested data and of bulk data.
 */
final class DataRateLimits {
  /** A voter that lacks one full block gets it at once. */
  private static final int EXEMPT_BULK_BYTES = 2 << 20;

  private static final int MINIMUM_RESERVED_FRAME_COUNT = 3;

  private final int packetLength;
  private final UplinkPacer pacer;
  private final List<SendStream> dataStreams;
  private final FrameRateLimit requestedLimit;
  private final FrameRateLimit bulkLimit;
  private long reservedFrameCount;
  private long reservationMicros = Long.MIN_VALUE;

  DataRateLimits(UplinkPacer pacer, List<SendStream> dataStreams, int packetLength) {
    this.packetLength = packetLength;
    requestedLimit = new FrameRateLimit(packetLength, 0);
    bulkLimit = new FrameRateLimit(packetLength, EXEMPT_BULK_BYTES);
    this.pacer = pacer;
    this.dataStreams = dataStreams;
  }

  void setRates(DataRates rates) {
    requestedLimit.setRate(rates.requestedBytesPerSecond());
    bulkLimit.setRate(rates.bulkBytesPerSecond());
  }

  /** Returns the time before which {@code lane} must not send. */
  long getReleaseMicros(Lane lane) {
    return switch (lane) {
      case CONTROL -> Long.MIN_VALUE;
      case BATCH -> reservationMicros;
      case REQUIRED -> Math.max(reservationMicros, requestedLimit.getReleaseMicros());
      case BULK -> Math.max(getReleaseMicros(Lane.REQUIRED), bulkLimit.getReleaseMicros());
    };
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
      requestedLimit.chargeFrame(nowMicros);
    }
    if (lane == Lane.BULK) {
      bulkLimit.chargeFrame(nowMicros);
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
            UplinkPacer.MAXIMUM_RESERVATION_BYTES / packetLength);
    reservationMicros = pacer.reserveBytes(reservedFrameCount * packetLength, nowMicros);
  }
}
