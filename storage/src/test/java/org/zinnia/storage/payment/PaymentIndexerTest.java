package org.zinnia.storage.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.MemoryPaymentIndex;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.UnsignedBatchBuilder;
import org.zinnia.storage.TestData;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

/** Compares the index with the one on the heap. Its cells are small, so that all levels occur. */
@Timeout(300)
class PaymentIndexerTest {
  private static final RunLayout LAYOUT = new RunLayout(List.of(8, 10, 12));
  private static final long TIP = Long.MAX_VALUE;
  private static final List<Outcome> OUTCOMES =
      List.of(
          Outcome.APPLIED,
          Outcome.APPLIED,
          Outcome.REJECTED_INSUFFICIENT_FUNDS,
          Outcome.SKIPPED_DEFERRED);

  @TempDir Path directory;
  private final TestChain chain = new TestChain();
  private Random random = new Random(1);
  private volatile FaultInjector faults = FaultInjector.NONE;
  private final Disk disk = new Disk((operation, path) -> faults.checkOperation(operation, path));
  private PaymentIndexer indexer;

  @BeforeEach
  void openIndexer() throws IOException {
    indexer = chain.openIndexer(disk, directory.resolve("index"), LAYOUT);
  }

  @AfterEach
  void closeIndexer() throws IOException {
    indexer.close();
  }

  @ParameterizedTest
  @CsvSource({"1, 30", "2, 30", "3, 30", "4, 30", "5, 15", "6, 13", "7, 9"})
  void matchesTheModelAfterRandomChanges(long seed, int memoryLimitBits) throws IOException {
    chain.memoryLimitBytes = 1L << memoryLimitBits;
    reopenIndexer();
    random = new Random(seed);
    commitBlocks(1);
    for (int step = 0; step < 120; step++) {
      switch (random.nextInt(8)) {
        case 0 ->
            rollBack(Math.max(chain.lowestHeight, chain.getTipHeight() - random.nextInt(120)));
        case 1 -> reopenIndexer();
        case 2 -> indexer.saveOpenTable();
        case 3 -> resetChain(Math.max(0, chain.getTipHeight() - random.nextInt(3) * 20));
        case 4 -> chain.lowestHeight = Math.max(0, chain.lowestHeight - random.nextInt(400));
        default -> commitBlocks(random.nextInt(60));
      }
      assertNoWrongAnswer();
    }
    chain.lowestHeight = 0;
    assertComplete();
  }

