package org.zinnia.storage.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.storage.TestData.CHAIN_ID;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.PageCache;
import org.zinnia.storage.StoreOptions;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

/**
 * Crashes a store while the writes of its index are behind the log, and while they catch up. Each
 * table takes several synced parts, and eight of them are merged.
 */
@Timeout(300)
class DeferredWriteCrashTest {
  private static final int BLOCK_SIZE = 8_000;
  private static final int ROUND_COUNT = 4;

  /** Fewer than the unsaved tables for which the chain's writer waits. */
  private static final int TABLES_PER_ROUND = 3;

  /** Coprime to the operations of one file, so that the crashes hit each kind. */
  private static final int OPERATIONS_PER_CRASH = 11;

  /** What a crash has left, and the last block that was synced before it and never displaced. */
  private record CrashImage(Path root, long durableHeight) {}

  @TempDir Path directory;
  private final List<FullBlock> allBlocks = new ArrayList<>();
  private final Queue<CrashImage> images = new ConcurrentLinkedQueue<>();
  private final AtomicInteger operationCount = new AtomicInteger();
  private final AtomicInteger imageCount = new AtomicInteger();
  private volatile CompletableFuture<Boolean> writePermission = new CompletableFuture<>();
  private volatile long durableHeight = -1;
  private PageCache cache;
  private Path data;

  /**
   * @param keepsUnsyncedIndex whether the index's files survive as written, as after a kill or if
   *     the kernel has written them back before the log. Otherwise only synced data survives.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hasExactlyTheKeysOfTheSurvivingChain(boolean keepsUnsyncedIndex) throws IOException {
    data = directory.resolve("data");
    cache = new PageCache(data, directory.resolve("links"));
    var options = StoreOptions.DEFAULTS.withFaultInjector(new IndexGate(keepsUnsyncedIndex));
    try (var store = FileChainStore.open(data, CHAIN_ID, options)) {
      try {
        for (int round = 0; round < ROUND_COUNT; round++) {
          runRound(store, keepsUnsyncedIndex);
          verifyImages();
        }
      } finally {
        writePermission.complete(true);
      }
      assertThat(store.getPayments().getUsage().runCount()).isLessThan(8);
    }
    assertThat(imageCount).hasValueGreaterThan(3 * ROUND_COUNT);
  }

  /** Ends with a rollback into the last table, which no sync has covered when it is written. */
  private void runRound(FileChainStore store, boolean keepsUnsyncedIndex) throws IOException {
    writePermission = new CompletableFuture<>();
    for (int table = 0; table < TABLES_PER_ROUND; table++) {
      commitBlock(store);
      store.sync();
      durableHeight = store.getCommittedTip().height();
      commitBlock(store);
      store.getPayments().saveOpenTable();
    }
    saveImage(keepsUnsyncedIndex);
    store.rollBack(durableHeight);
    saveImage(keepsUnsyncedIndex);
    writePermission.complete(true);
    store.getPayments().awaitIdle();
  }

  private void commitBlock(FileChainStore store) {
    BlockId tip = store.getCommittedTip();
    FullBlock block =
        PaymentBlocks.createBlock(
            tip == null ? null : store.getHeader(tip),
            allBlocks.size(),
            List.of(
                PaymentBlocks.createBatch((long) allBlocks.size() * BLOCK_SIZE, BLOCK_SIZE, false)),
            new byte[BLOCK_SIZE]);
    allBlocks.add(block);
    store.commitBlock(block.getHeader().computeId(), block);
  }

  private void saveImage(boolean keepsUnsyncedIndex) throws IOException {
    Path root = directory.resolve("image" + imageCount.incrementAndGet());
    long height = durableHeight;
    cache.copyDurableFiles(root);
    if (keepsUnsyncedIndex) {
      for (Path path : RunFiles.listFiles(root.resolve("payments"))) {
        Files.delete(path);
      }
      for (Path path : Disk.listFiles(data.resolve("payments"), "\\d.*")) {
        try {
          Files.copy(
              path, root.resolve(data.relativize(path)), StandardCopyOption.REPLACE_EXISTING);
        } catch (NoSuchFileException _) {
          // Another thread has renamed or deleted it, which leaves a gap.
        }
      }
    }
    images.add(new CrashImage(root, height));
  }

  private void verifyImages() throws IOException {
    for (CrashImage image = images.poll(); image != null; image = images.poll()) {
      try (var store = FileChainStore.open(image.root, CHAIN_ID)) {
        assertThat(store.getCommittedTip().height()).isGreaterThanOrEqualTo(image.durableHeight);
        assertKeysFrom(store, store.getPaymentIndex().getStatus().lowestHeight());
        store.getPaymentIndex().forgetPayments(0);
        store.getPayments().awaitIdle();
        assertKeysFrom(store, 0);
        assertThat(store.getMetrics().getCorruptionCount()).isZero();
      }
      assertThat(Disk.listFiles(image.root.resolve("payments"), ".*\\.tmp")).isEmpty();
    }
  }

  private void assertKeysFrom(FileChainStore store, long minimumHeight) {
    for (int index = 0; index < allBlocks.size(); index++) {
      BlockId id = allBlocks.get(index).getHeader().computeId();
      boolean isCounted =
          id.height() >= minimumHeight && id.equals(store.getCommittedId(id.height()));
      long expectedHeight = isCounted ? id.height() : BatchLookup.ABSENT;
      Batch batch = PaymentBlocks.createBatch((long) index * BLOCK_SIZE, 200, false);
      BatchLookup lookup =
          store.getPaymentIndex().lookUpBatch(batch, minimumHeight, Long.MAX_VALUE).getIfPresent();
      assertThat(lookup.idHeights()).as("the ids of %s", id).containsOnly(expectedHeight);
      assertThat(lookup.referenceHeights()).containsOnly(expectedHeight);
    }
  }

  /** Defers the writes of the index, and saves a crash image before some of them. */
  private final class IndexGate implements FaultInjector {
    private final boolean keepsUnsyncedIndex;

    IndexGate(boolean keepsUnsyncedIndex) {
      this.keepsUnsyncedIndex = keepsUnsyncedIndex;
    }

    @Override
    public void checkOperation(FileOperation operation, Path path) throws IOException {
      if (data.resolve("payments").equals(path.getParent())) {
        writePermission.join();
        if (operationCount.incrementAndGet() % OPERATIONS_PER_CRASH == 0) {
          saveImage(keepsUnsyncedIndex);
        }
      }
    }

    @Override
    public FileChannel wrapChannel(Path path, FileChannel channel) throws IOException {
      return cache.wrapChannel(path, channel);
    }
  }
}
