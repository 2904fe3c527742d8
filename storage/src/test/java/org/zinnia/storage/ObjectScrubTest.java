package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.storage.TestData.CHAIN_ID;
import static org.zinnia.storage.TestData.assertChain;
import static org.zinnia.storage.TestData.commitBlocks;
import static org.zinnia.storage.TestData.computeId;
import static org.zinnia.storage.TestData.createBlock;
import static org.zinnia.storage.TestData.createCertificate;
import static org.zinnia.storage.TestData.createSnapshot;
import static org.zinnia.storage.TestData.deleteDirectory;
import static org.zinnia.storage.TestData.getTipHeight;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.archive.ObjectStore;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;
import org.zinnia.storage.index.IndexTable;
import org.zinnia.storage.index.SequenceFiles;
import org.zinnia.storage.index.TableFiles;
import org.zinnia.storage.log.SegmentFiles;
import org.zinnia.testing.ExpectedFailure;

/** Scrubs and backups of a log with a damaged object. */
@Timeout(300)
class ObjectScrubTest {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int TIP_HEIGHT = 15;
  private static final String SEGMENT_NAME = "0000000001.log";
  private static final String SEQUENCE_FILE_NAME = "0000000000-0000000063-0.sequences";
  private static final FullBlock DISPLACED_BLOCK = createBlock(5, 2, List.of(), new byte[0]);

  enum Damage {
    FIRST_CHUNK,
    MIDDLE_CHUNK,
    LAST_CHUNK,
    TRUNCATION
  }

  @TempDir Path directory;
  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final ArchiveLocation bucket = new ArchiveLocation.Bucket(objects);
  private final StoreOptions options = StoreOptions.DEFAULTS.withArchive(bucket);
  private Path data;

  @BeforeEach
  void selectDirectory() {
    data = directory.resolve("data");
  }

  @ParameterizedTest
  @EnumSource
  void backsUpAPartlyDamagedObjectAfterAScrub(Damage damage) throws IOException {
    archiveSegments(CHUNK_BYTES);
    damageObject(damage);
    assertThatThrownBy(() -> Backup.create(data, bucket, directory.resolve("unrepaired")))
        .hasMessageContaining(SEGMENT_NAME);

    try (var store = openStore()) {
      runScrub(store);
      assertThat(runScrub(store)).isEmpty();
    }

    try (var store = restoreWithoutIndex()) {
      assertChain(store, TIP_HEIGHT);
      assertThat(store.getBlock(computeId(DISPLACED_BLOCK))).isNotNull();
    }
  }

  @ParameterizedTest
  @EnumSource
  void rebuildsTheIndexOfAPartlyDamagedObjectAfterAScrub(Damage damage) throws IOException {
    archiveSegments(CHUNK_BYTES);
    damageObject(damage);
    try (var store = openStore()) {
      runScrub(store);
    }

    deleteDirectory(data.resolve("index"));

    try (var store = openStore()) {
      assertChain(store, TIP_HEIGHT);
    }
  }

  @Test
  @ExpectedFailure("and its index table are lost")
  void startsAfterTheLossOfAnObjectAndOfItsIndexTable() throws IOException {
    archiveSegments(1);
    getVersions(SEGMENT_NAME).clear();
    deleteDirectory(data.resolve("index"));

    try (var store = openStore()) {
      assertThat(store.getCommittedTip()).isNotNull();
    }
  }

  @Test
  void namesTheRemedyForALostObjectWhoseIndexTableIsCorrupt() throws IOException {
    archiveSegments(1);
    getVersions(SEGMENT_NAME).clear();
    try (var store = openStore()) {
      var check = store.createScrubber().listChecks().get("log/" + SEGMENT_NAME);
      for (Path table : TableFiles.listTables(data.resolve("index"))) {
        TestData.flipBit(table, 0);
      }

      assertThatThrownBy(check::run).hasMessageContainingAll(SEGMENT_NAME, "zinnia node rejoin");
    }

    deleteDirectory(data.resolve("index"));
    assertThatThrownBy(this::openStore).hasMessageContainingAll(SEGMENT_NAME, "zinnia node rejoin");
  }

