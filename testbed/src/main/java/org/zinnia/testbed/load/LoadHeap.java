package org.zinnia.testbed.load;

import java.util.stream.LongStream;

/**
 * Touches the part of the young generation that a load will use, which the launcher does not know.
 * The first access to a page is slow on a virtual machine; see journal/gateway-path.md.
 */
final class LoadHeap {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final long ALLOCATED_BYTES_PER_TRANSFER = 6 << 10;

  /** The launcher's NewRatio makes a third of the heap the young generation. */
  private static final int YOUNG_DIVISOR = 3;

  private LoadHeap() {}

  static void touchPages(long transferCount) {
    long byteCount =
        Math.min(
            transferCount * ALLOCATED_BYTES_PER_TRANSFER,
            Runtime.getRuntime().maxMemory() / YOUNG_DIVISOR);
    // The identity hash keeps the compiler from removing the allocation.
    LongStream.range(0, byteCount / CHUNK_BYTES)
        .parallel()
        .forEach(
            _ -> {
              int _ = System.identityHashCode(new byte[CHUNK_BYTES]);
            });
    System.gc();
  }
}
