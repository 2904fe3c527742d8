package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.storage.TestData.CHAIN_ID;
import static org.zinnia.storage.TestData.computeId;
import static org.zinnia.storage.TestData.createCertificate;
import static org.zinnia.storage.TestData.createSnapshot;
import static org.zinnia.storage.TestData.getSegmentPath;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.storage.archive.ArchiveLocation;

/** The repair of a bucket that has lost more than the 256 MiB that reads may fetch. */
@Timeout(300)
class LargeBucketLossTest {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int BLOCK_COUNT = 304;
  private static final int BLOCKS_PER_SEGMENT = 8;
  private static final int ENTRIES_PER_BATCH = 256;

  @TempDir Path data;
  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final StoreOptions options =
      StoreOptions.DEFAULTS.withArchive(new ArchiveLocation.Bucket(objects));

  @Test
  void continuesMovesAndScrubsAfterTheRepairBudgetIsExhausted() throws IOException {
    archiveAndDeleteObjects();

    try (var store = FileChainStore.open(data, CHAIN_ID, options)) {
      assertThat(countFailedChecks(store)).isPositive();
      readBlocks(store);
      List<BlockId> firstIds = store.listDamagedBlocks(BLOCK_COUNT);
      // No peer supplies the last block yet.
      storeBlocks(store, firstIds.subList(0, firstIds.size() - 1));
      store.checkObjectStore();

      readBlocks(store);
      assertThat(store.listDamagedBlocks(BLOCK_COUNT)).containsExactly(firstIds.getLast());

      String bucketLine = Files.readString(data.resolve("BUCKET"));
      Files.writeString(data.resolve("BUCKET"), "zinnia-archive 1 another-bucket\n");
      assertRepairIsRefused(store, firstIds.getLast());
      Files.writeString(data.resolve("BUCKET"), bucketLine);
      objects.falsifier = bytes -> bytes[0] ^= 1;
      assertRepairIsRefused(store, firstIds.getLast());
      objects.falsifier = _ -> {};

      assertThat(countFailedChecks(store)).isPositive();
      storeBlocks(store, store.listDamagedBlocks(BLOCK_COUNT));
      assertThat(countFailedChecks(store)).isZero();
      for (int height = 0; height < BLOCK_COUNT; height++) {
        assertThat(store.getCommittedBlock(height)).isNotNull();
      }
      assertThat(store.archiveSegments(1)).isPositive();
    }
  }

  private void archiveAndDeleteObjects() throws IOException {
    try (var store = FileChainStore.open(data, CHAIN_ID, options)) {
      for (int height = 0; height < BLOCK_COUNT; height++) {
        FullBlock block = createLargeBlock(height);
        store.commitBlock(computeId(block), block);
        if ((height + 1) % BLOCKS_PER_SEGMENT == 0) {
          store.sealSegment();
        }
      }
      store.saveSnapshot(createCertificate(1), createSnapshot(10));
    }
    // To bound the heap, only segment 0 keeps its object after its move.
    objects.beforeRequest = () -> objects.versionsByName.keySet().removeIf(this::isDisposable);
    try (var store = FileChainStore.open(data, CHAIN_ID, options)) {
      store.archiveSegments(3);
    }
    objects.beforeRequest = () -> {};
    objects.versionsByName.clear();
  }

  private boolean isDisposable(String objectName) {
    int segment = Integer.parseInt(objectName.substring(0, 10));
    return segment > 0 && Files.notExists(getSegmentPath(data, segment));
  }

  private static void assertRepairIsRefused(FileChainStore store, BlockId pendingId)
      throws IOException {
    assertThat(countFailedChecks(store)).isPositive();
    assertThat(store.listDamagedBlocks(BLOCK_COUNT)).containsExactly(pendingId);
    assertThatThrownBy(() -> store.archiveSegments(1)).isInstanceOf(IOException.class);
  }

  private static int countFailedChecks(FileChainStore store) throws IOException {
    int failureCount = 0;
    for (var check : store.createScrubber().listChecks().values()) {
      try {
        check.run();
      } catch (IOException _) {
        failureCount++;
      }
    }
    return failureCount;
  }

  private static void readBlocks(FileChainStore store) {
    for (int height = 0; height < BLOCK_COUNT; height++) {
      var _ = store.readCommittedBlock(height);
    }
  }

  private static void storeBlocks(FileChainStore store, List<BlockId> ids) {
    ids.forEach(id -> store.putBlock(id, createLargeBlock(id.height())));
    store.sync();
  }

  private static FullBlock createLargeBlock(long height) {
    Batch batch = Batch.decodeLegacyEntries(0, 0, new byte[ENTRIES_PER_BATCH * Entry.LENGTH]);
    int batchCount = Math.ceilDiv(BLOCK_BYTES, ENTRIES_PER_BATCH * Entry.LENGTH);
    byte[] outcomes = new byte[batchCount * ENTRIES_PER_BATCH];
    return TestData.createBlock(height, 1, Collections.nCopies(batchCount, batch), outcomes, null);
  }
}
