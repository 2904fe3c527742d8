package org.zinnia.storage.index;

import java.io.Closeable;
import java.util.HashSet;
import java.util.Set;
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
import org.zinnia.protocol.memory.HeapShare;
import org.zinnia.storage.archive.ArchiveWaits;

/** Reads and decodes blocks ahead of a sequential reader. Each result is handed over once. */
final class BlockPrefetcher implements Closeable {
  private static final int THREAD_COUNT = 4;
  private static final int QUEUE_LENGTH = 64;
  private static final int MAXIMUM_ARCHIVE_READ_COUNT = 8;

  private record Read(int length, CompletableFuture<@Nullable FullBlock> result) {}

  private final BoundedCache<BlockId, Read> reads =
      new BoundedCache<>(HeapShare.PREFETCHED_BLOCKS::getBytes, Read::length);

  private final ExecutorService executor =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(QUEUE_LENGTH),
          task ->
              Thread.ofPlatform()
                  .name("storage-prefetch")
                  .daemon()
                  .unstarted(
                      () -> {
                        // The core thread waits for these reads.
                        ArchiveWaits.forbidWaits();
                        task.run();
                      }));

  private final Set<Object> archiveReads = new HashSet<>();

  void startRead(BlockId id, int length, Supplier<@Nullable FullBlock> reader) {
    if (reads.getValue(id) == null) {
      try {
        reads.putValue(id, new Read(length, CompletableFuture.supplyAsync(reader, executor)));
      } catch (RejectedExecutionException _) {
        // The queue is full or the store is closed, so the block is read on demand.
      }
    }
  }

  /** Runs {@code read} on its own thread, unless one with {@code key} or too many are running. */
  synchronized void startArchiveRead(Object key, Runnable read) {
    if (archiveReads.size() < MAXIMUM_ARCHIVE_READ_COUNT && archiveReads.add(key)) {
      CompletableFuture.runAsync(read, Thread.ofVirtual().name("storage-archive-read")::start)
          .whenComplete((_, _) -> finishArchiveRead(key));
    }
  }

  private synchronized void finishArchiveRead(Object key) {
    archiveReads.remove(key);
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

  void discardRead(BlockId id) {
    reads.removeValue(id);
  }

  @Override
  public void close() {
    executor.close();
  }
}
