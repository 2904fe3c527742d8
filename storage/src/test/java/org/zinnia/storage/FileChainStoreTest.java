package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.storage.TestData.CHAIN_ID;
import static org.zinnia.storage.TestData.GATEWAY_ID;
import static org.zinnia.storage.TestData.assertChain;
import static org.zinnia.storage.TestData.commitBlocks;
import static org.zinnia.storage.TestData.computeId;
import static org.zinnia.storage.TestData.createBlock;
import static org.zinnia.storage.TestData.createCertificate;
import static org.zinnia.storage.TestData.createSnapshot;
import static org.zinnia.storage.TestData.deleteDirectory;
import static org.zinnia.storage.TestData.failOperation;
import static org.zinnia.storage.TestData.flipBit;
import static org.zinnia.storage.TestData.getTipHeight;
import static org.zinnia.storage.TestData.listFiles;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.api.RestartSnapshot;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.TestData.EntryId;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.disk.Disk;

class FileChainStoreTest {
  private static final StoreOptions SMALL_SEGMENTS = StoreOptions.DEFAULTS.withSegmentBytes(2000);

  @TempDir Path directory;

  /** The second process of {@link #refusesSecondProcess}. */
  public static void main(String[] arguments) throws IOException {
    FileChainStore.open(Path.of(arguments[0]), CHAIN_ID).close();
  }

  @Test
  void keepsOneRestartSnapshotForEachIntervalUntilACheckpointIsSaved() throws IOException {
    LedgerSnapshot snapshot = createSnapshot(10);
    var first = new RestartSnapshot(computeId(createBlock(1)), snapshot);
    var second = new RestartSnapshot(computeId(createBlock(2)), snapshot);
    var options = SMALL_SEGMENTS.withSnapshotInterval(20_000, Duration.ofDays(1));
    try (var store = FileChainStore.open(directory, CHAIN_ID, options)) {
      store.offerSnapshot(createCertificate(1), snapshot);
      store.offerRestartSnapshot(first);
      assertThat(store.loadRestartSnapshot()).isNull();
      commitBlocks(store, 80);
      store.offerRestartSnapshot(first);
      store.offerRestartSnapshot(second);
    }
    try (var store = FileChainStore.open(directory, CHAIN_ID, options)) {
      assertThat(store.loadRestartSnapshot().id()).isEqualTo(first.id());
      assertThat(store.loadRestartSnapshot().snapshot().getStateRoot())
          .isEqualTo(snapshot.getStateRoot());
      flipBit(directory.resolve("snapshots/restart.snapshot"), 10);
      assertThat(store.loadRestartSnapshot()).isNull();
      store.offerRestartSnapshot(second);
      assertThat(store.loadRestartSnapshot().id()).isEqualTo(second.id());
      store.offerSnapshot(createCertificate(2), snapshot);
      assertThat(store.loadRestartSnapshot()).isNull();
      assertThat(store.loadSnapshot().checkpoint()).isEqualTo(createCertificate(2));
    }
  }

  @Test
  void readsOneBatchOfABlockThatHasLeftTheCache() throws IOException {
    List<Batch> batches =
        IntStream.rangeClosed(1, 3)
            .mapToObj(
                size ->
                    createBlock(
                            1, 1, Collections.nCopies(size, new EntryId(1, size)), new byte[size])
                        .batches()
                        .getFirst())
            .toList();
    FullBlock block = createBlock(1, 2, batches, new byte[6], null);
    try (var store = openStore()) {
      store.putBlock(computeId(block), block);
      commitBlocks(store, 3_000);
      store.sync();

      for (int index = 0; index < batches.size(); index++) {
        Batch read = store.findUncheckedBatch(computeId(block), index);
        assertThat(read).isNotSameAs(batches.get(index));
        assertThat(read.encode()).isEqualTo(batches.get(index).encode());
      }
      assertThat(store.findUncheckedBatch(computeId(block), batches.size())).isNull();
    }
  }

