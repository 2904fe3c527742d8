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
import static org.zinnia.storage.TestData.flipBit;
import static org.zinnia.storage.TestData.getSegmentPath;
import static org.zinnia.storage.TestData.getTipHeight;
import static org.zinnia.storage.TestData.listFiles;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

/**
 * Data that the store cannot read is never reported as absent, and is listed until it is stored
 * again.
 */
@Timeout(60)
class UnavailableDataTest {
  private static final StoreOptions SMALL_SEGMENTS = StoreOptions.DEFAULTS.withSegmentBytes(2000);
  private static final int BLOCK_COUNT = 30;
  private static final int FIRST_BLOCK_OFFSET = 200;
  private static final BlockId FIRST_ID = computeId(createBlock(0));

  @TempDir Path directory;
  private Path data;
  private Path archive;

  @BeforeEach
  void writeBlocks() throws IOException {
    data = directory.resolve("data");
    archive = directory.resolve("archive");
    try (var store = openStore(SMALL_SEGMENTS)) {
      commitBlocks(store, BLOCK_COUNT);
    }
  }

  @Test
  void reportsAbsenceOnlyForWhatWasNeverStored() throws IOException {
    try (var store = openStore(SMALL_SEGMENTS)) {
      assertThat(store.readCommittedBlock(0).getIfPresent()).isNotNull();
      assertThat(store.readCommittedBlock(BLOCK_COUNT).getIfPresent()).isNull();
      assertThat(store.readBlock(new BlockId(1, Digest.ZERO)).getIfPresent()).isNull();
      assertThat(store.readEntryHeight(GATEWAY_ID, BLOCK_COUNT).getIfPresent()).isNull();
      assertThatThrownBy(() -> store.requireBlock(new BlockId(1, Digest.ZERO)))
          .isInstanceOf(DataUnavailableException.class);
      assertThat(store.listDamagedBlocks(10)).isEmpty();
    }
  }

  @Test
  void listsADisplacedBlockWithAWrongChecksumAndKeepsItsHeader() throws IOException {
    FullBlock displaced = createBlock(3, 99, List.of(), new byte[0]);
    BlockId id = computeId(displaced);
    Path segment;
    try (var store = openStore(SMALL_SEGMENTS)) {
      store.sealSegment();
      store.sync();
      segment = listFiles(data.resolve("log")).getLast();
      store.putBlock(id, displaced);
      store.sealSegment();
    }
    flipBit(segment, FIRST_BLOCK_OFFSET);

    try (var store = openStore(SMALL_SEGMENTS)) {
      assertUnavailable(store.readBlock(id), StoreRead.Cause.DAMAGED);
      assertThat(store.getHeader(id)).isEqualTo(displaced.getHeader());
      assertThat(store.listDamagedBlocks(10)).containsExactly(id);
      store.putBlock(id, displaced);
      assertThat(store.readBlock(id).getIfPresent()).isNotNull();
      assertThat(store.listDamagedBlocks(10)).isEmpty();
    }
  }

  @Test
  void treatsAnUnreadableSectorLikeAWrongChecksum() throws IOException {
    var sector = BadSector.create(getSegmentPath(data, 0), 0, directory.resolve("link"));
    try (var store = openStore(SMALL_SEGMENTS.withFaultInjector(sector))) {
      assertUnavailable(store.readCommittedBlock(0), StoreRead.Cause.DAMAGED);
      assertThat(store.listDamagedBlocks(10)).contains(FIRST_ID);
      commitBlocks(store, 1);
      store.sync();
      assertThat(store.archiveSegments(1))
          .as("the sector does not stop the archiving")
          .isPositive();
    }
  }

  @Test
  void findsEveryBlockOfATruncatedSegmentAfterOneFailedRead() throws Exception {
    Files.write(getSegmentPath(data, 0), new byte[0]);
    List<BlockId> lostIds = new ArrayList<>();
    try (var store = FileChainStore.openReadOnly(data)) {
      for (long height = 0; store.getCommittedBlock(height) == null; height++) {
        lostIds.add(store.getCommittedId(height));
      }
    }
    assertThat(lostIds).hasSizeGreaterThan(2);

    try (var store = openStore(SMALL_SEGMENTS)) {
      assertUnavailable(store.readCommittedBlock(1), StoreRead.Cause.DAMAGED);
      while (!store.listDamagedBlocks(BLOCK_COUNT).containsAll(lostIds)) {
        Thread.sleep(10);
      }
      assertThat(store.listDamagedBlocks(BLOCK_COUNT)).hasSameSizeAs(lostIds);
    }
  }

