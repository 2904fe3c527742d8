package org.zinnia.testbed.load;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.LongStream;

/**
 * Touches the part of the heap that a load will use, which the launcher does not know. The first
 * access to a page is slow on a virtual machine; see journal/gateway-path.md.
 */
final class LoadHeap {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final long ALLOCATED_BYTES_PER_TRANSFER = 6 << 10;
  private static final long MINIMUM_SOFT_LIMIT_BYTES = 512 << 20;

  /** The launcher's NewRatio makes a third of the heap the young generation. */
  private static final int YOUNG_DIVISOR = 3;

  private LoadHeap() {}

  static void touchPages(long transferCount) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long byteCount =
        Math.min(transferCount * ALLOCATED_BYTES_PER_TRANSFER, heapBytes / YOUNG_DIVISOR);
    LongStream chunks = LongStream.range(0, byteCount / CHUNK_BYTES).parallel();
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (Boolean.parseBoolean(options.getVMOption("UseZGC").getValue())) {
      // ZGC would reuse the pages of unreachable chunks, and later spread over the whole heap.
      int _ = chunks.mapToObj(_ -> new byte[CHUNK_BYTES]).toList().hashCode();
      long limitBytes = Math.min(Math.max(byteCount, MINIMUM_SOFT_LIMIT_BYTES), heapBytes);
      options.setVMOption("SoftMaxHeapSize", Long.toString(limitBytes));
    } else {
      // The identity hash keeps the compiler from removing the allocation.
      chunks.forEach(
          _ -> {
            int _ = System.identityHashCode(new byte[CHUNK_BYTES]);
          });
    }
    System.gc();
  }
}
