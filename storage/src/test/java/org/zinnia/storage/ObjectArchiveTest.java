package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;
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

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.archive.ArchiveWaits;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

/** The log has 70 segments with one block each, so the index of the first 64 is a sequence file. */
@Timeout(120)
class ObjectArchiveTest {
  private static final int BLOCK_COUNT = 70;
  private static final String SEQUENCE_FILE = "index/0000000000-0000000063-0.sequences";
  private static final BlockId FIRST_ID = computeId(createBlock(0));

  @TempDir static Path template;
  @TempDir Path directory;
  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final ArchiveLocation bucket = new ArchiveLocation.Bucket(objects);
  private Path data;

  @BeforeAll
  static void writeLog() throws IOException {
    try (var store = FileChainStore.open(template, CHAIN_ID)) {
      for (int segment = 0; segment < BLOCK_COUNT; segment++) {
        commitBlocks(store, 1);
        store.sealSegment();
      }
      store.saveSnapshot(createCertificate(BLOCK_COUNT - 1), createSnapshot(10));
    }
  }

  @BeforeEach
  void copyLog() throws IOException {
    data = directory.resolve("data");
    Backup.cloneDirectory(template, data);
  }

  @AfterEach
  void allowWaits() {
    ArchiveWaits.allowWaits();
  }

  @Test
  void readsAnOldEntryWithOneRequestForItsHeightAndOneForItsBlock() throws IOException {
    archiveLog(bucket);

    assertThat(Disk.listFiles(data.resolve("log"), ".*log")).hasSize(2);
    assertThat(data.resolve(SEQUENCE_FILE)).doesNotExist();
    objects.requestCount.set(0);
    try (var store = openStore(bucket)) {
      assertThat(store.readEntryHeight(GATEWAY_ID, BLOCK_COUNT))
          .isEqualTo(new StoreRead.Absent<>());
      assertThat(store.getHeader(FIRST_ID)).isNotNull();
      assertThat(objects.requestCount).as("a start, a new number and a header").hasValue(0);
      assertThat(store.getCommittedBlock(store.findEntryHeight(GATEWAY_ID, 5))).isNotNull();
      assertThat(objects.requestCount).hasValue(2);
      assertChain(store, BLOCK_COUNT - 1);
    }
    assertThatThrownBy(() -> openStore(null)).hasMessageContaining("archive=null");
  }

  @Test
  void movesTheIndexToAnArchiveDirectoryToo() throws IOException {
    var archive = new ArchiveLocation.Directory(directory.resolve("archive"));
    archiveLog(archive);

    assertThat(data.resolve(SEQUENCE_FILE)).doesNotExist();
    try (var store = openStore(archive)) {
      Path volume = Files.move(archive.path(), directory.resolve("volume"));
      assertArchiveMissing(store.readEntryHeight(GATEWAY_ID, 5));
      Files.move(volume, archive.path());
      assertChain(store, BLOCK_COUNT - 1);
      assertThat(store.getMetrics().getCorruptionCount()).isZero();
    }
  }

  @Test
  void keepsTheSegmentsThatAStartReads() throws IOException {
    deleteDirectory(data.resolve("snapshots"));
    try (var store = openStore(bucket)) {
      assertThat(store.archiveSegments(1)).isZero();
    }
  }

  /** The forged record has valid checksums. */
  @Test
  void refusesForgedObjectsUntilTheStoreAnswersCorrectly() throws IOException {
    Path other = directory.resolve("other");
    try (var store = FileChainStore.open(other, CHAIN_ID)) {
      var block = createBlock(0, 1, List.of(new TestData.EntryId(GATEWAY_ID, 99)), new byte[1]);
      assertThat(computeId(block)).isEqualTo(FIRST_ID);
      store.commitBlock(FIRST_ID, block);
      store.sealSegment();
    }
    byte[] forged = Files.readAllBytes(getSegmentPath(other, 0));
    archiveLog(bucket);
    objects.falsifier =
        bytes -> System.arraycopy(forged, 0, bytes, 0, Math.min(forged.length, bytes.length));

    try (var store = openStore(bucket)) {
      assertArchiveMissing(store.readBlock(FIRST_ID));
      assertArchiveMissing(store.readEntryHeight(GATEWAY_ID, 5));
      assertThat(store.listDamagedBlocks(10)).as("peers are asked").containsExactly(FIRST_ID);
      assertThat(store.getMetrics().archiveFailureCount.sum()).isPositive();

      objects.falsifier = _ -> {};
      assertChain(store, BLOCK_COUNT - 1);
      assertThat(store.listDamagedBlocks(10)).isEmpty();
    }
  }

