package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.storage.TestData.CHAIN_ID;
import static org.zinnia.storage.TestData.assertChain;
import static org.zinnia.storage.TestData.commitBlocks;
import static org.zinnia.storage.TestData.createBlock;
import static org.zinnia.storage.TestData.createCertificate;
import static org.zinnia.storage.TestData.createSnapshot;
import static org.zinnia.storage.TestData.deleteDirectory;
import static org.zinnia.storage.TestData.flipBit;
import static org.zinnia.storage.TestData.getSegmentPath;
import static org.zinnia.storage.TestData.getTipHeight;
import static org.zinnia.storage.TestData.listFiles;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

/** Once a scrub finds nothing, a backup is valid, and the index can be rebuilt without a loss. */
@Timeout(300)
class FileScrubberTest {
  private static final int BLOCK_COUNT = 18;

  enum Damage {
    DELETED_SEGMENT,
    DELETED_FIRST_SEGMENT,
    UNOPENABLE_SEGMENT,
    UNREPLACEABLE_SEGMENT,
    RECORD_HEADER,
    CACHED_BLOCK,
    OPEN_SEGMENT,
    TABLE,
    DELETED_TABLE,
    SNAPSHOT,
    FORMAT_NAME,
    FORMAT_CHAIN_ID,
    DELETED_FORMAT
  }

  @TempDir Path directory;
  private Path data;

  @BeforeEach
  void selectDirectory() {
    data = directory.resolve("data");
  }

  @ParameterizedTest
  @EnumSource
  void repairsDamageUnderARunningStore(Damage damage) throws Exception {
    writeSegments(5, 3);
    try (var store = FileChainStore.open(data, CHAIN_ID)) {
      while (getTipHeight(store) < BLOCK_COUNT - 1) {
        commitBlocks(store, 1);
        store.sync();
      }
      // The store rewrites its last page.
      store.putDocument("padding", new byte[Disk.PAGE_BYTES]);
      store.sync();
      assertChain(store, BLOCK_COUNT - 1);
      Path segment = getSegmentPath(data, 1);
      switch (damage) {
        case DELETED_SEGMENT -> Files.delete(segment);
        case DELETED_FIRST_SEGMENT -> Files.delete(getSegmentPath(data, 0));
        case UNOPENABLE_SEGMENT, UNREPLACEABLE_SEGMENT -> {
          if (damage == Damage.UNREPLACEABLE_SEGMENT) {
            Files.createDirectories(Path.of(segment + ".tmp", "entry"));
          }
          Files.delete(segment);
          Files.createSymbolicLink(segment, segment);
        }
        case RECORD_HEADER -> flipBit(segment, 52);
        case CACHED_BLOCK -> flipBit(segment, 200);
        case OPEN_SEGMENT -> flipBit(getSegmentPath(data, 5), 200);
        case TABLE -> flipBit(listFiles(data.resolve("index")).getFirst(), 100);
        case DELETED_TABLE -> Files.delete(listFiles(data.resolve("index")).getFirst());
        case SNAPSHOT -> flipBit(listFiles(data.resolve("snapshots")).getFirst(), 100);
        case FORMAT_NAME -> flipBit(data.resolve("FORMAT"), 3);
        case FORMAT_CHAIN_ID ->
            Files.writeString(data.resolve("FORMAT"), "zinnia-data 3 " + "ab".repeat(32) + "\n");
        case DELETED_FORMAT -> Files.delete(data.resolve("FORMAT"));
      }

      scrubUntilIntact(store);

      assertThat(store.getMetrics().getCorruptionCount()).isPositive();
      assertBackupSurvivesRebuild(null, BLOCK_COUNT);
    }
    Files.deleteIfExists(Path.of(getSegmentPath(data, 1) + ".tmp", "entry"));
    FileChainStore.open(data, CHAIN_ID).close();
  }

  @Test
  void rebuildsASequenceFileOfARepairedSegmentWhileItRuns() throws Exception {
    writeSegments(65, 1);
    try (var store = FileChainStore.open(data, CHAIN_ID)) {
      Files.delete(getSegmentPath(data, 1));
      store.createScrubber().reportMissingSegments();
      assertThat(store.getMetrics().getCorruptionCount()).isOne();
      scrubUntilIntact(store);

      flipBit(data.resolve("log/0000000000-0000000063.index"), 10);
      scrubUntilIntact(store);
      flipBit(data.resolve("index/0000000000-0000000063-0.sequences"), 10);
      scrubUntilIntact(store);

      assertChain(store, 64);
    }
    assertBackupSurvivesRebuild(null, 65);
  }

  @Test
  void evictsAPrefetchedBlockOfALostSegment() throws Exception {
    writeSegments(6, 3);
    Path segment = getSegmentPath(data, 1);
    var readStarted = new CountDownLatch(1);
    FaultInjector injector =
        new FaultInjector() {
          @Override
          public void checkOperation(FileOperation operation, Path path) {}

          @Override
          public void checkRead(Path path, long offset, int length) {
            if (path.equals(segment)) {
              readStarted.countDown();
            }
          }
        };
    var options = StoreOptions.DEFAULTS.withFaultInjector(injector);
    try (var store = FileChainStore.open(data, CHAIN_ID, options)) {
      store.prefetchBlock(store.getCommittedId(5));
      readStarted.await();
      Files.delete(segment);

      assertThatThrownBy(store.createScrubber().listChecks().get("log/0000000001.log")::run)
          .hasMessageContaining("is lost");

      assertThat(store.readCommittedBlock(5)).isInstanceOf(StoreRead.Unavailable.class);
    }
  }