  @Test
  void completesOnlyValidBackupsIfTheStoreStartsToAnswerWrongly() throws IOException {
    archiveSegments(CHUNK_BYTES);
    damageObject(Damage.MIDDLE_CHUNK);
    try (var store = openStore()) {
      runScrub(store);
    }
    objects.requestCount.set(0);
    Backup.create(data, bucket, directory.resolve("backup"));
    Backup.verify(directory.resolve("backup"));

    for (int count = objects.requestCount.get() - 1; count >= 0; count--) {
      int correctAnswerCount = count;
      Path backup = directory.resolve("backup" + count);
      objects.requestCount.set(0);
      objects.falsifier =
          bytes -> {
            if (objects.requestCount.get() > correctAnswerCount) {
              bytes[0] ^= 1;
            }
          };
      try {
        Backup.create(data, bucket, backup);
      } catch (IOException _) {
        assertThat(Backup.isBackup(backup)).isFalse();
        continue;
      }
      Backup.verify(backup);
    }
  }

  @Test
  void repairsALostObjectWhoseChunksAreCached() throws IOException {
    archiveSegments(1);
    try (var store = openStore()) {
      assertThat(runScrub(store)).isEmpty();
      getVersions(SEGMENT_NAME).clear();

      assertThat(runScrub(store)).containsExactly("log/" + SEGMENT_NAME);
      assertThat(runScrub(store)).isEmpty();
    }

    try (var store = restoreWithoutIndex()) {
      assertChain(store, TIP_HEIGHT);
    }
  }

  @Test
  void rebuildsASequenceFileWhoseObjectIsDamaged() throws Exception {
    archiveSequenceFile();
    getVersions(SEQUENCE_FILE_NAME).getFirst()[10] ^= 1;

    try (var store = openStore()) {
      while (!runScrub(store).isEmpty()) {
        assertThat(store.getMetrics().getCorruptionCount()).isPositive();
        Thread.sleep(10);
      }
    }

    try (var store = restoreWithoutIndex()) {
      assertChain(store, 69);
    }
  }

  /** A rebuild gives a table such a file before the lookups switch to it. */
  @Test
  void reportsALostSequenceFileAlsoForATableWithoutPointers() throws Exception {
    archiveSequenceFile();
    getVersions(SEQUENCE_FILE_NAME).clear();
    Disk disk = new Disk(FaultInjector.NONE);
    Path index = data.resolve("index");
    var files =
        new SequenceFiles(index, new SegmentFiles(new Archive(disk, bucket), data.resolve("log")));

    try (var table = new IndexTable(disk, TableFiles.listTables(index).getLast())) {
      assertThat(table.getSegmentRange().first()).isPositive();
      assertThatThrownBy(() -> files.verifyFile(table, index.resolve(SEQUENCE_FILE_NAME)))
          .hasMessageContaining("is missing");
    }
  }

  @Test
  void startsAfterAScrubStopsBetweenTwoDamagedObjects() throws Exception {
    archiveSequenceFile();
    getVersions(SEQUENCE_FILE_NAME).clear();
    damageObject(Damage.FIRST_CHUNK);
    try (var store = openStore()) {
      var check = store.createScrubber().listChecks().get("index/" + SEQUENCE_FILE_NAME);
      assertThatThrownBy(check::run).isInstanceOf(IOException.class);
    }

    try (var store = openStore()) {
      scrubUntilRepaired(store);
      assertChain(store, 69);
    }
  }

  @Test
  void rebuildsASequenceFileAfterTheLossOfEveryObject() throws Exception {
    archiveSequenceFile();
    objects.versionsByName.clear();

    try (var store = openStore()) {
      scrubUntilRepaired(store);
    }

    try (var store = restoreWithoutIndex()) {
      assertChain(store, 69);
    }
  }

  @Test
  void archivesSegmentsAfterTheRepairOfEveryObject() throws Exception {
    archiveSegments(1);
    objects.versionsByName.clear();

    try (var store = openStore()) {
      scrubUntilRepaired(store);

      assertThatCode(() -> assertThat(store.archiveSegments(1)).isPositive())
          .doesNotThrowAnyException();
    }
  }