  @Test
  void readsTheRetainedVersionOfAnOverwrittenObject() throws IOException {
    archiveLog(bucket);
    objects.versionsByName.values().forEach(versions -> versions.add(new byte[1 << 16]));

    try (var store = openStore(bucket)) {
      assertChain(store, BLOCK_COUNT - 1);
    }
  }

  @Test
  void keepsASegmentUntilItsCopyHasBeenReadBack() throws IOException {
    objects.falsifier = bytes -> bytes[bytes.length - 1] ^= 1;
    try (var store = openStore(bucket)) {
      assertThatThrownBy(store::checkObjectStore).hasMessageContaining("wrong content");
      assertThatThrownBy(() -> store.archiveSegments(1)).hasMessageContaining("wrong content");
      assertThat(store.getMetrics().archiveFailureCount.sum()).isEqualTo(2);
      assertThat(getSegmentPath(data, 0)).exists();

      objects.falsifier = _ -> {};
      assertThat(store.archiveSegments(1)).isPositive();
    }
    assertThat(objects.versionsByName.values())
        .as("no object is written twice")
        .allMatch(versions -> versions.size() == 1);
  }

  @Test
  void keepsASegmentThatTheDiskFailedToReadOnce() throws IOException {
    FaultInjector injector =
        new FaultInjector() {
          @Override
          public void checkOperation(FileOperation operation, Path path) {}

          @Override
          public void checkRead(Path path, long offset, int length) throws IOException {
            if (path.equals(getSegmentPath(data, 0)) && objects.requestCount.get() == 0) {
              throw new IOException("injected read error");
            }
          }
        };
    var options = StoreOptions.DEFAULTS.withArchive(bucket).withFaultInjector(injector);
    try (var store = FileChainStore.open(data, CHAIN_ID, options)) {
      assertThatThrownBy(() -> store.archiveSegments(1)).hasMessageContaining("two reads");

      assertThat(store.archiveSegments(1)).isPositive();
      assertChain(store, BLOCK_COUNT - 1);
    }
  }

  @Test
  void uploadsNoSecondVersionAfterAReadWithoutAnAnswer() throws IOException {
    try (var store = openStore(bucket)) {
      store.checkObjectStore();
      failRequest(1);

      assertThatThrownBy(store::checkObjectStore).hasMessage("timeout");
    }
    assertThat(objects.versionsByName.values()).singleElement().asInstanceOf(LIST).hasSize(1);
  }

  @Test
  void movesNothingToAStoreThatLacksTheEarlierSegments() throws IOException {
    try (var store = openStore(bucket)) {
      store.archiveSegments(10);
    }
    var otherObjects = new MemoryObjectStore();
    try (var store = openStore(new ArchiveLocation.Bucket(otherObjects))) {
      assertThatThrownBy(store::checkObjectStore).hasMessageContaining("does not supply");
      assertThatThrownBy(() -> store.archiveSegments(1)).hasMessageContaining("does not supply");
      assertThat(otherObjects.versionsByName).isEmpty();
    }

    objects.versionsByName.keySet().removeIf(name -> name.startsWith("0000000000.log"));
    try (var store = openStore(bucket)) {
      assertThat(store.archiveSegments(1)).as("moves after the loss of one object").isPositive();
    }
  }

  @Test
  void neitherReadsOnTheCoreThreadNorClosesWaitForASilentStore() throws Exception {
    try (var store = openStore(bucket)) {
      store.archiveSegments(5);
    }
    var answer = new CompletableFuture<Boolean>();
    objects.beforeRequest = answer::join;
    objects.requestCount.set(0);
    var store = openStore(bucket);
    var moving = new FutureTask<>(() -> store.archiveSegments(1));
    Thread.ofPlatform().start(moving);
    try (store) {
      ArchiveWaits.forbidWaits();
      store.prefetchBlock(FIRST_ID);
      assertArchiveMissing(store.readBlock(FIRST_ID));
      commitBlocks(store, 1);
      store.sync();
      while (objects.requestCount.get() < 2) {
        Thread.sleep(10);
      }
    } finally {
      answer.complete(true);
    }

    assertThat(moving.get()).isZero();
  }