  /** The chain takes a part of each prepared branch, which can be none, and then other blocks. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesTheModelWithPreparedBranches(long seed) throws IOException {
    random = new Random(seed);
    commitBlocks(40);
    for (int round = 0; round < 12; round++) {
      long forkHeight = chain.getTipHeight();
      List<FullBlock> branch = prepareBranch(random.nextInt(40));
      commitBlocks(random.nextInt(2) * random.nextInt(3));
      if (random.nextBoolean()) {
        indexer.awaitIdle();
      }
      rollBack(forkHeight);
      for (FullBlock block : branch.subList(0, random.nextInt(branch.size() + 1))) {
        commitBlock(block);
        assertNoWrongAnswer();
      }
      if (random.nextInt(3) == 0) {
        reopenIndexer();
      }
      commitBlocks(random.nextInt(10));
      assertComplete();
    }
  }

  @Test
  void usesAPreparedRunFromItsFirstBlockAndDeletesTheUnusedOnes() throws IOException {
    commitBlocks(1);
    indexer.saveOpenTable();
    List<FullBlock> branch = prepareBranch(60);
    indexer.awaitIdle();
    assertThat(RunFiles.listFiles(directory.resolve("index"))).hasSizeGreaterThan(5);
    assertThat(indexer.getUsage().runCount()).isOne();
    assertNoWrongAnswer();

    commitBlock(branch.getFirst());

    assertThat(indexer.getUsage().runCount()).isEqualTo(2);
    assertComplete();
    reopenIndexer();
    assertThat(RunFiles.listFiles(directory.resolve("index"))).hasSize(2);
    assertComplete();
  }

  @Test
  void keepsTheStartOfARunAfterARollbackIntoItAndARestart() throws IOException {
    commitBlocks(250);
    indexer.awaitIdle();
    BatchLookup oldLookup = lookUpBatch(TIP);
    BatchLookup lowLookup = lookUpBatch(30);

    rollBack(30);
    commitBlocks(20);

    assertThat(indexer.getIndex().isCurrent(oldLookup)).isFalse();
    assertThat(indexer.getIndex().isCurrent(lowLookup)).isTrue();
    assertThat(indexer.getIndex().isCurrent(lookUpBatch(TIP))).isTrue();
    assertThat(indexer.getIndex().getStatus().lowestHeight()).isZero();
    indexer.saveOpenTable();
    reopenIndexer();
    assertComplete();
    assertThat(chain.readCount).hasValue(0);
  }

  @Test
  void writesTheSameRunsWhateverTheOrderOfEvents() throws IOException {
    commitBlocks(120);
    rollBack(40);
    for (int round = 0; round < 60; round++) {
      commitBlocks(5);
      indexer.saveOpenTable();
    }
    indexer.awaitIdle();
    List<PaymentRunStore.Descriptor> runs = indexer.getRunStore().listRuns();

    try (PaymentIndexer rebuilt = chain.openIndexer(disk, directory.resolve("other"), LAYOUT)) {
      rebuilt.awaitIdle();
      List<PaymentRunStore.Descriptor> rebuiltRuns = rebuilt.getRunStore().listRuns();
      assertThat(rebuiltRuns).hasSizeBetween(3, 10);
      assertThat(runs).endsWith(rebuiltRuns.toArray(PaymentRunStore.Descriptor[]::new));
    }
  }

  @Test
  void findsChosenKeysThatShareAllButTheirLastBits() {
    for (int height = 0; height < 10; height++) {
      var builder = new UnsignedBatchBuilder(0, 0, 2000, false);
      for (int index = 0; index < 2000; index++) {
        long word = random.nextInt(3) == 0 ? 1 : random.nextInt(1000);
        builder.addTransfer(Ids.createGatewayId(127, 1), -1, word, 1, 2, 3, word << 63, word);
      }
      commitBlock(PaymentBlocks.createBlock(chain.getTipHeader(), builder.buildBatches()));
    }

    assertComplete();
  }

  @Test
  void reportsNoAbsenceUntilADamagedRunIsRebuilt() throws IOException {
    commitBlocks(200);
    indexer.awaitIdle();
    chain.damagedIds.add(chain.getCommittedId(20));
    Path run = RunFiles.listFiles(directory.resolve("index")).getFirst();
    Files.write(run, new byte[(int) Files.size(run)]);

    assertThat(indexer.getIndex().lookUpBatch(getFirstBatch(), 0, 25))
        .isInstanceOf(StoreRead.Unavailable.class);
    indexer.awaitIdle();
    assertThat(indexer.getIndex().getStatus().lowestHeight()).isEqualTo(21);
    assertThat(indexer.getIndex().findPayment(new PaymentKey(PaymentKey.Kind.ID, 0, 1, 1), 0, TIP))
        .isInstanceOf(StoreRead.Unavailable.class);
    assertThat(disk.getMetrics().getCorruptionCount()).isOne();

    chain.damagedIds.clear();
    assertComplete();
  }

  /** Each block is a run, and 16 are a cell of the highest level. */
  @Test
  void keepsASharedFilterUntilItsRunsAreMergedToTheHighestLevel() {
    for (int height = 0; height < 16; height++) {
      Batch batch = PaymentBlocks.createBatch(224L * height, 224, false);
      commitBlock(PaymentBlocks.createBlock(chain.getTipHeader(), List.of(batch)));
      assertComplete();
      PaymentIndexer.Usage usage = indexer.getUsage();
      assertThat(usage.sharedFilterBytes()).isEqualTo(height == 15 ? 0 : 4096 * (1 + height / 8));
    }
  }

