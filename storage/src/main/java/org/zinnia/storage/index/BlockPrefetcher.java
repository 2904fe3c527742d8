package org.zinnia.storage.index;

import java.io.Closeable;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.cache.BoundedCache;
import org.zinnia.protocol.chain.BlockId;

/** Reads and decodes blocks ahead of a sequential reader. Each result is handed over once. */
final class BlockPrefetcher implements Closeable {
  private static final int CAPACITY_BYTES = 32 << 20;
  private static final int THREAD_COUNT = 4;
  private static final int QUEUE_LENGTH = 64;

  private record Read(int length, CompletableFuture<@Nullable FullBlock> result) {}

  private final BoundedCache<BlockId, Read> reads =
      new BoundedCache<>(CAPACITY_BYTES, Read::length);

  private final ExecutorService executor =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(QUEUE_LENGTH),
          Thread.ofPlatform().name("storage-prefetch").daemon().factory());

  void startRead(BlockId id, int length, Supplier<@Nullable FullBlock> reader) {
    if (reads.getValue(id) == null) {
      try {
        reads.putValue(id, new Read(length, CompletableFuture.supplyAsync(reader, executor)));
      } catch (RejectedExecutionException _) {
        // The queue is full or the store is closed, so the block is read on demand.
      }
    }
  }

  /** Runs optional reads. They are skipped if the queue is full or the store is closed. */
  void runTask(Runnable task) {
    try {
      var _ = executor.submit(task);
    } catch (RejectedExecutionException _) {
      // The next reader of those blocks does the same reads.
    }
  }

  /** Returns null if no read was started or it failed; the caller's own read reports the cause. */
  @Nullable FullBlock takeBlock(BlockId id) {
    Read read = reads.removeValue(id);
    return read == null ? null : read.result.exceptionally(_ -> null).join();
  }

  @Override
  public void close() {
    executor.close();
  }
}