  @Test
  void archivesSegmentsOnlyAfterTheRepairOfTheOldestAndNewestObjects() throws Exception {
    archiveSegments(1);
    for (int checkpointIndex = 2; checkpointIndex <= 3; checkpointIndex++) {
      try (var store = openStore()) {
        commitBlocks(store, 1);
        store.sealSegment();
        store.saveSnapshot(createCertificate(checkpointIndex), createSnapshot(10));
      }
    }
    try (var store = openStore()) {
      assertThat(store.archiveSegments(4)).isEqualTo(1);
    }
    getVersions("0000000000.log").clear();
    getVersions("0000000002.log").clear();

    try (var store = openStore()) {
      // The check saves a summary, and fetches no block.
      var check = store.createScrubber().listChecks().get("log/0000000002.log");
      assertThatThrownBy(check::run).hasMessageContaining("not fetched yet");
      assertThatThrownBy(() -> store.archiveSegments(1)).hasMessageContaining("does not supply");
      scrubUntilRepaired(store);
    }
    try (var store = openStore()) {
      store.checkObjectStore();
      assertThat(store.archiveSegments(1)).isPositive();
    }

    try (var store = restoreWithoutIndex()) {
      assertChain(store, TIP_HEIGHT + 2);
    }
  }

  @Test
  void archivesToAnotherBucketAfterAScrubOnlyIfTheBucketFileNamesIt() throws Exception {
    archiveSegments(1);
    var otherObjects = new MemoryObjectStore();
    var otherOptions = options.withArchive(new ArchiveLocation.Bucket(otherObjects));
    String expectedLine = "zinnia-archive 1 " + otherOptions.archive();

    try (var store = FileChainStore.open(data, CHAIN_ID, otherOptions)) {
      scrubUntilRepaired(store);
      assertThatThrownBy(store::checkObjectStore).hasMessageContaining("does not supply");
      assertThatThrownBy(() -> store.archiveSegments(1)).hasMessageContaining(expectedLine);
      Files.delete(data.resolve("BUCKET"));
      assertThatThrownBy(() -> store.archiveSegments(1)).hasMessageContaining(expectedLine);
      assertThat(otherObjects.versionsByName).isEmpty();

      Files.writeString(data.resolve("BUCKET"), expectedLine + "\n");
      assertThat(store.archiveSegments(1)).isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "%s\r\n", "\uFEFF%s\r\n", " %s \n\n"})
  void acceptsAManuallyWrittenBucketFile(String format) throws Exception {
    archiveSegments(1);
    objects.versionsByName.clear();
    Files.writeString(data.resolve("BUCKET"), format.formatted("zinnia-archive 1 " + bucket));

    try (var store = openStore()) {
      scrubUntilRepaired(store);
      assertThat(store.archiveSegments(1)).isPositive();
    }
  }

