package org.zinnia.transport.stream;

import java.nio.ByteBuffer;

/** Collects frames in packets. */
public interface FrameSink {
  /** Returns a buffer to which the caller must write one frame of {@code length} bytes. */
  ByteBuffer reserveFrame(int length);

  /** Sends the frames that were written since the last packet, if there are any. */
  void finishPacket();
}
