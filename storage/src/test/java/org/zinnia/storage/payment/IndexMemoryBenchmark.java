package org.zinnia.storage.payment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

/**
 * Measures the lookups of one thread at several memory limits. Arguments: a directory, which is
 * filled if it does not exist, the number of keys, and limits in MiB. The limit 0 is the machine's.
 */
public final class IndexMemoryBenchmark {
  private static final int BATCH_SIZE = 500;
  private static final int BLOCK_SIZE = 8_000;
  private static final long MEASURED_NANOS = 5_000_000_000L;

  private final TestChain chain = new TestChain();
  private final Disk disk = new Disk(FaultInjector.NONE);
  private final Path directory;
  private final long blockCount;

  private IndexMemoryBenchmark(Path directory, long keyCount) {
    this.directory = directory;
    blockCount = keyCount / 2 / BLOCK_SIZE;
  }

  public static void main(String[] arguments) throws IOException {
    var benchmark = new IndexMemoryBenchmark(Path.of(arguments[0]), Long.parseLong(arguments[1]));
    if (Files.exists(benchmark.directory)) {
      benchmark.commitHeaders();
    } else {
      benchmark.fillIndex();
    }
    for (String limit : Arrays.copyOfRange(arguments, 2, arguments.length)) {
      benchmark.measureLookups(
          limit.equals("0") ? PaymentIndexer.getMemoryLimitBytes() : Long.parseLong(limit) << 20);
    }
  }

  private void fillIndex() throws IOException {
    try (PaymentIndexer indexer = chain.openIndexer(disk, directory, RunLayout.STANDARD)) {
      for (long height = 0; height < blockCount; height++) {
        Batch batch = PaymentBlocks.createBatch(height * BLOCK_SIZE, BLOCK_SIZE, false);
        FullBlock block = PaymentBlocks.createBlock(chain.getTipHeader(), List.of(batch));
        indexer.commitBlock(chain.commitHeader(block.getHeader()), block);
        if (height % 64 == 0) {
          indexer.awaitIdle();
        }
      }
      indexer.saveOpenTable();
      indexer.awaitIdle();
    }
  }

  /** A test block's header depends only on its number of entries. */
  private void commitHeaders() {
    List<Batch> batches = List.of(PaymentBlocks.createBatch(0, BLOCK_SIZE, false));
    for (long height = 0; height < blockCount; height++) {
      chain.commitHeader(PaymentBlocks.createBlock(chain.getTipHeader(), batches).getHeader());
    }
  }

  private void measureLookups(long limitBytes) throws IOException {
    chain.memoryLimitBytes = limitBytes;
    long startNanos = System.nanoTime();
    try (PaymentIndexer indexer = chain.openIndexer(disk, directory, RunLayout.STANDARD)) {
      double openSeconds = (System.nanoTime() - startNanos) / 1e9;
      indexer.awaitIdle();
      var index = (FilePaymentIndex) indexer.getIndex();
      System.out.printf(
          "limit %d MiB, used %d; opened in %.1f s; runs by reduction %s; corrupt files %d%n",
          limitBytes >> 20,
          indexer.getUsage().getMemoryBytes() >> 20,
          openSeconds,
          index.state().getView().coverage().listRuns().stream()
              .collect(
                  Collectors.groupingBy(
                      run -> run.getSummary().size().reduction(),
                      TreeMap::new,
                      Collectors.counting())),
          disk.getMetrics().getCorruptionCount());
      lookUpBatches(index, "new", blockCount);
      lookUpBatches(index, "used", 0);
    }
  }

  private void lookUpBatches(FilePaymentIndex index, String name, long firstHeight) {
    SplittableRandom random = new SplittableRandom();
    long firstReadCount = disk.getMetrics().paymentPageReadCount.sum();
    long transferCount = 0;
    long durationNanos = 0;
    while (durationNanos < MEASURED_NANOS) {
      long height = firstHeight + random.nextLong(blockCount);
      Batch batch = PaymentBlocks.createBatch(height * BLOCK_SIZE, BATCH_SIZE, false);
      durationNanos -= System.nanoTime();
      BatchLookup lookup = index.lookUpBatch(batch, 0, Long.MAX_VALUE).getIfPresent();
      durationNanos += System.nanoTime();
      long expected = height < blockCount ? height : BatchLookup.ABSENT;
      for (int entry = 0; entry < BATCH_SIZE; entry++) {
        if (lookup.idHeights()[entry] != expected || lookup.referenceHeights()[entry] != expected) {
          throw new IllegalStateException("wrong height for entry " + entry + " of " + height);
        }
      }
      transferCount += BATCH_SIZE;
    }
    System.out.printf(
        "  %s keys: %,.0f transfers/s, %.4f reads/transfer%n",
        name,
        transferCount * 1e9 / durationNanos,
        (disk.getMetrics().paymentPageReadCount.sum() - firstReadCount) / (double) transferCount);
  }
}
