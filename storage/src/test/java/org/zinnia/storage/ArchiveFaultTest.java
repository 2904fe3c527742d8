package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.storage.TestData.CHAIN_ID;
import static org.zinnia.storage.TestData.assertChain;
import static org.zinnia.storage.TestData.commitBlocks;
import static org.zinnia.storage.TestData.createCertificate;
import static org.zinnia.storage.TestData.createSnapshot;
import static org.zinnia.storage.TestData.deleteDirectory;
import static org.zinnia.storage.TestData.getSegmentPath;
import static org.zinnia.storage.TestData.listFiles;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.disk.FaultInjector;

/** No fault makes a segment move to the wrong place, or stops the moves for good. */
class ArchiveFaultTest {
  private static final int BLOCK_COUNT = 8;

  @TempDir Path directory;
  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final StoreOptions bucketOptions =
      StoreOptions.DEFAULTS.withArchive(new ArchiveLocation.Bucket(objects));
  private Path data;
  private Path archive;
  private StoreOptions directoryOptions;

  @BeforeEach
  void writeLog() throws IOException {
    data = directory.resolve("data");
    archive = directory.resolve("archive");
    directoryOptions = StoreOptions.DEFAULTS.withArchive(new ArchiveLocation.Directory(archive));
    try (var store = openStore(StoreOptions.DEFAULTS)) {
      for (int segment = 0; segment < BLOCK_COUNT; segment++) {
        commitBlocks(store, 1);
        store.sealSegment();
      }
      store.saveSnapshot(createCertificate(1), createSnapshot(10));
    }
  }

  @Test
  void movesNothingToABucketThatWasEmptiedMeanwhile() throws IOException {
    try (var store = openStore(bucketOptions)) {
      assertThat(store.archiveSegments(6)).isEqualTo(3);
      objects.versionsByName.clear();

      assertThatThrownBy(() -> store.archiveSegments(1)).hasMessageContaining("does not supply");
      assertThat(objects.versionsByName).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksTheBucketDespiteEmptyOrMissingSegments(boolean isFirstSegmentMissing)
      throws IOException {
    try (var store = openStore(bucketOptions)) {
      // A scrub replaces a lost segment by an empty file.
      Files.write(getSegmentPath(data, 0), new byte[0]);
      Files.write(getSegmentPath(data, 2), new byte[0]);
      if (isFirstSegmentMissing) {
        Files.delete(getSegmentPath(data, 0));
      }
      assertThat(store.archiveSegments(6)).isEqualTo(isFirstSegmentMissing ? 2 : 3);
      objects.versionsByName.clear();

      assertThatThrownBy(() -> store.archiveSegments(1)).hasMessageContaining("does not supply");
      assertThat(objects.versionsByName).isEmpty();
    }
  }

  @Test
  void movesNotEvenTheFirstSegmentIntoAnEmptyMountPoint() throws IOException {
    Files.createDirectory(archive);
    openStore(directoryOptions).close();
    Path volume = Files.move(archive, directory.resolve("volume"));
    Files.createDirectory(archive);

    try (var store = openStore(directoryOptions)) {
      assertThatThrownBy(() -> store.archiveSegments(1)).hasMessageContaining("mount its volume");
      Files.delete(archive);
      Files.move(volume, archive);
      assertThat(store.archiveSegments(1)).isEqualTo(BLOCK_COUNT);
    }
  }

  @Test
  void movesASegmentAfterATransientReadError() throws IOException {
    var remainingFailureCount = new AtomicInteger(2);
    var injector =
        new FaultInjector() {
          @Override
          public void checkOperation(FileOperation operation, Path path) {}

          @Override
          public void checkRead(Path path, long offset, int length) throws IOException {
            if (path.equals(getSegmentPath(data, 0))
                && remainingFailureCount.getAndDecrement() > 0) {
              throw new IOException("Input/output error");
            }
          }
        };
    try (var store = openStore(directoryOptions.withFaultInjector(injector))) {
      assertThatThrownBy(() -> store.archiveSegments(1)).isInstanceOf(IOException.class);
      assertThat(store.archiveSegments(1)).isEqualTo(BLOCK_COUNT);
      assertChain(store, BLOCK_COUNT - 1);
    }
  }

  @Test
  void continuesAnArchiveWhoseDataDirectoryIsLost() throws IOException {
    try (var store = openStore(directoryOptions)) {
      assertThat(store.archiveSegments(6)).isEqualTo(3);
    }
    deleteDirectory(data);

    try (var store = openStore(directoryOptions)) {
      commitBlocks(store, 1);
      store.sealSegment();
      store.sync();
      assertThat(store.archiveSegments(1)).isOne();
      assertChain(store, 3);
    }
  }

  @Test
  void startsAfterAnOutageOfTheBucketHasFilledTheDisk() throws IOException {
    openStore(bucketOptions).close();
    List<Path> files =
        Stream.concat(listFiles(data).stream(), listFiles(data.resolve("log")).stream()).toList();
    var fullDisk =
        new FaultInjector() {
          @Override
          public void checkOperation(FileOperation operation, Path path) throws IOException {
            if (operation == FileOperation.WRITE && files.stream().allMatch(Files::exists)) {
              throw new IOException("No space left on device");
            }
          }

          @Override
          public long limitFreeBytes(long freeBytes) {
            return Files.exists(getSegmentPath(data, 0)) ? 0 : Long.MAX_VALUE;
          }
        };

    try (var store = openStore(bucketOptions.withFaultInjector(fullDisk))) {
      assertThat(getSegmentPath(data, 0)).doesNotExist();
      assertThat(data.resolve("reference-reserve")).exists();
      assertChain(store, BLOCK_COUNT - 1);
    }
  }

  private FileChainStore openStore(StoreOptions options) throws IOException {
    return FileChainStore.open(data, CHAIN_ID, options);
  }
}
