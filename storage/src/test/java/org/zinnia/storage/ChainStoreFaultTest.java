package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.storage.TestData.CHAIN_ID;
import static org.zinnia.storage.TestData.assertChain;
import static org.zinnia.storage.TestData.commitBlocks;
import static org.zinnia.storage.TestData.computeId;
import static org.zinnia.storage.TestData.createBlock;
import static org.zinnia.storage.TestData.createCertificate;
import static org.zinnia.storage.TestData.createSnapshot;
import static org.zinnia.storage.TestData.deleteDirectory;
import static org.zinnia.storage.TestData.failOperation;
import static org.zinnia.storage.TestData.flipBit;
import static org.zinnia.storage.TestData.getSegmentPath;
import static org.zinnia.storage.TestData.getTipHeight;
import static org.zinnia.storage.TestData.listFiles;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;
import org.zinnia.storage.index.IndexTable;

class ChainStoreFaultTest {
  private static final StoreOptions SMALL_SEGMENTS = StoreOptions.DEFAULTS.withSegmentBytes(2000);

  /** An offset within the header of a segment's first block, which is part of a payload. */
  private static final int FIRST_BLOCK_OFFSET = 200;

  @TempDir Path directory;

  @Test
  void recoversPrefixAfterTruncationAtEveryOffset() throws IOException {
    List<Long> commitOffsets = writeSyncedBlocks(2);
    byte[] content = Files.readAllBytes(getSegmentPath(directory, 0));
    for (int length = 0; length <= commitOffsets.getLast(); length++) {
      Files.write(getSegmentPath(directory, 0), Arrays.copyOf(content, length));
      long tipHeight = countOffsetsUpTo(commitOffsets, length) - 1;
      try (var store = openStore()) {
        assertThat(store.getRecoveryReport().corruption()).isNull();
        assertChain(store, tipHeight);
        commitBlocks(store, 1);
      }
      try (var store = FileChainStore.openReadOnly(directory)) {
        assertChain(store, tipHeight + 1);
      }
    }
  }

  @Test
  void reportsFlippedBitAtEveryOffsetOfSyncedData() throws IOException {
    List<Long> commitOffsets = writeSyncedBlocks(3);
    for (int offset = 0; offset < commitOffsets.get(1); offset++) {
      flipBit(getSegmentPath(directory, 0), offset);
      try (var store = FileChainStore.openReadOnly(directory)) {
        assertThat(store.getRecoveryReport().corruption()).contains("0000000000.log");
        assertChain(store, countOffsetsUpTo(commitOffsets, offset) - 1);
      }
      flipBit(getSegmentPath(directory, 0), offset);
    }
  }

  @Test
  void readsCorruptSealedBlockAsAbsentUntilStoredAgain() throws IOException {
    writeSyncedBlocks(30);
    flipBit(getSegmentPath(directory, 0), FIRST_BLOCK_OFFSET);
    assertFirstBlockIsRestored(29, 1);
  }

  @Test
  void rebuildsIndexAroundCorruptBlock() throws IOException {
    writeSyncedBlocks(30);
    flipBit(getSegmentPath(directory, 0), FIRST_BLOCK_OFFSET);
    deleteDirectory(directory.resolve("index"));
    assertFirstBlockIsRestored(29, 1);
  }

  @Test
  void keepsLaterWritesAfterRepairOfSegmentWithCorruptBlock() throws IOException {
    List<Long> commitOffsets = writeSyncedBlocks(30);
    flipBit(getSegmentPath(directory, 0), FIRST_BLOCK_OFFSET);
    flipBit(getSegmentPath(directory, 0), commitOffsets.get(1));
    deleteDirectory(directory.resolve("index"));
    try (var store = openStore()) {
      commitBlocks(store, 1);
    }
    // The first open counted the corruption and left the block out of the index.
    assertFirstBlockIsRestored(2, 0);
  }

  @Test
  void rebuildsIndexAfterFlippedBitAnywhereInTable() throws IOException {
    writeSyncedBlocks(20);
    Path table = listFiles(directory.resolve("index")).getFirst();
    for (long offset = Files.size(table) - 1; offset >= 0; offset -= 97) {
      flipBit(table, offset);
      try (var store = openStore()) {
        assertChain(store, 19);
      } catch (UncheckedIOException exception) {
        assertThat(exception).hasMessageContaining("is corrupt");
      }
      try (var store = openStore();
          var rebuiltTable = new IndexTable(new Disk(FaultInjector.NONE), table)) {
        assertChain(store, 19);
        rebuiltTable.verifyPages();
      }
    }
  }

