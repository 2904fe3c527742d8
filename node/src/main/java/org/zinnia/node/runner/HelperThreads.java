package org.zinnia.node.runner;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads for optional work, of which they keep no backlog. There may be none. */
final class HelperThreads implements AutoCloseable {
  private final int threadCount;
  private final ExecutorService executor;

  HelperThreads(String name, int threadCount) {
    this.threadCount = threadCount;
    int capacity = Math.max(1, threadCount);
    executor =
        new ThreadPoolExecutor(
            capacity,
            capacity,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(capacity),
            new DefaultThreadFactory(name, true),
            new ThreadPoolExecutor.DiscardOldestPolicy());
  }

  /** Runs {@code work} up to once for each thread. */
  void shareWork(Runnable work) {
    for (int index = 0; index < threadCount; index++) {
      executor.execute(work);
    }
  }

  @Override
  public void close() {
    executor.close();
  }
}
