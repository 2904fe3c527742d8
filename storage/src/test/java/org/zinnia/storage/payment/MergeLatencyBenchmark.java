package org.zinnia.storage.payment;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.TestData;

/**
 * Times the commits and the log's syncs of a store while its payment index writes and merges runs.
 * Arguments: an empty directory, the transfers in a second, and the number of seconds.
 */
public final class MergeLatencyBenchmark {
  private static final int BATCH_SIZE = 500;
  private static final int BATCH_COUNT = 20;
  private static final int BLOCK_SIZE = BATCH_COUNT * BATCH_SIZE;
  private static final int WINDOW_SECONDS = 20;

  private MergeLatencyBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    long rate = Long.parseLong(arguments[1]);
    int blockCount = (int) (rate * Long.parseLong(arguments[2]) / BLOCK_SIZE);
    long[] commitNanos = new long[blockCount];
    long[] syncNanos = new long[blockCount];
    int highestRunCount = 0;
    long startNanos = System.nanoTime();
    try (FileChainStore store = FileChainStore.open(Path.of(arguments[0]), TestData.CHAIN_ID)) {
      BlockHeader parent = null;
      for (int height = 0; height < blockCount; height++) {
        long firstNumber = (long) height * BLOCK_SIZE;
        FullBlock block = PaymentBlocks.createBlock(parent, createBatches(firstNumber));
        parent = block.getHeader();
        LockSupport.parkNanos(startNanos + firstNumber * 1_000_000_000 / rate - System.nanoTime());
        long commitStartNanos = System.nanoTime();
        store.commitBlock(parent.computeId(), block);
        long syncStartNanos = System.nanoTime();
        store.sync();
        syncNanos[height] = System.nanoTime() - syncStartNanos;
        commitNanos[height] = syncStartNanos - commitStartNanos;
        highestRunCount = Math.max(highestRunCount, store.getPayments().getUsage().runCount());
      }
      System.out.printf(
          "%.1f s, at most %d runs%n", (System.nanoTime() - startNanos) / 1e9, highestRunCount);
    }
    int windowLength = (int) (rate * WINDOW_SECONDS / BLOCK_SIZE);
    for (int start = 0; start < blockCount; start += windowLength) {
      int end = Math.min(blockCount, start + windowLength);
      System.out.printf(
          "from %d s: commit %s; sync %s%n",
          start / windowLength * WINDOW_SECONDS,
          formatPercentiles(Arrays.copyOfRange(commitNanos, start, end)),
          formatPercentiles(Arrays.copyOfRange(syncNanos, start, end)));
    }
  }

  private static List<Batch> createBatches(long firstNumber) {
    return LongStream.range(0, BATCH_COUNT)
        .mapToObj(
            index -> PaymentBlocks.createBatch(firstNumber + index * BATCH_SIZE, BATCH_SIZE, false))
        .toList();
  }

  private static String formatPercentiles(long[] nanos) {
    Arrays.sort(nanos);
    return String.format(
        "median %.1f, p99 %.1f, maximum %.1f ms",
        nanos[nanos.length / 2] / 1e6,
        nanos[nanos.length * 99 / 100] / 1e6,
        nanos[nanos.length - 1] / 1e6);
  }
}