  @Test
  void givesTheCoreThreadAnArchivedBlockAndHeightOnALaterCall() throws Exception {
    archiveLog(bucket);
    try (var store = openStore(bucket)) {
      ArchiveWaits.forbidWaits();
      assertArchiveMissing(store.readEntryHeight(GATEWAY_ID, 5));
      assertThat(store.findEntryHeight(GATEWAY_ID, 5)).isEqualTo(BlockSource.PENDING_HEIGHT);
      assertThat(store.getBlock(FIRST_ID)).isNull();
      while (store.getBlock(FIRST_ID) == null || store.findEntryHeight(GATEWAY_ID, 5) != 5) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void auditsAndBacksUpDespiteATimeoutAndRestoresToAnotherStore() throws IOException {
    archiveLog(bucket);
    failRequest(10);
    try (var store = FileChainStore.openReadOnly(data, bucket)) {
      assertChain(store, BLOCK_COUNT - 1);
      assertThat(objects.requestCount).hasValueGreaterThan(10);
    }
    Path backup = directory.resolve("backup");
    failRequest(10);
    Backup.create(data, bucket, backup);
    Backup.verify(backup);
    deleteDirectory(data);
    var newBucket = new ArchiveLocation.Bucket(new MemoryObjectStore());

    Backup.restore(backup, data, newBucket, 1);

    assertThat(getSegmentPath(data, 0)).doesNotExist();
    try (var store = openStore(newBucket)) {
      assertChain(store, BLOCK_COUNT - 1);
    }
    Files.delete(data.resolve(SEQUENCE_FILE));
    flipBit(backup.resolve(SEQUENCE_FILE), 10);
    assertThatThrownBy(() -> Backup.verify(backup)).hasMessageContaining(".sequences is corrupt");
  }

  @Test
  void rebuildsADamagedSequenceFileFromArchivedSegments() throws Exception {
    try (var store = openStore(bucket)) {
      store.archiveSegments(1);
    }
    byte[] damaged = Files.readAllBytes(data.resolve(SEQUENCE_FILE));
    damaged[10] ^= 1;
    DurableFiles.replaceFile(data.resolve(SEQUENCE_FILE), damaged);

    try (var store = openStore(bucket)) {
      while (store.readEntryHeight(GATEWAY_ID, 5) instanceof StoreRead.Unavailable) {
        assertThat(store.getFailure()).isNull();
        Thread.sleep(10);
      }
      assertThat(store.getMetrics().getCorruptionCount()).isOne();
      assertChain(store, BLOCK_COUNT - 1);
    }
  }

  /** The first request is for segment 1, and the second for its block in segment 0. */
  @Test
  void repeatsARebuildThatTheStoreInterrupts() throws Exception {
    data = directory.resolve("straddling");
    try (var store = openStore(bucket)) {
      for (int height = 0; height < 3; height++) {
        FullBlock block = createBlock(height);
        store.putBlock(computeId(block), block);
        if (height == 0) {
          store.sealSegment();
        }
        store.commitBlock(computeId(block), block);
      }
      store.sealSegment();
      commitBlocks(store, 1);
      store.sealSegment();
    }
    var archive = new Archive(new Disk(FaultInjector.NONE), bucket);
    archive.prepareMove(getSegmentPath(data, 0)).run();
    archive.prepareMove(getSegmentPath(data, 1)).run();

    failRequest(2);
    flipBit(data.resolve("index/0000000001-0000000001.index"), 10);
    try (var store = openStore(bucket)) {
      while (store.readEntryHeight(GATEWAY_ID, 0) instanceof StoreRead.Unavailable) {
        assertThat(store.getFailure()).isNull();
        Thread.sleep(10);
      }
      assertThat(objects.requestCount).hasValueGreaterThan(2);
      assertChain(store, 3);
    }
  }

  /** {@code number} counts the requests from now on. */
  private void failRequest(int number) {
    objects.requestCount.set(0);
    objects.beforeRequest =
        () -> {
          if (objects.requestCount.get() == number) {
            throw new IOException("timeout");
          }
        };
  }

  /** With segments of one byte, no sequence file is retained. */
  private void archiveLog(ArchiveLocation archive) throws IOException {
    var options = StoreOptions.DEFAULTS.withArchive(archive).withSegmentBytes(1);
    try (var store = FileChainStore.open(data, CHAIN_ID, options)) {
      store.archiveSegments(1);
    }
  }

  private FileChainStore openStore(ArchiveLocation archive) throws IOException {
    return FileChainStore.open(data, CHAIN_ID, StoreOptions.DEFAULTS.withArchive(archive));
  }

  private static void assertArchiveMissing(StoreRead<?> read) {
    assertThat(read)
        .isInstanceOfSatisfying(
            StoreRead.Unavailable.class,
            result -> assertThat(result.cause()).isEqualTo(StoreRead.Cause.ARCHIVE_MISSING));
  }
}
