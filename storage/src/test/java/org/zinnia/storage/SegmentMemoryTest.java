package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.storage.TestData.CHAIN_ID;
import static org.zinnia.storage.TestData.commitBlocks;
import static org.zinnia.storage.TestData.getSegmentPath;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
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
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.disk.FaultInjector;
import org.zinnia.testing.ExpectedFailure;

/** A full segment is a quarter of the minimum heap, so its readers need a smaller buffer. */
class SegmentMemoryTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @TempDir Path data;
  private final List<Long> allocatedByteCounts = new ArrayList<>();
  private final FaultInjector recorder = new AllocationRecorder();
  private Path segment;

  @BeforeEach
  void writeSegment() throws IOException {
    try (var store = FileChainStore.open(data, CHAIN_ID)) {
      commitBlocks(store, 1);
      for (int index = 0; index < 256; index++) {
        store.putDocument("padding", new byte[32 << 10]);
      }
      store.sealSegment();
    }
    segment = getSegmentPath(data, 0);
  }

  @Test
  @ExpectedFailure("the bytes allocated before the first read")
  void scrubsASegmentWithoutAnArrayOfItsLength() throws IOException {
    try (var store =
        FileChainStore.open(data, CHAIN_ID, StoreOptions.DEFAULTS.withFaultInjector(recorder))) {
      assertSmallBuffer(
          store.createScrubber().listChecks().get(data.relativize(segment).toString()));
    }
  }

  @Test
  @ExpectedFailure("the bytes allocated before the first read")
  void uploadsASegmentWithoutAnArrayOfItsLength() throws IOException {
    var archive =
        new Archive(new Disk(recorder), new ArchiveLocation.Bucket(new MemoryObjectStore()));

    assertSmallBuffer(() -> archive.prepareMove(segment));
  }

  private void assertSmallBuffer(FailureLatch.FileTask task) throws IOException {
    // The first run also allocates for class loading.
    task.run();
    allocatedByteCounts.clear();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();

    task.run();

    assertThat(allocatedByteCounts.getFirst() - startBytes)
        .as("the bytes allocated before the first read")
        .isLessThan(Files.size(segment) / 2);
  }

  /** Records the allocation counter of the creating thread at each of its reads of the segment. */
  private final class AllocationRecorder implements FaultInjector {
    private final Thread thread = Thread.currentThread();

    @Override
    public void checkOperation(FileOperation operation, Path path) {}

    @Override
    public void checkRead(Path path, long offset, int length) {
      if (thread.equals(Thread.currentThread()) && path.equals(segment)) {
        allocatedByteCounts.add(THREADS.getCurrentThreadAllocatedBytes());
      }
    }
  }
}