  @Test
  void addsLoadedRunsToASharedFilterAlsoForALookupThatIsUnderWay() throws IOException {
    for (int height = 0; height < 3; height++) {
      Batch batch = PaymentBlocks.createBatch(224L * height, 224, false);
      commitBlock(PaymentBlocks.createBlock(chain.getTipHeader(), List.of(batch)));
    }
    reopenIndexer();
    var index = (FilePaymentIndex) indexer.getIndex();
    List<Run> runs = index.state().getView().coverage().listRuns();
    KeyList keys = new KeyList(1);
    keys.addId(getFirstBatch(), 0, 0);
    KeyQuery query = new KeyQuery(keys, index.files().getHasher());
    assertThat(index.files().tryShareFilter(runs.getLast(), () -> false)).isTrue();
    runs.getLast().findKeys(query, 2);
    assertThat(query.selectedCount).isZero();

    assertComplete();
    runs.getFirst().findKeys(query, 2);

    assertThat(query.positions[0]).isNotEqualTo(KeyQuery.ABSENT);
    assertThat(runs).hasSize(3).allMatch(run -> run.getSharedFilter() != null);
    assertThat(indexer.getUsage().sharedFilterBytes()).isEqualTo(4096);
  }

  @Test
  void repairsAFlippedBitAnywhereInItsFiles() throws IOException {
    commitBlock(PaymentBlocks.createBlock(null, List.of()));
    commitLargeBlock();
    for (int round = 0; round < 24; round++) {
      indexer.awaitIdle();
      List<Path> paths = RunFiles.listFiles(directory.resolve("index"));
      assertThat(paths).hasSize(2);
      Path path = paths.get(round % 2);
      TestData.flipBit(path, (Files.size(path) - 1) * (round / 4) / 5);
      assertThatThrownBy(() -> RunFiles.verifyFiles(disk, directory.resolve("index")))
          .hasMessageContaining(path.toString());
      if (round % 4 < 2) {
        reopenIndexer();
        assertNoWrongAnswer();
      }
      for (var check : indexer.listChecks().values()) {
        try {
          check.run();
        } catch (CorruptRunException exception) {
          assertThat(exception.getPath()).isEqualTo(path);
        }
      }
      assertComplete();
      RunFiles.verifyFiles(disk, directory.resolve("index"));
    }
  }

  @Test
  void readsTheRunsWhoseFiltersHaveAnotherSecret() throws IOException {
    commitLargeBlock();
    commitLargeBlock();
    indexer.close();
    try (PaymentIndexer other = chain.openIndexer(disk, directory.resolve("other"), LAYOUT)) {
      other.awaitIdle();
    }
    for (Path path : RunFiles.listFiles(directory.resolve("index")).subList(0, 2)) {
      Files.delete(path);
    }
    for (Path path : RunFiles.listFiles(directory.resolve("other")).subList(0, 2)) {
      Files.move(path, directory.resolve("index").resolve(path.getFileName()));
    }
    chain.readCount.set(0);

    openIndexer();

    assertComplete();
    assertThat(chain.readCount).hasValue(0);
  }

  @Test
  void recoversFromACrashAtEachFileOperation() throws IOException {
    var operationCount = new AtomicInteger();
    for (int index = 0; operationCount.getAndSet(0) >= index; index++) {
      indexer.close();
      chain.committedIds.clear();
      random = new Random(1);
      Path indexDirectory = directory.resolve("crash" + index);
      indexer = chain.openIndexer(disk, indexDirectory, LAYOUT);
      int crashIndex = index;
      faults =
          (_, _) -> {
            if (operationCount.getAndIncrement() >= crashIndex) {
              throw new IOException("Input/output error");
            }
          };
      commitBlocks(30);
      indexer.awaitIdle();
      rollBack(12);
      commitBlocks(10);
      assertNoWrongAnswer();
      indexer.close();
      faults = FaultInjector.NONE;

      indexer = chain.openIndexer(disk, indexDirectory, LAYOUT);
      assertNoWrongAnswer();
      assertComplete();
    }
  }

  @Test
  void loadsTheTablesThatACrashHasLeftUnsavedWithoutAWrite() throws IOException {
    commitBlocks(1);
    indexer.saveOpenTable();
    indexer.awaitIdle();
    indexer.close();
    for (int index = 0; index < 3; index++) {
      Batch batch = PaymentBlocks.createBatch(300L * index, 300, false);
      chain.commitBlock(PaymentBlocks.createBlock(chain.getTipHeader(), List.of(batch)));
    }
    chain.commitBlock(PaymentBlocks.createBlock(chain.getTipHeader(), List.of()));

    openIndexer();

    assertThat(indexer.getIndex().getStatus().lowestHeight()).isZero();
    assertThat(indexer.getUsage().runCount()).isOne();
    assertNoWrongAnswer();
    assertComplete();
    assertThat(listRunRanges().getLast().getLastHeight()).isEqualTo(3);
  }

