package org.zinnia.storage.payment;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Allocates the filters outside the heap, and outside the limit of direct buffers. */
final class NativeMemory {
  static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private NativeMemory() {}

  /** Returns zeros that begin at a cache line. Closing {@code arena} frees them. */
  static MemorySegment allocateBytes(Arena arena, long byteCount) throws IOException {
    try {
      return arena.allocate(byteCount, KeyFilter.BLOCK_BYTES);
    } catch (OutOfMemoryError error) {
      throw new IOException("cannot allocate " + byteCount + " bytes for the payment index", error);
    }
  }
}