  @Test
  void refusesSecondProcess() throws Exception {
    try (var _ = openStore()) {
      assertThatThrownBy(this::openStore)
          .hasMessageContaining("is locked by another replica process");
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  getClass().getName(),
                  directory.toString())
              .redirectErrorStream(true)
              .start();
      assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .contains("is locked by another replica process");
      assertThat(process.waitFor()).isNotZero();
    }
  }

  @Test
  void raisesTheFormatVersionOnlyWhenItOpensForWriting() throws IOException {
    openStore().close();
    Path formatFile = directory.resolve("FORMAT");
    Files.writeString(formatFile, "zinnia-data 1 " + CHAIN_ID.toHex());

    FileChainStore.openReadOnly(directory).close();
    assertThat(formatFile).content().startsWith("zinnia-data 1 ");
    openStore().close();
    assertThat(formatFile).hasContent("zinnia-data 4 " + CHAIN_ID.toHex());
  }

  /** Release 0.4.0 refuses version 5, and must still open what a command of this one prepares. */
  @Test
  void reachesFormatVersion5OnlyUnderAReplica(@TempDir Path copies) throws IOException {
    openStore().close();
    assertFormatVersion(4, copies.resolve("prepared"));

    FileChainStore.openWithState(directory, CHAIN_ID, StoreOptions.DEFAULTS).close();
    openStore().close();

    assertFormatVersion(5, copies.resolve("started"));
  }

  /** A backup and a restore keep the version. */
  private void assertFormatVersion(int version, Path copies) throws IOException {
    Path backup = copies.resolve("backup");
    Path restored = copies.resolve("restored");
    Backup.create(directory, null, backup);
    Backup.restore(backup, restored, null, 0);
    for (Path root : List.of(directory, backup, restored)) {
      assertThat(root.resolve("FORMAT"))
          .hasContent("zinnia-data " + version + " " + CHAIN_ID.toHex());
    }
  }

  @Test
  void refusesOtherChainIdAndFormatVersion() throws IOException {
    openStore().close();
    assertThatThrownBy(() -> FileChainStore.open(directory, Digest.ZERO))
        .hasMessageContaining("belongs to chain id " + CHAIN_ID.toHex());
    Files.writeString(directory.resolve("FORMAT"), "zinnia-data 1 " + Digest.ZERO.toHex());
    assertThatThrownBy(() -> FileChainStore.open(directory, Digest.ZERO))
        .hasMessageContaining("another chain id");
    Files.writeString(directory.resolve("FORMAT"), "zinnia-data 6");
    assertThatThrownBy(this::openStore).hasMessageContaining("format version 6, expected 1 to 5");
    Files.delete(directory.resolve("FORMAT"));
    assertThatThrownBy(this::openStore).hasMessageContaining("no FORMAT file");
  }

  @Test
  void prefetchesStoredBlocksAndIgnoresOthers() throws IOException {
    try (var store = openStore()) {
      commitBlocks(store, 100);
    }
    try (var store = openStore()) {
      // More than the prefetcher's queue holds.
      IntStream.range(0, 101)
          .forEach(height -> store.prefetchBlock(computeId(createBlock(height))));
      for (int height = 0; height < 100; height++) {
        FullBlock expected = createBlock(height);
        assertThat(store.getBlock(computeId(expected)).encode()).isEqualTo(expected.encode());
      }
      assertThat(store.getBlock(computeId(createBlock(100)))).isNull();
    }
  }

  @Test
  void rejectsWrongHeightsWithoutWriting() throws IOException {
    try (var store = openStore()) {
      commitBlocks(store, 2);
      long logBytes = store.getMetrics().getLogBytes();
      FullBlock block = createBlock(5);
      assertThatThrownBy(() -> store.commitBlock(computeId(block), block))
          .hasMessageContaining("height=5, expected 2");
      assertThatThrownBy(() -> store.backfillBlock(computeId(block), block))
          .hasMessageContaining("height=5");
      assertThatThrownBy(() -> store.rollBack(2)).hasMessageContaining("outside 0..1");
      store.putBlock(computeId(createBlock(1)), createBlock(1));
      assertThat(store.getMetrics().getLogBytes()).isEqualTo(logBytes);
    }
  }

  @Test
  @Timeout(120)
  void acceptsWritesAndSealsWhileSyncIsBlocked() throws Exception {
    var isBlocking = new AtomicBoolean();
    var syncStarted = new CountDownLatch(1);
    var syncReleased = new CompletableFuture<Void>();
    var options =
        SMALL_SEGMENTS.withFaultInjector(
            (_, _) -> {
              if (isBlocking.get()) {
                syncStarted.countDown();
                syncReleased.join();
              }
            });
    try (var store = FileChainStore.open(directory, CHAIN_ID, options)) {
      isBlocking.set(true);
      var sync = CompletableFuture.runAsync(store::sync);
      syncStarted.await();
      commitBlocks(store, 10);
      assertChain(store, 9);
      syncReleased.complete(null);
      sync.join();
    }
  }

  @Test
  void skipsSyncWithoutNewWrites() throws IOException {
    var operationCount = new AtomicInteger();
    var options = StoreOptions.DEFAULTS.withFaultInjector(failOperation(-1, operationCount));
    try (var store = FileChainStore.open(directory, CHAIN_ID, options)) {
      commitBlocks(store, 1);
      store.sync();
      operationCount.set(0);
      store.sync();
      assertThat(operationCount).hasValue(0);
    }
  }

  @Test
  void servesConcurrentReadsDuringSealsAndMerges() throws IOException {
    try (var store = openStore()) {
      commitBlocks(store, 1);
      var writer = CompletableFuture.runAsync(() -> commitBlocks(store, 600));
      while (!writer.isDone()) {
        long height = ThreadLocalRandom.current().nextLong(getTipHeight(store) + 1);
        assertThat(store.findEntryHeight(GATEWAY_ID, height)).isEqualTo(height);
        assertThat(store.getCommittedBlock(height).getHeader().height()).isEqualTo(height);
      }
      writer.join();
    }
    assertThat(listFiles(directory.resolve("index"))).hasSizeLessThanOrEqualTo(12);
  }

  @Test
  void storesBlocksLargerThanWriteBufferAndCache() throws IOException {
    int entryCount = Batch.MAXIMUM_ENTRY_COUNT;
    List<FullBlock> blocks = new ArrayList<>();
    try (var store = FileChainStore.open(directory, CHAIN_ID)) {
      for (long height = 0; height < 4; height++) {
        List<Batch> batches = new ArrayList<>();
        for (long index = 8 * height; index < 8 * height + 8; index++) {
          long firstSequence = index * entryCount;
          var entries =
              IntStream.range(0, entryCount)
                  .mapToObj(offset -> new EntryId(1, firstSequence + offset))
                  .toList();
          batches.addAll(createBlock(0, 0, entries, new byte[entryCount]).batches());
        }
        blocks.add(createBlock(height, 1, batches, new byte[8 * entryCount], null));
        store.commitBlock(computeId(blocks.getLast()), blocks.getLast());
      }
      assertThat(store.getCommittedBlock(0).encode()).isEqualTo(blocks.getFirst().encode());
      store.sealSegment();
    }
    try (var store = openStore()) {
      assertThat(store.getCommittedBlock(3).encode()).isEqualTo(blocks.getLast().encode());
      for (long sequence = 0; sequence < 32L * entryCount; sequence += 17) {
        assertThat(store.findEntryHeight(1, sequence)).isEqualTo(sequence / (8L * entryCount));
      }
    }
  }

  @Test
  void savesSnapshotAfterCreationResetAndIntervalOnly() throws IOException {
    LedgerSnapshot snapshot = createSnapshot(5000);
    var options = SMALL_SEGMENTS.withSnapshotInterval(20_000, Duration.ofDays(1));
    try (var store = FileChainStore.open(directory, CHAIN_ID, options)) {
      assertThat(store.loadSnapshot()).isNull();
      store.offerSnapshot(createCertificate(1), snapshot);
      commitBlocks(store, 2);
      store.offerSnapshot(createCertificate(2), snapshot);
      assertThat(store.loadSnapshot().checkpoint()).isEqualTo(createCertificate(1));
      assertThat(store.loadSnapshot().snapshot().getStateRoot()).isEqualTo(snapshot.getStateRoot());
      store.resetToCheckpoint(computeId(createBlock(0)), createBlock(0), MerkleFrontier.EMPTY);
    }
    try (var store = FileChainStore.open(directory, CHAIN_ID, options)) {
      store.offerSnapshot(createCertificate(3), snapshot);
      assertThat(store.loadSnapshot().checkpoint()).isEqualTo(createCertificate(3));
      commitBlocks(store, 80);
      store.offerSnapshot(createCertificate(4), snapshot);
      assertThat(store.loadSnapshot().checkpoint()).isEqualTo(createCertificate(4));
      List<Path> paths = listFiles(directory.resolve("snapshots"));
      assertThat(paths).hasSize(2);
      flipBit(paths.getLast(), Files.size(paths.getLast()) / 2);
      assertThat(store.loadSnapshot().checkpoint()).isEqualTo(createCertificate(3));
    }
  }

  @Test
  void readsArchivedSegments() throws IOException {
    Path archive = directory.resolve("archive");
    var options = SMALL_SEGMENTS.withArchive(new ArchiveLocation.Directory(archive));
    try (var store = FileChainStore.open(directory, CHAIN_ID, options)) {
      commitBlocks(store, 30);
      store.sync();
      assertThat(store.archiveSegments(2))
          .isPositive()
          .isEqualTo(Disk.listFiles(archive, "(?!MOUNTED$).*").size());
    }
    assertThat(listFiles(directory.resolve("log"))).hasSize(2);
    try (var store =
        FileChainStore.openReadOnly(directory, new ArchiveLocation.Directory(archive))) {
      assertChain(store, 29);
    }
    assertThatThrownBy(this::openStore).hasMessageContaining("archive=null");
    deleteDirectory(directory.resolve("index"));
    try (var store = FileChainStore.open(directory, CHAIN_ID, options)) {
      assertChain(store, 29);
    }
  }

  @Test
  void createsAndReleasesReserve() throws IOException {
    try (var store =
        FileChainStore.open(directory, CHAIN_ID, SMALL_SEGMENTS.withReserveBytes(1_500_000))) {
      assertThat(directory.resolve("reserve")).hasSize(1_500_000);
      assertThat(store.getDiskFreeBytes()).isPositive();
    }
    openStore().close();
    assertThat(directory.resolve("reserve")).doesNotExist();
  }

  @Test
  void replacesAContentOnlyBlockByTheWholeOneButNeverTheReverse() throws IOException {
    FullBlock whole = TestData.createBlock(0);
    BlockId id = TestData.computeId(whole);
    try (FileChainStore store = openStore()) {
      store.putBlock(id, whole.retainResults());
      store.commitBlock(id, whole.retainResults());
    }
    try (FileChainStore store = openStore()) {
      assertThat(store.hasBlock(id)).isTrue();
      assertThat(store.hasWholeBlock(id)).isFalse();
      assertThat(store.getBlock(id).isContentOnly()).isTrue();
      assertThat(store.findEntryHeight(TestData.GATEWAY_ID, 0)).isZero();
      store.sealSegment();
      store.putBlock(id, whole);
      store.putBlock(id, whole.retainResults());
      assertThat(store.getBlock(id).encode()).isEqualTo(whole.encode());
    }
    try (FileChainStore store = openStore()) {
      assertThat(store.hasWholeBlock(id)).isTrue();
      assertThat(store.getBlock(id).encode()).isEqualTo(whole.encode());
    }
  }

  private FileChainStore openStore() throws IOException {
    return FileChainStore.open(directory, CHAIN_ID, SMALL_SEGMENTS);
  }
}
