package org.zinnia.node.runner;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.protocol.memory.HeapBudget;

/**
 * Sizes the heap for the ledger's state, and has it backed with memory. The launcher lets the heap
 * grow only when it is nearly full, so a large state would leave the collector no free space.
 * journal/state-at-scale.md has the gains.
 */
final class HeapPreparer {
  /** More than a recovery uses beside the state. */
  private static final long MAXIMUM_POPULATED_BYTES = 8L << 30;

  /** About 5 million accounts. Such a node does not wait for load before it populates its heap. */
  private static final long LARGE_STATE_BYTES = 64 << 20;

  /** G1 starts a marking cycle once the old generation has 45% of the heap. */
  private static final int HEAP_BYTES_PER_STATE_BYTE = 2;

  private static final String FREE_RATIO_OPTION = "MinHeapFreeRatio";
  private static final int MAXIMUM_FREE_PERCENT = 90;
  private static final int EXPANSION_ATTEMPT_COUNT = 3;
  private static final Logger LOG = LoggerFactory.getLogger(HeapPreparer.class);

  private final Runtime runtime = Runtime.getRuntime();
  private final long initialBytes =
      ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit();
  private long preparedBytes;
  private @Nullable Thread thread;

  /** Uses a thread of its own, because the pauses would delay the other maintenance tasks. */
  void prepareHeap(boolean isBusy) {
    long stateBytes = HeapBudget.getCurrent().getStateSize().balanceBytes();
    long reservedBytes = HEAP_BYTES_PER_STATE_BYTE * stateBytes;
    long heapBytes = Math.max(preparedBytes, runtime.totalMemory());
    long targetBytes = Math.min(initialBytes + reservedBytes, runtime.maxMemory());
    boolean isTooSmall = stateBytes >= LARGE_STATE_BYTES && isFarBelow(heapBytes, targetBytes);
    if ((!isBusy && stateBytes < LARGE_STATE_BYTES)
        || (!isTooSmall && heapBytes == preparedBytes)
        || (thread != null && thread.isAlive())) {
      return;
    }
    preparedBytes = isTooSmall ? targetBytes : heapBytes;
    thread =
        Thread.ofPlatform()
            .name("heap-pages")
            .daemon()
            .start(
                () -> {
                  if (isTooSmall) {
                    expandHeap(targetBytes);
                  }
                  LOG.atInfo()
                      .addKeyValue(
                          "bytes", HeapPages.populateHeap(MAXIMUM_POPULATED_BYTES + reservedBytes))
                      .log("heap populated");
                });
  }

  private static boolean isFarBelow(long heapBytes, long targetBytes) {
    return heapBytes + heapBytes / 8 < targetBytes;
  }

  /** The JVM has no call for this, but it restores the free ratio after each whole collection. */
  private void expandHeap(long targetBytes) {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    String originalRatio = options.getVMOption(FREE_RATIO_OPTION).getValue();
    runtime.gc();
    try {
      // A collection can free more than the previous one, and then expands the heap too little.
      for (int attempt = 0;
          attempt < EXPANSION_ATTEMPT_COUNT && isFarBelow(runtime.totalMemory(), targetBytes);
          attempt++) {
        long freePercent = 100 - 100 * (runtime.totalMemory() - runtime.freeMemory()) / targetBytes;
        options.setVMOption(
            FREE_RATIO_OPTION, Long.toString(Math.clamp(freePercent, 0, MAXIMUM_FREE_PERCENT)));
        runtime.gc();
      }
      options.setVMOption(FREE_RATIO_OPTION, originalRatio);
    } catch (IllegalArgumentException exception) {
      LOG.atWarn()
          .addKeyValue("reason", exception.getMessage())
          .log("cannot enlarge the heap for the accounts; set -Xms in ZINNIA_JAVA_OPTS");
    }
  }
}