  @Test
  void refusesToDenyAnEntryWhileARebuiltIndexLacksABlock() throws IOException {
    flipBit(getSegmentPath(data, 0), FIRST_BLOCK_OFFSET);
    deleteDirectory(data.resolve("index"));
    openStore(SMALL_SEGMENTS).close();

    try (var store = openStore(SMALL_SEGMENTS)) {
      assertUnavailable(store.readEntryHeight(GATEWAY_ID, 0), StoreRead.Cause.DAMAGED);
      assertThat(store.listDamagedBlocks(10)).containsExactly(FIRST_ID);
      store.putBlock(FIRST_ID, createBlock(0));
      assertThat(store.readEntryHeight(GATEWAY_ID, 0).getIfPresent()).isZero();
      assertThat(store.readEntryHeight(GATEWAY_ID, BLOCK_COUNT).getIfPresent()).isNull();
    }
  }

  @Test
  void refusesReadsBelowTheLowestHeight() throws IOException {
    FullBlock block = createBlock(1);
    try (var store = FileChainStore.open(directory.resolve("empty"), CHAIN_ID)) {
      store.resetToCheckpoint(
          computeId(block), block, MerkleFrontier.EMPTY.appendLeaf(FIRST_ID.hashHistoryLeaf()));
      assertUnavailable(store.readCommittedBlock(0), StoreRead.Cause.NOT_BACKFILLED);
      assertUnavailable(store.readBlock(FIRST_ID), StoreRead.Cause.NOT_BACKFILLED);
      assertUnavailable(store.readEntryHeight(GATEWAY_ID, 0), StoreRead.Cause.NOT_BACKFILLED);
    }
  }

  @Test
  void movesNothingIntoAnEmptyMountPointAndReadsAgainAfterTheMount() throws IOException {
    try (var store = openStore(SMALL_SEGMENTS)) {
      store.archiveSegments(3);
      Path volume = Files.move(archive, directory.resolve("volume"));
      Files.createDirectory(archive);

      assertUnavailable(store.readCommittedBlock(0), StoreRead.Cause.ARCHIVE_MISSING);
      assertThatThrownBy(() -> store.archiveSegments(1)).hasMessageContaining("mount its volume");
      assertThat(archive).isEmptyDirectory();

      Files.delete(archive);
      Files.move(volume, archive);
      assertChain(store, BLOCK_COUNT - 1);
      assertThat(store.listDamagedBlocks(10)).isEmpty();
      assertThat(store.getMetrics().getCorruptionCount()).isZero();
      assertThat(store.archiveSegments(1)).isEqualTo(2);
    }
  }

  @Test
  void archivesAtTheStartIfTheDiskIsFull() throws IOException {
    int segmentCount = listFiles(data.resolve("log")).size();
    var fullDisk =
        new FaultInjector() {
          @Override
          public void checkOperation(FileOperation operation, Path path) throws IOException {
            if (operation == FileOperation.WRITE
                && path.startsWith(data)
                && limitFreeBytes(0) <= 0) {
              throw new IOException("No space left on device");
            }
          }

          @Override
          public long limitFreeBytes(long freeBytes) throws IOException {
            return (long) (segmentCount - listFiles(data.resolve("log")).size())
                * SMALL_SEGMENTS.segmentBytes();
          }
        };
    var options = SMALL_SEGMENTS.withFaultInjector(fullDisk);
    assertThatThrownBy(() -> FileChainStore.open(data, CHAIN_ID, options))
        .hasMessageContaining("No space left");

    try (var store = openStore(options)) {
      assertThat(Disk.listFiles(archive, "(?!MOUNTED$).*")).hasSize(4);
      assertChain(store, BLOCK_COUNT - 1);
    }
  }

