package org.zinnia.transport;

import java.util.concurrent.atomic.AtomicLongArray;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.datagram.LinkProtocol;

/** Tells the core thread how much of what it has staged for one connection is still unsent. */
final class SendBacklog {
  private static final Lane[] LANES = Lane.values();

  /** Core thread only. */
  private final long[] stagedBytes = new long[LANES.length];

  /** Core thread only. */
  private final long[] polledBytes = new long[LANES.length];

  /** The connection's loop only. */
  private final long[] addedBytes = new long[LANES.length];

  /** The bytes that were sent or dropped. */
  private final AtomicLongArray finishedBytes = new AtomicLongArray(LANES.length);

  void recordStagedBytes(Lane lane, int byteCount) {
    stagedBytes[lane.ordinal()] += byteCount;
  }

  long getQueuedBytes(Lane lane) {
    return stagedBytes[lane.ordinal()] - finishedBytes.get(lane.ordinal());
  }

  /** Returns the bytes that were sent or dropped since the last call. */
  long pollFinishedBytes(Lane lane) {
    long previousBytes = polledBytes[lane.ordinal()];
    polledBytes[lane.ordinal()] = finishedBytes.get(lane.ordinal());
    return polledBytes[lane.ordinal()] - previousBytes;
  }

  void recordAddedBytes(Lane lane, int byteCount) {
    addedBytes[lane.ordinal()] += byteCount;
  }

  void publishProgress(LinkProtocol link) {
    for (Lane lane : LANES) {
      finishedBytes.lazySet(lane.ordinal(), addedBytes[lane.ordinal()] - link.getQueuedBytes(lane));
    }
  }
}
