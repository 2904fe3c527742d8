package org.zinnia.storage.payment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.storage.TestData;
import org.zinnia.storage.disk.Disk;

/** The index has four runs of the highest level and some smaller ones, which need 1.7 MB. */
@Timeout(300)
class IndexMemoryLimitTest {
  private static final RunLayout LAYOUT = new RunLayout(List.of(12, 14, 16));
  private static final int BLOCK_SIZE = 2_016;
  private static final int BLOCK_COUNT = 141;
  private static final long AMPLE_BYTES = 1 << 30;

  @TempDir Path directory;
  private final TestChain chain = new TestChain();
  private final LongAccumulator peakBytes = new LongAccumulator(Math::max, 0);
  private volatile @Nullable MemoryBudget budget;

  /** Each summary is reserved before its run is written. */
  private final Disk disk = new Disk((_, _) -> recordUsedBytes());

  private PaymentIndexer indexer;

  @AfterEach
  void closeIndexer() throws IOException {
    indexer.close();
    assertThat(budget.getUsedBytes()).isZero();
  }

  /** These limits halve some filters, quarter them, drop them, and drop fences too. */
  @ParameterizedTest
  @ValueSource(longs = {1_800_000, 800_000, 200_000, 30_000})
  void staysWithinItsLimitInMergesAtAStartAndInARebuild(long limitBytes) throws IOException {
    openIndexer(limitBytes);
    commitBlocks();
    assertExactWithinLimit();

    reopenIndexer(limitBytes);
    assertExactWithinLimit();

    indexer.close();
    for (Path path : RunFiles.listFiles(directory)) {
      Files.delete(path);
    }
    openIndexer(limitBytes);
    indexer.awaitIdle();
    assertExactWithinLimit();
  }

  @Test
  void reducesFullFilterFilesWhileItLoadsThem() throws IOException {
    openIndexer(AMPLE_BYTES);
    commitBlocks();

    for (long limitBytes : List.of(1_800_000L, 800_000L, 200_000L, 30_000L)) {
      reopenIndexer(limitBytes);
      assertExactWithinLimit();
    }
  }

  @Test
  void restoresAndSavesTheFullFiltersOnceThereIsMemory() throws IOException {
    openIndexer(200_000);
    commitBlocks();
    assertThat(countReadsOfNewKeys()).isGreaterThan(BLOCK_SIZE);

    reopenIndexer(AMPLE_BYTES);
    indexer.awaitIdle();
    assertThat(countReadsOfNewKeys()).isLessThan(BLOCK_SIZE / 20);

    reopenIndexer(AMPLE_BYTES);
    assertThat(listRuns()).allMatch(run -> run.getSummary().size().reduction() == 0);
    assertExactWithinLimit();
  }

  @Test
  void givesTheMemoryOfForgottenRunsToTheOthers() throws IOException {
    openIndexer(1_200_000);
    commitBlocks();
    assertThat(listRuns()).anyMatch(run -> run.getSummary().size().reduction() > 0);

    indexer.getIndex().forgetPayments(100);
    indexer.awaitIdle();

    assertThat(listRuns()).allMatch(run -> run.getSummary().size().reduction() == 0);
  }

  @Test
  void replacesADamagedRunThatAnEnlargementReads() throws IOException {
    openIndexer(200_000);
    commitBlocks();
    TestData.flipBit(listRuns().getFirst().getPath(), 20);

    reopenIndexer(AMPLE_BYTES);
    indexer.awaitIdle();

    assertThat(disk.getMetrics().getCorruptionCount()).isOne();
    assertBlockFound(0);
  }

  @Test
  void findsEveryKeyWhileTheSummariesAreReplaced() throws IOException {
    openIndexer(400_000);
    commitBlock();
    var isFinished = new AtomicBoolean();
    var reader =
        CompletableFuture.runAsync(
            () -> {
              do {
                assertBlockFound(0);
              } while (!isFinished.get());
            });

    try {
      commitBlocks();
    } finally {
      isFinished.set(true);
      reader.join();
    }
  }

  private void openIndexer(long limitBytes) throws IOException {
    chain.memoryLimitBytes = limitBytes;
    indexer = chain.openIndexer(disk, directory, LAYOUT);
    budget = getIndex().files().getSummaries().getBudget();
    peakBytes.reset();
    recordUsedBytes();
  }

  private void reopenIndexer(long limitBytes) throws IOException {
    indexer.close();
    openIndexer(limitBytes);
  }

  private void recordUsedBytes() {
    MemoryBudget current = budget;
    peakBytes.accumulate(current == null ? 0 : current.getUsedBytes());
  }

  private void commitBlocks() {
    while (chain.getTipHeight() + 1 < BLOCK_COUNT) {
      commitBlock();
    }
    indexer.awaitIdle();
  }

  private void commitBlock() {
    FullBlock block =
        PaymentBlocks.createBlock(
            chain.getTipHeader(), List.of(createBatch(chain.getTipHeight() + 1, BLOCK_SIZE)));
    indexer.commitBlock(chain.commitBlock(block), block);
  }

  private void assertExactWithinLimit() {
    for (int height = 0; height < BLOCK_COUNT; height += 7) {
      assertBlockFound(height);
    }
    countReadsOfNewKeys();
    // Even if nothing is free, each run gets a 4,096th of the limit, or one word and one fence.
    long maximumBytes =
        chain.memoryLimitBytes + BLOCK_COUNT * Math.max(40, chain.memoryLimitBytes / 4096);
    assertThat(peakBytes.get()).isLessThanOrEqualTo(maximumBytes);
    assertThat(indexer.getUsage().getMemoryBytes()).isLessThanOrEqualTo(maximumBytes);
    assertThat(disk.getMetrics().getCorruptionCount()).isZero();
  }

  private void assertBlockFound(long height) {
    assertHeights(createBatch(height, BLOCK_SIZE / 8), height);
  }

  private long countReadsOfNewKeys() {
    long firstCount = disk.getMetrics().paymentPageReadCount.sum();
    assertHeights(createBatch(BLOCK_COUNT, BLOCK_SIZE), BatchLookup.ABSENT);
    return disk.getMetrics().paymentPageReadCount.sum() - firstCount;
  }

  private void assertHeights(Batch batch, long expectedHeight) {
    BatchLookup lookup = indexer.getIndex().lookUpBatch(batch, 0, Long.MAX_VALUE).getIfPresent();
    assertThat(lookup.idHeights()).containsOnly(expectedHeight);
    assertThat(lookup.referenceHeights()).containsOnly(expectedHeight);
  }

  private List<Run> listRuns() {
    return getIndex().state().getView().coverage().listRuns();
  }

  private FilePaymentIndex getIndex() {
    return (FilePaymentIndex) indexer.getIndex();
  }

  private static Batch createBatch(long height, int entryCount) {
    return PaymentBlocks.createBatch(height * BLOCK_SIZE, entryCount, false);
  }
}
