package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.storage.TestData.CHAIN_ID;
import static org.zinnia.storage.TestData.commitBlocks;
import static org.zinnia.storage.TestData.getSegmentPath;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.archive.ObjectStore;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.disk.FaultInjector;
import org.zinnia.storage.log.SegmentFiles;
import org.zinnia.storage.log.SegmentScanner;

/** A full segment is a quarter of the minimum heap, so its readers need a smaller buffer. */
class SegmentMemoryTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final int SEGMENT_BYTES = 24 << 20;
  private static final int DOCUMENT_BYTES = 32 << 10;
  private static final int LOCAL_LIMIT_BYTES = 4 << 20;

  /** A part of 4 MiB is in the answer of the store, and in the window. */
  private static final int DOWNLOAD_LIMIT_BYTES = 9 << 20;

  /** {@code limitBytes} applies to the allocation since the previous sample. */
  private record Sample(long allocatedBytes, int limitBytes) {}

  @TempDir Path data;
  private final List<Sample> samples = new ArrayList<>();
  private final FaultInjector recorder = new AllocationRecorder();
  private Path segment;

  @BeforeEach
  void writeSegment() throws IOException {
    try (var store = FileChainStore.open(data, CHAIN_ID)) {
      commitBlocks(store, 1);
      for (int index = 0; index < SEGMENT_BYTES / DOCUMENT_BYTES; index++) {
        store.putDocument("padding", new byte[DOCUMENT_BYTES]);
      }
      store.sealSegment();
    }
    segment = getSegmentPath(data, 0);
  }

  @Test
  void scrubsASegmentWithoutAnArrayOfItsLength() throws IOException {
    try (var store =
        FileChainStore.open(data, CHAIN_ID, StoreOptions.DEFAULTS.withFaultInjector(recorder))) {
      assertSmallBuffer(
          store.createScrubber().listChecks().get(data.relativize(segment).toString()));
    }
  }

  @Test
  void uploadsASegmentWithoutAnArrayOfItsLength() throws IOException {
    var objects = new MemoryObjectStore();
    new Archive(new Disk(FaultInjector.NONE), new ArchiveLocation.Bucket(objects))
        .prepareMove(segment);
    objects.beforeRequest = () -> recordAllocation(DOWNLOAD_LIMIT_BYTES);

    assertSmallBuffer(
        () -> {
          var store = new DiscardingStore(objects);
          new Archive(new Disk(recorder), new ArchiveLocation.Bucket(store)).prepareMove(segment);
          assertThat(store.uploadedBytes).isEqualTo(Files.size(segment));
        });
  }

  @Test
  void downloadsASegmentWithoutAnArrayOfItsLength(@TempDir Path other) throws IOException {
    var objects = new MemoryObjectStore();
    var archive = new Archive(new Disk(FaultInjector.NONE), new ArchiveLocation.Bucket(objects));
    Path original = Files.copy(segment, other.resolve("original"));
    archive.prepareMove(segment).run();
    objects.beforeRequest = () -> recordAllocation(DOWNLOAD_LIMIT_BYTES);

    assertSmallBuffer(() -> archive.exportFile(segment, other.resolve("copy")));

    assertThat(Files.mismatch(original, other.resolve("copy"))).isEqualTo(-1);
  }

  @Test
  void rebuildsTheIndexOfASegmentWithoutAnArrayOfItsLength() throws IOException {
    assertSmallBuffer(
        () -> {
          for (Path path : Disk.listFiles(data.resolve("index"), ".*")) {
            Files.delete(path);
          }
          FileChainStore.open(data, CHAIN_ID, StoreOptions.DEFAULTS.withFaultInjector(recorder))
              .close();
        });
  }

  /** The start copies the open segment, which it reads a second time for that. */
  @Test
  void refusesToCopyAPrefixThatHasChangedSinceItsScan() throws IOException {
    var files =
        new SegmentFiles(new Archive(new Disk(FaultInjector.NONE), null), segment.getParent());
    SegmentScanner scanner = SegmentScanner.scanSegment(files, 0, true);
    scanner.writeValidPrefix(OutputStream.nullOutputStream());

    TestData.flipBit(segment, 1 << 20);

    assertThatThrownBy(() -> scanner.writeValidPrefix(OutputStream.nullOutputStream()))
        .hasMessageContaining("different content");
  }

  private void assertSmallBuffer(FailureLatch.FileTask task) throws IOException {
    // The first run also allocates for class loading.
    task.run();
    samples.clear();
    recordAllocation(LOCAL_LIMIT_BYTES);

    task.run();

    recordAllocation(LOCAL_LIMIT_BYTES);
    assertThat(samples).hasSizeGreaterThan(3);
    for (int index = 1; index < samples.size(); index++) {
      assertThat(samples.get(index).allocatedBytes - samples.get(index - 1).allocatedBytes)
          .as("the bytes allocated before read %d, or after the last one", index)
          .isLessThan(samples.get(index).limitBytes);
    }
  }

  private void recordAllocation(int limitBytes) {
    samples.add(new Sample(THREADS.getCurrentThreadAllocatedBytes(), limitBytes));
  }

  /** Allocates nothing for an upload, and afterwards reads from a store that has the object. */
  private static final class DiscardingStore implements ObjectStore {
    private final ObjectStore source;
    long uploadedBytes;

    DiscardingStore(ObjectStore source) {
      this.source = source;
    }

    @Override
    public void putObject(String name, Content content) throws IOException {
      try (InputStream input = content.openStream()) {
        uploadedBytes += input.transferTo(OutputStream.nullOutputStream());
      }
    }

    @Override
    public String readRange(String name, String version, long offset, byte[] bytes)
        throws IOException {
      String readVersion = source.readRange(name, version, offset, bytes);
      if (uploadedBytes == 0) {
        throw new MissingObjectException(name + " is missing");
      }
      return readVersion;
    }
  }

  /** Records the allocation counter of the creating thread at each of its reads of the segment. */
  private final class AllocationRecorder implements FaultInjector {
    private final Thread thread = Thread.currentThread();

    @Override
    public void checkOperation(FileOperation operation, Path path) {}

    @Override
    public void checkRead(Path path, long offset, int length) {
      if (thread.equals(Thread.currentThread()) && path.equals(segment)) {
        recordAllocation(LOCAL_LIMIT_BYTES);
      }
    }
  }
}
