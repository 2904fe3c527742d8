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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.signer.FileSignerStore;

class BackupTest {
  private static final StoreOptions SMALL_SEGMENTS = StoreOptions.DEFAULTS.withSegmentBytes(2000);

  @TempDir Path directory;

  @Test
  void restoresBackupsOfRunningStore() throws IOException {
    Path data = directory.resolve("data");
    Path archive = directory.resolve("archive");
    try (var store =
        FileChainStore.open(
            data, CHAIN_ID, SMALL_SEGMENTS.withArchive(new ArchiveLocation.Directory(archive)))) {
      FileSignerStore.create(data.resolve("signer"), new byte[1]);
      commitBlocks(store, 20);
      store.offerSnapshot(createCertificate(1), createSnapshot(10));
      store.loadSnapshot();
      store.archiveSegments(1);
      var writer = CompletableFuture.runAsync(() -> commitBlocks(store, 400));
      for (int index = 0; index < 5; index++) {
        long syncedHeight = getTipHeight(store);
        store.sync();
        Path backup = directory.resolve("backup" + index);
        Path restored = directory.resolve("restored" + index);
        assertThat(Backup.create(data, new ArchiveLocation.Directory(archive), backup))
            .isEqualTo(restoreBackup(backup, restored));
        assertThat(backup.resolve("signer")).doesNotExist();
        try (var copy = FileChainStore.open(restored, CHAIN_ID)) {
          assertThat(getTipHeight(copy)).isGreaterThanOrEqualTo(syncedHeight);
          assertChain(copy, getTipHeight(copy));
          assertThat(copy.loadSnapshot()).isNotNull();
        }
      }
      writer.join();
    }
  }

  @Test
  void detectsEachMissingOrCorruptFile() throws IOException {
    Path data = createHistory();
    Path backup = directory.resolve("backup");
    Backup.create(data, null, backup);
    for (Path subdirectory : new DataDirectory(backup).listSubdirectories()) {
      assertThat(subdirectory).isNotEmptyDirectory();
      for (Path path : listFiles(subdirectory)) {
        String name = path.getFileName().toString();
        flipBit(path, 100);
        assertThatThrownBy(() -> Backup.verify(backup)).hasMessageContaining(name);
        flipBit(path, 100);
        Path movedPath = Files.move(path, directory.resolve(name));
        assertThatThrownBy(() -> restoreBackup(backup, directory.resolve("restored")))
            .hasMessageContaining(name);
        Files.move(movedPath, path);
      }
    }
    assertThatThrownBy(() -> restoreBackup(backup, data)).hasMessageContaining("is not empty");
    assertThatThrownBy(() -> Backup.verify(data)).hasMessageContaining("not a complete backup");
    assertThatThrownBy(() -> FileChainStore.open(backup, CHAIN_ID))
        .hasMessageContaining("is a backup");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresTheBackupOfAStoreThatHasRepairedASegment(boolean isTruncated) throws IOException {
    Path data = createHistory();
    Path segment = getSegmentPath(data, 0);
    if (isTruncated) {
      Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), 100));
    } else {
      flipBit(segment, 200);
    }
    Backup.create(data, null, directory.resolve("unrepaired"));
    assertThatThrownBy(() -> Backup.verify(directory.resolve("unrepaired")))
        .hasMessageContaining("0000000000.log");

    try (var store = FileChainStore.open(data, CHAIN_ID, SMALL_SEGMENTS)) {
      for (long height = 0; store.getCommittedBlock(height) == null; height++) {
        store.putBlock(store.getCommittedId(height), createBlock(height));
      }
    }
    Backup.create(data, null, directory.resolve("backup"));
    restoreBackup(directory.resolve("backup"), directory.resolve("restored"));

    try (var store = FileChainStore.open(directory.resolve("restored"), CHAIN_ID)) {
      assertChain(store, 21);
    }
  }

  @Test
  void restoresOldSegmentsToTheArchive() throws IOException {
    Path backup = directory.resolve("backup");
    Path restored = directory.resolve("restored");
    Path archive = directory.resolve("archive");
    Backup.create(createHistory(), null, backup);

    Backup.restore(backup, restored, new ArchiveLocation.Directory(archive), 2);

    assertThat(listFiles(restored.resolve("log"))).hasSize(2);
    assertThat(listFiles(archive)).hasSize(listFiles(backup.resolve("log")).size() - 2);
    try (var store =
        FileChainStore.open(
            restored,
            CHAIN_ID,
            SMALL_SEGMENTS.withArchive(new ArchiveLocation.Directory(archive)))) {
      assertChain(store, 21);
    }
  }

  @Test
  void keepsCloneIndependentOfSource() throws IOException {
    Path data = createHistory();
    Path clone = directory.resolve("clone");
    Backup.cloneDirectory(data, clone);
    assertThat(Files.isSameFile(getSegmentPath(data, 0), getSegmentPath(clone, 0))).isTrue();
    // A linked segment becomes the open segment of the clone.
    Files.delete(listFiles(clone.resolve("log")).getLast());
    try (var store = FileChainStore.open(clone, CHAIN_ID)) {
      store.rollBack(3);
      commitBlocks(store, 60);
      assertChain(store, 63);
    }
    deleteDirectory(data.resolve("index"));
    try (var store = FileChainStore.open(data, CHAIN_ID)) {
      assertThat(store.getRecoveryReport()).isEqualTo(new RecoveryReport(0, null));
      assertChain(store, 21);
    }
  }

  private Path createHistory() throws IOException {
    Path data = directory.resolve("data");
    try (var store = FileChainStore.open(data, CHAIN_ID, SMALL_SEGMENTS)) {
      commitBlocks(store, 22);
      store.saveSnapshot(createCertificate(1), createSnapshot(10));
    }
    return data;
  }

  private static Backup.Summary restoreBackup(Path backup, Path target) throws IOException {
    Backup.Summary summary = Backup.verify(backup);
    Backup.cloneDirectory(backup, target);
    return summary;
  }
}
