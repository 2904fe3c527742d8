package org.zinnia.history.receipt;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.storage.archive.ArchiveWaits;

/**
 * Decodes and hashes the next blocks of all scans on several threads. That is three quarters of the
 * work of a feed that catches up; see journal/feed-throughput.md. Thread-safe.
 */
final class ReadAhead {
  /** Only weak references keep most blocks, so a scan must reach them before a collection. */
  private static final int WINDOW_RESULT_COUNT = 65_536;

  private static final int MINIMUM_WINDOW_BLOCK_COUNT = 4;
  private static final int MAXIMUM_WINDOW_BLOCK_COUNT = 32;
  private static final int MAXIMUM_QUEUED_COUNT = 256;

  private final Executor executor;
  private final Predicate<BlockId> isCached;
  private final Function<BlockId, @Nullable BlockResults> reader;
  private final Set<BlockId> queuedIds = ConcurrentHashMap.newKeySet();
  private final Map<BlockId, CompletableFuture<Void>> runningReads = new ConcurrentHashMap<>();

  /** {@code reader} reads a block into the cache that {@code isCached} tests. */
  ReadAhead(
      Executor executor,
      Predicate<BlockId> isCached,
      Function<BlockId, @Nullable BlockResults> reader) {
    this.executor = executor;
    this.isCached = isCached;
    this.reader = reader;
  }

  /**
   * Queues the blocks that follow {@code current}, and then passes each to {@code preparation}.
   *
   * @param findId gives the scan's block at a height, or null above its end
   */
  void queueBlocks(
      BlockHeader current,
      LongFunction<@Nullable BlockId> findId,
      Consumer<BlockResults> preparation) {
    int blockCount =
        Math.clamp(
            WINDOW_RESULT_COUNT / Math.max(1, current.resultCount()),
            MINIMUM_WINDOW_BLOCK_COUNT,
            MAXIMUM_WINDOW_BLOCK_COUNT);
    Deque<BlockId> ids = new ArrayDeque<>();
    for (long height = current.height() + blockCount; height > current.height(); height--) {
      BlockId id = findId.apply(height);
      if (id != null) {
        // The call that queued this block has also queued the lower ones.
        if (queuedIds.contains(id) || isCached.test(id)) {
          break;
        }
        ids.addFirst(id);
      }
    }
    for (BlockId id : ids) {
      if (queuedIds.size() < MAXIMUM_QUEUED_COUNT && queuedIds.add(id)) {
        executor.execute(() -> prepareBlock(id, preparation));
      }
    }
  }

  /** Waits for a read of {@code id} that has started. Such a read never waits for the archive. */
  void awaitRead(BlockId id) {
    CompletableFuture<Void> read = runningReads.get(id);
    if (read != null) {
      read.join();
    }
  }

  private void prepareBlock(BlockId id, Consumer<BlockResults> preparation) {
    ArchiveWaits.forbidWaits();
    CompletableFuture<Void> read = new CompletableFuture<>();
    runningReads.put(id, read);
    BlockResults block;
    try {
      block = reader.apply(id);
    } catch (RuntimeException _) {
      // The scan's own read reports the cause.
      return;
    } finally {
      runningReads.remove(id);
      queuedIds.remove(id);
      read.complete(null);
    }
    if (block != null) {
      preparation.accept(block);
    }
  }
}