  @Test
  void readsNoForgottenBlockAfterARestart() throws IOException {
    commitBlocks(300);
    indexer.saveOpenTable();
    indexer.awaitIdle();
    long forgottenHeight = indexer.getRunStore().listRuns().getLast().lastId().height();
    indexer.getIndex().forgetPayments(forgottenHeight);

    reopenIndexer();
    assertNoWrongAnswer();
    indexer.getIndex().forgetPayments(forgottenHeight);
    indexer.awaitIdle();

    assertThat(chain.readCount).hasValue(0);
  }

  @Test
  void mergesNoRunsAcrossTheCheckpointUntilItAdvances() throws IOException {
    indexer.getIndex().setCheckpointHeight(1);
    commitBlocks(300);
    indexer.awaitIdle();
    BlockRange first = listRunRanges().getFirst();
    assertThat(LAYOUT.isWithinTable(first)).isTrue();

    indexer.getIndex().setCheckpointHeight(chain.getTipHeight());
    indexer.awaitIdle();

    assertThat(LAYOUT.isWithinTable(listRunRanges().getFirst())).isFalse();
    assertComplete();
  }

  private List<BlockRange> listRunRanges() {
    var index = (FilePaymentIndex) indexer.getIndex();
    return index.state().getView().coverage().listRuns().stream().map(Run::getRange).toList();
  }

  @Test
  void deletesOnlyTheRunsUpToTheForgottenHeight() throws IOException {
    commitBlocks(300);
    indexer.awaitIdle();
    PaymentRunStore.Descriptor oldest = indexer.getRunStore().listRuns().getLast();
    int fileCount = RunFiles.listFiles(directory.resolve("index")).size();

    indexer.getIndex().forgetPayments(oldest.lastId().height() - 1);
    assertComplete();
    indexer.getIndex().forgetPayments(oldest.lastId().height());
    indexer.awaitIdle();

    assertThat(indexer.getIndex().getStatus().lowestHeight())
        .isEqualTo(oldest.lastId().height() + 1);
    assertThat(RunFiles.listFiles(directory.resolve("index"))).hasSize(fileCount - 1);
    assertThat(indexer.getRunStore().listGaps()).isEmpty();
    assertThat(chain.readCount).hasValue(0);
    assertNoWrongAnswer();
  }

  @Test
  void answersConcurrentLookupsDuringMergesAndRollbacks() {
    commitBlocks(20);
    Batch batch = getFirstBatch();
    BatchLookup expected = indexer.getIndex().lookUpBatch(batch, 0, 19).getIfPresent();
    var isWriting = new AtomicBoolean(true);
    Runnable reader =
        () -> {
          do {
            assertSameHeights(
                indexer.getIndex().lookUpBatch(batch, 0, 19).getIfPresent(), expected);
          } while (isWriting.get());
        };
    var readers =
        IntStream.range(0, 3)
            .mapToObj(_ -> CompletableFuture.runAsync(reader, Thread.ofPlatform()::start))
            .toList();
    try {
      for (int round = 0; round < 15; round++) {
        commitBlocks(150);
        indexer.awaitIdle();
        rollBack(19);
      }
    } finally {
      isWriting.set(false);
    }
    readers.forEach(CompletableFuture::join);
  }