  @Test
  void keepsSyncedWritesAfterFailureOfEachOperation() throws IOException {
    var operationCount = new AtomicInteger();
    for (int index = 0; operationCount.getAndSet(0) >= index; index++) {
      Path dataDirectory = directory.resolve("data" + index);
      var options = SMALL_SEGMENTS.withFaultInjector(failOperation(index, operationCount));
      long syncedHeight = -1;
      try (var store = FileChainStore.open(dataDirectory, CHAIN_ID, options)) {
        while (syncedHeight < 19) {
          commitBlocks(store, 2);
          store.offerSnapshot(createCertificate(1), createSnapshot(10));
          store.sync();
          syncedHeight += 2;
        }
        store.loadSnapshot();
      } catch (IOException | UncheckedIOException exception) {
        assertThat(exception).hasMessageContaining("No space left");
      }
      try (var store = FileChainStore.open(dataDirectory, CHAIN_ID, SMALL_SEGMENTS)) {
        assertThat(store.getRecoveryReport().corruption()).isNull();
        assertThat(getTipHeight(store)).isGreaterThanOrEqualTo(syncedHeight);
        commitBlocks(store, 1);
        assertChain(store, getTipHeight(store));
      }
    }
  }

  @Test
  void repairsCorruptLogAfterFailureOfEachRepairOperation() throws IOException {
    var operationCount = new AtomicInteger();
    for (int index = 0; operationCount.getAndSet(0) >= index; index++) {
      deleteDirectory(directory);
      List<Long> commitOffsets = writeSyncedBlocks(12);
      try (var store = openStore()) {
        store.offerSnapshot(createCertificate(11), createSnapshot(10));
      }
      flipBit(getSegmentPath(directory, 0), commitOffsets.get(1) - 1);
      deleteDirectory(directory.resolve("index"));
      var options = SMALL_SEGMENTS.withFaultInjector(failOperation(index, operationCount));
      try (var store = FileChainStore.open(directory, CHAIN_ID, options)) {
        assertThat(store.getRecoveryReport().corruption()).isNotNull();
      } catch (IOException exception) {
        assertThat(exception).hasMessageContaining("No space left");
      }
      try (var store = openStore()) {
        assertChain(store, 0);
        assertThat(store.loadSnapshot()).isNull();
      }
      assertThat(Disk.listFiles(directory.resolve("log"), ".*discarded.*")).hasSizeGreaterThan(2);
    }
  }

  @Test
  void refusesWritesAfterFailedSyncAndKeepsServingReads() throws IOException {
    var isFailing = new AtomicBoolean();
    var options =
        StoreOptions.DEFAULTS.withFaultInjector(
            (operation, _) -> {
              if (operation == FaultInjector.FileOperation.SYNC && isFailing.getAndSet(false)) {
                throw new IOException("Input/output error");
              }
            });
    try (var store = FileChainStore.open(directory, CHAIN_ID, options)) {
      commitBlocks(store, 1);
      isFailing.set(true);
      assertThatThrownBy(store::sync).isInstanceOf(UncheckedIOException.class);
      assertThatThrownBy(store::sync).hasMessageContaining("Input/output error");
      assertThatThrownBy(() -> commitBlocks(store, 1)).hasMessageContaining("must be reopened");
      assertThat(store.getFailure()).hasMessage("Input/output error");
      assertChain(store, 0);
    }
  }

  private void assertFirstBlockIsRestored(long tipHeight, int corruptionCount) throws IOException {
    FullBlock block = createBlock(0);
    try (var store = openStore()) {
      assertThat(store.getBlock(computeId(block))).isNull();
      assertThat(store.hasBlock(computeId(block))).isFalse();
      assertThat(store.getCommittedId(0)).isEqualTo(computeId(block));
      assertThat(store.getMetrics().getCorruptionCount()).isEqualTo(corruptionCount);
      store.putBlock(computeId(block), block);
      assertChain(store, tipHeight);
    }
    try (var store = openStore()) {
      assertChain(store, tipHeight);
    }
  }

  /** Returns the length of the log after each commit. */
  private List<Long> writeSyncedBlocks(int blockCount) throws IOException {
    List<Long> commitOffsets = new ArrayList<>();
    try (var store = openStore()) {
      for (int index = 0; index < blockCount; index++) {
        commitBlocks(store, 1);
        store.sync();
        commitOffsets.add(store.getMetrics().getLogBytes());
      }
    }
    return commitOffsets;
  }

  private static long countOffsetsUpTo(List<Long> offsets, long limit) {
    return offsets.stream().filter(offset -> offset <= limit).count();
  }

  private FileChainStore openStore() throws IOException {
    return FileChainStore.open(directory, CHAIN_ID, SMALL_SEGMENTS);
  }
}
