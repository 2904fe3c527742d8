package org.zinnia.protocol.memory;

import java.nio.ByteBuffer;

/** An immutable part of an encoded state, which {@link StateMemory} counts or keeps elsewhere. */
public final class StateBytes {
  private final ByteBuffer buffer;

  /** Takes over {@code bytes}. */
  public StateBytes(byte[] bytes) {
    StateMemory memory = StateMemory.getInstance();
    ByteBuffer overflow = memory.allocateIfFull(bytes.length);
    buffer =
        overflow != null
            ? overflow.put(0, bytes)
            : ByteBuffer.wrap(memory.trackObject(bytes, bytes.length));
  }

  public byte[] copyBytes() {
    byte[] bytes = new byte[buffer.capacity()];
    buffer.get(0, bytes);
    return bytes;
  }
}