  @Test
  void answersConcurrentLookupsInTablesThatAreBeingRecycled() {
    record CommittedBatch(Batch batch, long height) {}
    commitBlock(PaymentBlocks.createBlock(null, List.of()));
    var newest = new AtomicReference<CommittedBatch>();
    var isWriting = new AtomicBoolean(true);
    Runnable reader =
        () -> {
          while (isWriting.get()) {
            CommittedBatch committed = newest.get();
            if (committed != null) {
              BatchLookup lookup =
                  indexer.getIndex().lookUpBatch(committed.batch, 0, TIP).getIfPresent();
              assertThat(
                      Arrays.stream(lookup.idHeights())
                          .allMatch(height -> height == committed.height))
                  .as("every id is found at height %d", committed.height)
                  .isTrue();
            }
          }
        };
    var readers =
        IntStream.range(0, 3)
            .mapToObj(_ -> CompletableFuture.runAsync(reader, Thread.ofPlatform()::start))
            .toList();
    try {
      for (int round = 0; round < 100; round++) {
        // Each of these blocks fills a table.
        Batch batch = PaymentBlocks.createBatch(4000L * round, 4000, false);
        commitBlock(PaymentBlocks.createBlock(chain.getTipHeader(), List.of(batch)));
        newest.set(new CommittedBatch(batch, chain.getTipHeight()));
        indexer.awaitIdle();
      }
    } finally {
      isWriting.set(false);
    }
    readers.forEach(CompletableFuture::join);
  }

  @Test
  void usesFetchedRunsOnlyOnceTheyAreConfirmed() throws IOException {
    commitBlocks(300);
    indexer.saveOpenTable();
    indexer.awaitIdle();
    try (PaymentIndexer source = indexer) {
      commitBlocks(1);
      chain.lowestHeight = 300;
      indexer = chain.openIndexer(disk, directory.resolve("receiver"), LAYOUT);
      PaymentRunStore receiver = indexer.getRunStore();
      List<PaymentRunStore.Descriptor> runs = source.getRunStore().listRuns();
      runs.forEach(run -> copyRun(source.getRunStore(), run, run));
      indexer.awaitIdle();
      assertThat(receiver.listGaps()).containsExactly(new PaymentRunStore.Gap(0, 299));
      indexer.close();
      indexer = chain.openIndexer(disk, directory.resolve("receiver"), LAYOUT);
      receiver = indexer.getRunStore();
      assertThat(receiver.listUnconfirmedRuns()).hasSameElementsAs(runs);

      for (PaymentRunStore.Descriptor run : runs) {
        receiver.confirmRuns(run.lastId());
      }

      assertComplete();
      assertThatThrownBy(() -> copyRun(source.getRunStore(), runs.getFirst(), runs.getLast()))
          .isInstanceOf(UncheckedIOException.class);
      assertThat(receiver.listUnconfirmedRuns()).isEmpty();
    }
  }

  private void copyRun(
      PaymentRunStore source, PaymentRunStore.Descriptor run, PaymentRunStore.Descriptor claimed) {
    PaymentRunStore.Download download = indexer.getRunStore().startDownload(claimed);
    for (int index = PaymentRunStore.countChunks(run.byteCount()) - 1; index >= 0; index--) {
      download.writeChunk(index, source.readChunk(run.digest(), index));
    }
    download.finishRun();
  }

  /** The numbers repeat, so a key can have several positions. */
  private FullBlock createRandomBlock() {
    int entryCount = random.nextInt(4) == 0 ? 0 : 1 + random.nextInt(40);
    byte[] outcomes = new byte[entryCount];
    for (int index = 0; index < entryCount; index++) {
      outcomes[index] = OUTCOMES.get(random.nextInt(OUTCOMES.size())).getCode();
    }
    return PaymentBlocks.createBlock(
        chain.getTipHeader(),
        random.nextInt(Integer.MAX_VALUE),
        entryCount == 0
            ? List.of()
            : List.of(
                PaymentBlocks.createBatch(
                    random.nextInt(3000), entryCount, random.nextInt(5) == 0)),
        outcomes);
  }

  private void commitBlocks(int blockCount) {
    for (int index = 0; index < blockCount; index++) {
      commitBlock(createRandomBlock());
    }
  }

  /** Its run has several chunks and a filter file. */
  private void commitLargeBlock() {
    commitBlock(
        PaymentBlocks.createBlock(
            chain.getTipHeader(),
            IntStream.range(0, 5)
                .mapToObj(index -> PaymentBlocks.createBatch(7000L * index, 7000, false))
                .toList()));
  }

  private void commitBlock(FullBlock block) {
    indexer.commitBlock(chain.commitBlock(block), block);
  }

