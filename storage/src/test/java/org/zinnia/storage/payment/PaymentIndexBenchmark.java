package org.zinnia.storage.payment;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.TestData;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

/**
 * Fills an index with transfers that each have an id and a reference, as a replica would: it looks
 * each batch up and then commits its block. Arguments: an empty directory and the number of keys.
 */
public final class PaymentIndexBenchmark {
  private static final int BATCH_SIZE = 500;
  private static final int BLOCK_SIZE = 30 * BATCH_SIZE;
  private static final int REPORT_COUNT = 10;
  private static final int HIT_COUNT = 20_000;
  private static final int REPLAY_ROUND_COUNT = 5;
  private static final int STORED_BLOCK_COUNT = 500;
  private static final OperatingSystemMXBean SYSTEM =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  private final TestChain chain = new TestChain();
  private final Disk disk = new Disk(FaultInjector.NONE);
  private long transferCount;

  private PaymentIndexBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    new PaymentIndexBenchmark().run(directory.resolve("index"), Long.parseLong(arguments[1]));
    findStoredBlocks(directory.resolve("data"));
  }

  private void run(Path directory, long keyCount) throws IOException {
    try (PaymentIndexer indexer = chain.openIndexer(disk, directory, RunLayout.STANDARD)) {
      for (int report = 1; report <= REPORT_COUNT; report++) {
        fillIndex(indexer, keyCount / 2 * report / REPORT_COUNT);
      }
      indexer.saveOpenTable();
    }
    long startNanos = System.nanoTime();
    try (PaymentIndexer indexer = chain.openIndexer(disk, directory, RunLayout.STANDARD)) {
      System.out.printf("reopen %.2f s%n", (System.nanoTime() - startNanos) / 1e9);
      findOldKeys("hit", indexer.getIndex(), transferCount, HIT_COUNT, _ -> {});
      for (int round = 0; round < REPLAY_ROUND_COUNT; round++) {
        long offset = (long) round * LedgerLimits.MAXIMUM_REPLAY_BLOCK_ENTRIES;
        lookUpReplayBlock("new keys", indexer.getIndex(), transferCount + offset);
        lookUpReplayBlock("used keys", indexer.getIndex(), offset);
      }
    }
  }

  /** The processor time includes the kernel and the collector, but not the creation of blocks. */
  private void fillIndex(PaymentIndexer indexer, long endCount) {
    long firstCount = transferCount;
    long firstReadCount = disk.getMetrics().paymentPageReadCount.sum();
    long startNanos = SYSTEM.getProcessCpuTime();
    long creationNanos = 0;
    long lookupNanos = 0;
    long commitNanos = 0;
    while (transferCount < endCount) {
      creationNanos -= getThreadNanos();
      List<Batch> batches = createBatches(transferCount);
      transferCount += BLOCK_SIZE;
      FullBlock block = PaymentBlocks.createBlock(chain.getTipHeader(), batches);
      long lookupStartNanos = getThreadNanos();
      creationNanos += lookupStartNanos;
      batches.forEach(batch -> requireAbsent(indexer.getIndex(), batch));
      long commitStartNanos = getThreadNanos();
      lookupNanos += commitStartNanos - lookupStartNanos;
      indexer.commitBlock(chain.commitHeader(block.getHeader()), block);
      commitNanos += getThreadNanos() - commitStartNanos;
      // At the rate of a real chain, the merges keep up.
      if (chain.getTipHeight() % 64 == 0) {
        indexer.awaitIdle();
      }
    }
    indexer.awaitIdle();
    double count = (double) (transferCount - firstCount);
    PaymentIndexer.Usage usage = indexer.getUsage();
    System.out.printf(
        "keys %,d runs %d; ns/transfer: total %.0f lookup %.0f commit %.0f; reads/transfer %.4f;"
            + " bytes/key: memory %.3f disk %.2f written %.1f; load %.0f%n",
        2 * transferCount,
        usage.runCount(),
        (SYSTEM.getProcessCpuTime() - startNanos - creationNanos) / count,
        lookupNanos / count,
        commitNanos / count,
        (disk.getMetrics().paymentPageReadCount.sum() - firstReadCount) / count,
        usage.getMemoryBytes() / (2.0 * transferCount),
        usage.diskBytes() / (2.0 * transferCount),
        disk.getMetrics().getFileBytes() / (2.0 * transferCount),
        SYSTEM.getSystemLoadAverage());
  }

  private static List<Batch> createBatches(long firstNumber) {
    List<Batch> batches = new ArrayList<>();
    for (int offset = 0; offset < BLOCK_SIZE; offset += BATCH_SIZE) {
      batches.add(PaymentBlocks.createBatch(firstNumber + offset, BATCH_SIZE, false));
    }
    return batches;
  }

  /** Times a lookup with the read of its block. The log is written past the page cache. */
  private static void findStoredBlocks(Path directory) throws IOException {
    try (FileChainStore store = FileChainStore.open(directory, TestData.CHAIN_ID)) {
      BlockHeader parent = null;
      for (long height = 0; height < STORED_BLOCK_COUNT; height++) {
        FullBlock block = PaymentBlocks.createBlock(parent, createBatches(height * BLOCK_SIZE));
        parent = block.getHeader();
        store.commitBlock(parent.computeId(), block);
      }
    }
    try (FileChainStore store = FileChainStore.open(directory, TestData.CHAIN_ID)) {
      findOldKeys(
          "hit and block",
          store.getPaymentIndex(),
          (long) STORED_BLOCK_COUNT * BLOCK_SIZE,
          STORED_BLOCK_COUNT,
          height -> store.readCommittedBlock(height).getIfPresent());
    }
  }

  private static void findOldKeys(
      String name, PaymentIndex index, long transferCount, int hitCount, LongConsumer onHeight) {
    SplittableRandom random = new SplittableRandom();
    long[] durationsNanos = new long[hitCount];
    for (int hit = 0; hit < hitCount; hit++) {
      long number = random.nextLong(transferCount);
      PaymentKey key =
          new PaymentKey(
              PaymentKey.Kind.values()[hit % 2],
              PaymentBlocks.getBank(number),
              PaymentBlocks.getWord(number, hit % 2 * 2),
              PaymentBlocks.getWord(number, hit % 2 * 2 + 1));
      long startNanos = System.nanoTime();
      LogPosition position = index.findPayment(key, 0, Long.MAX_VALUE).getIfPresent();
      if (!new LogPosition(number / BLOCK_SIZE, (int) (number % BLOCK_SIZE)).equals(position)) {
        throw new IllegalStateException("transfer " + number + " has position=" + position);
      }
      onHeight.accept(position.height());
      durationsNanos[hit] = System.nanoTime() - startNanos;
    }
    Arrays.sort(durationsNanos);
    System.out.printf(
        "%s: median %d us, p99 %d us, maximum %d us%n",
        name,
        durationsNanos[hitCount / 2] / 1000,
        durationsNanos[hitCount * 99 / 100] / 1000,
        durationsNanos[hitCount - 1] / 1000);
  }

  private static void lookUpReplayBlock(String name, PaymentIndex index, long firstNumber) {
    long durationNanos = 0;
    for (int offset = 0;
        offset < LedgerLimits.MAXIMUM_REPLAY_BLOCK_ENTRIES;
        offset += Batch.MAXIMUM_ENTRY_COUNT) {
      Batch batch =
          PaymentBlocks.createBatch(firstNumber + offset, Batch.MAXIMUM_ENTRY_COUNT, false);
      durationNanos -= System.nanoTime();
      index.lookUpBatch(batch, 0, Long.MAX_VALUE).getIfPresent();
      durationNanos += System.nanoTime();
    }
    System.out.printf("replay block of %s: %.1f ms%n", name, durationNanos / 1e6);
  }

  private static void requireAbsent(PaymentIndex index, Batch batch) {
    BatchLookup lookup = index.lookUpBatch(batch, 0, Long.MAX_VALUE).getIfPresent();
    for (int entry = 0; entry < BATCH_SIZE; entry++) {
      if (lookup.idHeights()[entry] != BatchLookup.ABSENT
          || lookup.referenceHeights()[entry] != BatchLookup.ABSENT) {
        throw new IllegalStateException("the index has the new id " + batch.getId(entry));
      }
    }
  }

  private static long getThreadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