  @Test
  void backsUpALogWhoseLostObjectIsRepaired() throws Exception {
    writeSegments(6, 3);
    var objects = new MemoryObjectStore();
    var bucket = new ArchiveLocation.Bucket(objects);
    var options = StoreOptions.DEFAULTS.withArchive(bucket);
    try (var store = FileChainStore.open(data, CHAIN_ID, options)) {
      store.archiveSegments(1);
    }
    objects.versionsByName.keySet().removeIf(name -> name.startsWith("0000000001.log"));
    assertThatThrownBy(() -> Backup.create(data, bucket, directory.resolve("unrepaired")))
        .hasMessageContaining("0000000001.log");

    try (var store = FileChainStore.open(data, CHAIN_ID, options)) {
      scrubUntilIntact(store);
    }

    assertBackupSurvivesRebuild(bucket, BLOCK_COUNT);
    deleteDirectory(data.resolve("index"));
    try (var store = FileChainStore.open(data, CHAIN_ID, options)) {
      assertChain(store, BLOCK_COUNT - 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void repairsADeletedOpenSegmentAndRefusesBackupsUntilThen(int openSegment) throws Exception {
    writeSegments(openSegment, 3);
    try (var store = FileChainStore.open(data, CHAIN_ID)) {
      commitBlocks(store, 3);
      store.putDocument("document1", new byte[] {1});
      store.sync();
      Files.delete(getSegmentPath(data, openSegment));

      assertThatThrownBy(() -> Backup.create(data, null, directory.resolve("unrepaired")))
          .hasMessageContaining(openSegment == 0 ? "cannot be read" : "newest segment is missing");
      scrubUntilIntact(store);

      assertThat(store.getMetrics().getCorruptionCount()).isPositive();
      assertBackupSurvivesRebuild(null, 3 * openSegment + 3);
    }
    FileChainStore.open(data, CHAIN_ID).close();
  }

  @Test
  void repairsAnOpenSegmentThatAnOlderCopyHasReplaced() throws Exception {
    writeSegments(1, 3);
    try (var store = FileChainStore.open(data, CHAIN_ID)) {
      store.putDocument("document1", new byte[] {1});
      store.sync();
      Path copy = Files.copy(getSegmentPath(data, 1), directory.resolve("copy"));
      Files.move(copy, getSegmentPath(data, 1), StandardCopyOption.REPLACE_EXISTING);
      commitBlocks(store, 3);
      store.sync();

      scrubUntilIntact(store);

      assertThat(store.getMetrics().getCorruptionCount()).isPositive();
      assertBackupSurvivesRebuild(null, 6);
    }
    FileChainStore.open(data, CHAIN_ID).close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void repairsTheOldestSegmentWithAMountedArchive(int movedCount) throws Exception {
    writeSegments(6, 3);
    Path archive = directory.resolve("archive");
    var options = StoreOptions.DEFAULTS.withArchive(new ArchiveLocation.Directory(archive));
    try (var store = FileChainStore.open(data, CHAIN_ID, options)) {
      assertThat(store.archiveSegments(7 - movedCount)).isEqualTo(movedCount);
      Files.delete(movedCount == 0 ? getSegmentPath(data, 0) : archive.resolve("0000000000.log"));

      assertThat(store.isArchiveMissing()).isFalse();
      scrubUntilIntact(store);
    }

    FileChainStore.open(data, CHAIN_ID, options).close();
    assertBackupSurvivesRebuild(options.archive(), BLOCK_COUNT);
  }

  private void writeSegments(int segmentCount, int blocksPerSegment) throws IOException {
    try (var store = FileChainStore.open(data, CHAIN_ID)) {
      for (int segment = 0; segment < segmentCount; segment++) {
        commitBlocks(store, blocksPerSegment + 1);
        store.rollBack(getTipHeight(store) - 1);
        store.putDocument("document" + segment, new byte[] {1});
        store.sealSegment();
      }
      store.saveSnapshot(createCertificate(1), createSnapshot(10));
    }
  }

  /** Does what the replica and its peers do during repeated scrubs. */
  private static void scrubUntilIntact(FileChainStore store) throws Exception {
    for (boolean isIntact = false; !isIntact; Thread.sleep(10)) {
      isIntact = true;
      for (var check : store.createScrubber().listChecks().values()) {
        try {
          check.run();
        } catch (IOException | UncheckedIOException _) {
          isIntact = false;
        }
      }
      for (long height = 0; height <= getTipHeight(store); height++) {
        isIntact &= store.readCommittedBlock(height) instanceof StoreRead.Present;
      }
      store.listDamagedBlocks(100).forEach(id -> store.putBlock(id, createBlock(id.height())));
      store.putDocument("certificate", new byte[1]);
      store.sync();
    }
  }

  private void assertBackupSurvivesRebuild(ArchiveLocation archive, int blockCount)
      throws IOException {
    Path backup = directory.resolve("backup");
    Path restored = directory.resolve("restored");
    Backup.create(data, archive, backup);
    Backup.verify(backup);
    Backup.cloneDirectory(backup, restored);
    deleteDirectory(restored.resolve("index"));
    try (var store = FileChainStore.open(restored, CHAIN_ID)) {
      assertChain(store, blockCount - 1);
      assertThat(store.getDocument("document1")).containsExactly(1);
      assertThat(store.hasIndexedEveryBlock()).isTrue();
    }
  }
}