  /** Returns stored blocks that extend the tip, and are not committed. */
  private List<FullBlock> prepareBranch(int blockCount) {
    long tipHeight = chain.getTipHeight();
    List<FullBlock> branch = new ArrayList<>();
    while (branch.size() < blockCount) {
      branch.add(createRandomBlock());
      chain.commitBlock(branch.getLast());
    }
    chain.committedIds.tailMap(tipHeight, false).clear();
    branch.forEach(block -> indexer.prepareCommit(block.getHeader().computeId(), block));
    return branch;
  }

  private void rollBack(long height) {
    indexer.rollBack(
        chain.getCommittedId(height), () -> chain.committedIds.tailMap(height, false).clear());
  }

  /** Resets to a block that is 30 above {@code forkHeight}, on a new branch. */
  private void resetChain(long forkHeight) {
    List<FullBlock> branch = new ArrayList<>();
    var parent = chain.headers.get(chain.committedIds.get(forkHeight));
    for (int index = 0; index < 30; index++) {
      Batch batch = PaymentBlocks.createBatch(random.nextInt(3000), 10, false);
      branch.add(
          PaymentBlocks.createBlock(
              parent, random.nextLong(1L << 60), List.of(batch), new byte[10]));
      parent = branch.getLast().getHeader();
    }
    BlockId id = parent.computeId();
    indexer.resetChain(
        id,
        branch.getLast(),
        () -> {
          chain.lowestHeight = id.height();
          chain.committedIds.tailMap(forkHeight, false).clear();
          branch.forEach(chain::commitBlock);
        });
  }

  private void reopenIndexer() throws IOException {
    indexer.close();
    openIndexer();
  }

  private BatchLookup lookUpBatch(long maximumHeight) {
    return indexer.getIndex().lookUpBatch(getFirstBatch(), 0, maximumHeight).getIfPresent();
  }

  /** Returns a batch with a third of the keys that random blocks use. */
  private static Batch getFirstBatch() {
    return PaymentBlocks.createBatch(0, 1000, false);
  }

  private void assertComplete() {
    indexer.awaitIdle();
    assertThat(indexer.getIndex().getStatus().lowestHeight()).isZero();
    assertNoWrongAnswer();
  }

  /** A lookup may be unavailable only if its range starts below the status. */
  private void assertNoWrongAnswer() {
    var model = new MemoryPaymentIndex();
    List<Batch> batches = new ArrayList<>(List.of(getFirstBatch()));
    for (BlockId id : chain.committedIds.values()) {
      model.addBlock(chain.blocks.get(id));
    }
    batches.addAll(chain.blocks.get(chain.committedIds.lastEntry().getValue()).batches());
    PaymentIndex index = indexer.getIndex();
    for (int round = 0; round < 4; round++) {
      Batch batch = batches.get(round % batches.size());
      long minimumHeight = round < 2 ? 0 : random.nextLong(chain.getTipHeight() + 1);
      long maximumHeight = round < 2 ? TIP : random.nextLong(chain.getTipHeight() + 1);
      long lowestHeight = index.getStatus().lowestHeight();
      long corruptionCount = disk.getMetrics().getCorruptionCount();
      if (index.lookUpBatch(batch, minimumHeight, maximumHeight)
          instanceof StoreRead.Present<BatchLookup>(BatchLookup lookup)) {
        BatchLookup expected =
            model.lookUpBatch(batch, minimumHeight, maximumHeight).getIfPresent();
        assertSameHeights(lookup, expected);
        assertThat(lookup.coveredHeight()).isEqualTo(expected.coveredHeight());
      } else if (disk.getMetrics().getCorruptionCount() == corruptionCount) {
        assertThat(minimumHeight).isLessThan(lowestHeight);
      }
      for (int entry = 0; entry < batch.getEntryCount(); entry += 37) {
        PaymentKey key =
            PaymentKey.ofReference(
                Ids.getGatewayBank(batch.getGatewayId(entry)), batch.getReference(entry));
        var read = index.findPayment(key, minimumHeight, maximumHeight);
        if (!(read instanceof StoreRead.Unavailable)) {
          assertThat(read).isEqualTo(model.findPayment(key, minimumHeight, maximumHeight));
        }
      }
    }
  }

  private static void assertSameHeights(BatchLookup actual, BatchLookup expected) {
    assertThat(actual.idHeights()).isEqualTo(expected.idHeights());
    assertThat(actual.referenceHeights()).isEqualTo(expected.referenceHeights());
  }
}
