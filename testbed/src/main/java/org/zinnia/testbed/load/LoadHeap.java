package org.zinnia.testbed.load;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Sizes this process's heap for a load, which the launcher does not know. Otherwise the heap grows
 * during the measurement, and the first access to a page is slow on a virtual machine; see
 * journal/gateway-path.md.
 */
final class LoadHeap {
  private static final long MINIMUM_BYTES = 1 << 30;
  private static final int CHUNK_BYTES = 64 << 10;

  /** A receipt stays reachable until it is final, and a collection every few seconds is cheap. */
  private static final long BYTES_PER_RATE = 128 << 10;

  /** No receipt becomes final during a fork. */
  private static final long FORK_FACTOR = 2;

  private LoadHeap() {}

  /** {@code rate} is in transfers a second. */
  static void prepareHeap(double rate, boolean hasFork) {
    long maximumBytes = Runtime.getRuntime().maxMemory();
    long byteCount =
        Math.min((long) (rate * BYTES_PER_RATE) * (hasFork ? FORK_FACTOR : 1), maximumBytes / 2);
    List<byte[]> chunks =
        LongStream.range(0, byteCount / CHUNK_BYTES)
            .parallel()
            .mapToObj(_ -> new byte[CHUNK_BYTES])
            .toList();
    Reference.reachabilityFence(chunks);
    setSoftLimit(Math.min(MINIMUM_BYTES + byteCount, maximumBytes));
  }

  /** Leaves the whole heap to the checker. */
  static void removeLimit() {
    setSoftLimit(Runtime.getRuntime().maxMemory());
  }

  private static void setSoftLimit(long byteCount) {
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(byteCount));
  }
}