  @Test
  void uploadsNoSegmentAfterAScrubWhileEveryReadIsWrong() throws Exception {
    archiveSegments(1);
    objects.falsifier = bytes -> bytes[0] ^= 1;

    try (var store = openStore()) {
      scrubUntilRepaired(store);
      assertThatThrownBy(() -> store.archiveSegments(1)).hasMessageContaining("wrong content");
    }

    assertThat(objects.versionsByName.keySet()).noneMatch(name -> name.startsWith("0000000002"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsNothingWhileTheStoreRefusesTheCredentials(boolean isAmbiguous) throws IOException {
    archiveSegments(1);
    try (var store = openStore()) {
      store.checkObjectStore();
    }
    objects.beforeRequest =
        () -> {
          throw isAmbiguous
              ? new ObjectStore.AmbiguousRefusalException("AccessDenied")
              : new IOException("InvalidAccessKeyId");
        };

    try (var store = openStore()) {
      long logBytes = store.getMetrics().getLogBytes();
      assertThat(runScrub(store)).contains("log/" + SEGMENT_NAME);
      assertThat(runScrub(store)).contains("log/" + SEGMENT_NAME);

      assertThat(store.createScrubber().checkCommittedBlock(1)).isFalse();
      assertThat(store.getMetrics().getCorruptionCount()).isZero();
      assertThat(store.getMetrics().getLogBytes()).isEqualTo(logBytes);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsALostObjectThatTheStoreDenies(boolean isProbeLost) throws Exception {
    archiveSegments(1);
    try (var store = openStore()) {
      store.checkObjectStore();
    }
    objects.deniesMissingObjects = true;
    objects.versionsByName.keySet().removeIf(name -> isProbeLost || name.startsWith(SEGMENT_NAME));

    try (var store = openStore()) {
      scrubUntilRepaired(store);
      assertThat(store.getMetrics().getCorruptionCount()).isPositive();
    }

    try (var store = restoreWithoutIndex()) {
      assertChain(store, TIP_HEIGHT);
    }
  }

  /** A start would need the store for that rebuild. */
  @Test
  void keepsTheIndexWhileTheStoreSuppliesNoObject() throws IOException {
    archiveSequenceFile();
    objects.versionsByName.clear();

    try (var store = openStore()) {
      var check = store.createScrubber().listChecks().get("index/" + SEQUENCE_FILE_NAME);
      assertThatThrownBy(check::run).isInstanceOf(IOException.class);
    }

    try (var store = openStore()) {
      assertThat(getTipHeight(store)).isEqualTo(69);
    }
  }

  /** Moves segments 0 and 1. Each has four committed blocks, {@code paddingBytes} apart. */
  private void archiveSegments(int paddingBytes) throws IOException {
    try (var store = openStore()) {
      for (int height = 0; height <= TIP_HEIGHT; height++) {
        commitBlocks(store, 1);
        if (height == DISPLACED_BLOCK.getHeader().height()) {
          store.putBlock(computeId(DISPLACED_BLOCK), DISPLACED_BLOCK);
        }
        store.putDocument("padding", new byte[paddingBytes]);
        if (height % 4 == 3) {
          store.sealSegment();
        }
      }
      store.saveSnapshot(createCertificate(1), createSnapshot(10));
    }
    try (var store = openStore()) {
      assertThat(store.archiveSegments(3)).isEqualTo(2);
    }
  }

  private void archiveSequenceFile() throws IOException {
    try (var store = openStore()) {
      for (int segment = 0; segment < 70; segment++) {
        commitBlocks(store, 1);
        store.sealSegment();
      }
      store.saveSnapshot(createCertificate(1), createSnapshot(10));
    }
    try (var store = FileChainStore.open(data, CHAIN_ID, options.withSegmentBytes(1))) {
      store.archiveSegments(1);
    }
  }

  private void damageObject(Damage damage) {
    List<byte[]> versions = getVersions(SEGMENT_NAME);
    byte[] content = versions.getFirst();
    switch (damage) {
      case FIRST_CHUNK -> content[0] ^= 1;
      case MIDDLE_CHUNK -> content[2 * CHUNK_BYTES] ^= 1;
      case LAST_CHUNK -> content[content.length - 1] ^= 1;
      case TRUNCATION -> versions.set(0, Arrays.copyOf(content, 2 * CHUNK_BYTES + 1));
    }
  }

  private List<byte[]> getVersions(String fileName) {
    return objects.versionsByName.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(fileName))
        .findFirst()
        .orElseThrow()
        .getValue();
  }

  /** Returns the files whose check fails, and stores the unreadable blocks again. */
  private static List<String> runScrub(FileChainStore store) throws IOException {
    List<String> failedFiles = new ArrayList<>();
    for (var check : store.createScrubber().listChecks().entrySet()) {
      try {
        check.getValue().run();
      } catch (IOException _) {
        failedFiles.add(check.getKey());
      }
    }
    for (long height = 0; height <= getTipHeight(store); height++) {
      var _ = store.createScrubber().checkCommittedBlock(height);
    }
    store.listDamagedBlocks(100).forEach(id -> store.putBlock(id, createBlock(id.height())));
    store.sync();
    return failedFiles;
  }

  private static void scrubUntilRepaired(FileChainStore store) throws Exception {
    while (!runScrub(store).isEmpty()) {
      Thread.sleep(10);
    }
  }

  private FileChainStore openStore() throws IOException {
    return FileChainStore.open(data, CHAIN_ID, options);
  }

  private FileChainStore restoreWithoutIndex() throws IOException {
    Path backup = directory.resolve("backup");
    Path restored = directory.resolve("restored");
    Backup.create(data, bucket, backup);
    Backup.verify(backup);
    Backup.restore(backup, restored, bucket, 1);
    deleteDirectory(restored.resolve("index"));
    return FileChainStore.open(restored, CHAIN_ID, options);
  }
}