  @Test
  void archivesAgainAfterAnInterruptedRepairOfAnArchivedSegment() throws IOException {
    try (var store = openStore(SMALL_SEGMENTS)) {
      store.archiveSegments(1);
    }
    Path archived = archive.resolve(getSegmentPath(data, 1).getFileName());
    // The header of the segment's first block record, which a scan cannot skip.
    flipBit(archived, 52);
    byte[] damaged = Files.readAllBytes(archived);
    deleteDirectory(data.resolve("index"));
    try (var store = openStore(SMALL_SEGMENTS)) {
      assertThat(store.getRecoveryReport().corruption()).isNotNull();
    }
    // The state after a crash before the last step of the repair.
    Files.write(archived, damaged);

    try (var store = openStore(SMALL_SEGMENTS)) {
      commitBlocks(store, BLOCK_COUNT);
      store.sync();
      assertThat(store.archiveSegments(1)).isPositive();
      assertChain(store, getTipHeight(store));
    }
  }

  @Test
  void startsWithoutASnapshotThatHasAnUnreadableSector() throws IOException {
    try (var store = openStore(SMALL_SEGMENTS)) {
      store.saveSnapshot(createCertificate(1), createSnapshot(10));
    }
    var sector =
        BadSector.create(
            listFiles(data.resolve("snapshots")).getFirst(), 0, directory.resolve("link"));
    try (var store = openStore(SMALL_SEGMENTS.withFaultInjector(sector))) {
      assertThat(store.loadSnapshot()).isNull();
      assertThat(store.getMetrics().getCorruptionCount()).isOne();
    }
  }

  @Test
  void rebuildsATableThatHasAnUnreadableSectorAtTheStart() throws IOException {
    Path table = listFiles(data.resolve("index")).getFirst();
    var sector = BadSector.create(table, Files.size(table) - 1, directory.resolve("link"));
    try (var store = openStore(SMALL_SEGMENTS.withFaultInjector(sector))) {
      assertThat(store.getMetrics().getCorruptionCount()).isPositive();
      assertChain(store, BLOCK_COUNT - 1);
    }
  }

  @Test
  void rebuildsATableWhileItAcceptsWrites() throws Exception {
    Path table = listFiles(data.resolve("index")).getFirst();
    byte[] expected = Files.readAllBytes(table);
    var sector = BadSector.create(table, 0, directory.resolve("link"));
    var rebuildStart = new CompletableFuture<Boolean>();
    var injector =
        new FaultInjector() {
          @Override
          public void checkOperation(FileOperation operation, Path path) {
            if (path.startsWith(data.resolve("rebuild"))) {
              rebuildStart.join();
            }
          }

          @Override
          public void checkRead(Path path, long offset, int length) throws IOException {
            sector.checkRead(path, offset, length);
          }
        };
    try (var store = openStore(SMALL_SEGMENTS.withFaultInjector(injector))) {
      try {
        assertUnavailable(store.readBlock(FIRST_ID), StoreRead.Cause.DAMAGED);
        store.putDocument("name", new byte[1]);
        store.sync();
      } finally {
        rebuildStart.complete(true);
      }
      while (!(store.readBlock(FIRST_ID) instanceof StoreRead.Present)) {
        assertThat(store.getFailure()).isNull();
        Thread.sleep(10);
      }
      commitBlocks(store, 1);
      assertChain(store, BLOCK_COUNT);
      assertThat(table).hasBinaryContent(expected);
    }
    assertThat(data.resolve("rebuild")).doesNotExist();
  }

  private static void assertUnavailable(StoreRead<?> read, StoreRead.Cause expected) {
    assertThat(read)
        .isInstanceOfSatisfying(
            StoreRead.Unavailable.class,
            unavailable -> assertThat(unavailable.cause()).isEqualTo(expected));
    assertThatThrownBy(read::getIfPresent).isInstanceOf(DataUnavailableException.class);
  }

  private FileChainStore openStore(StoreOptions options) throws IOException {
    return FileChainStore.open(
        data, CHAIN_ID, options.withArchive(new ArchiveLocation.Directory(archive)));
  }
}
