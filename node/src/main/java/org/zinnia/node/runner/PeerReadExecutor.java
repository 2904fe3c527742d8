package org.zinnia.node.runner;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.zinnia.storage.archive.ArchiveWaits;

/**
 * Reads the store for peers. A slow object store can occupy only some of the threads, and each for
 * a bounded time, so the requests for recent blocks are still answered.
 */
public final class PeerReadExecutor implements Executor, AutoCloseable {
  private static final int THREAD_COUNT = 8;

  /** One peer's window of block requests. */
  private static final int MAXIMUM_WAITING_COUNT = 6;

  /** A task starts no object read after this time, and answers with the blocks that it has. */
  private static final long TASK_NANOS = 1_000_000_000;

  private final ExecutorService executor =
      Executors.newFixedThreadPool(
          THREAD_COUNT, new DefaultThreadFactory("zinnia-peer-read", true, Thread.MIN_PRIORITY));
  private final Semaphore waitPermits = new Semaphore(MAXIMUM_WAITING_COUNT);

  @Override
  public void execute(Runnable task) {
    executor.execute(() -> runTask(task));
  }

  @Override
  public void close() {
    executor.close();
  }

  private void runTask(Runnable task) {
    long startNanos = System.nanoTime();
    AtomicBoolean hasPermit = new AtomicBoolean();
    ArchiveWaits.setCondition(
        () -> {
          hasPermit.set(hasPermit.get() || waitPermits.tryAcquire());
          return hasPermit.get() && System.nanoTime() - startNanos < TASK_NANOS;
        });
    try {
      task.run();
    } finally {
      waitPermits.release(hasPermit.get() ? 1 : 0);
    }
  }
}
