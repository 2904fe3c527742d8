package org.zinnia.node.gateway.common;

import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/**
 * Decodes and hashes blocks for scans, at the priority of the workers, and below that after a
 * recovery. Thread-safe.
 */
public final class ReadAheadThreads implements Executor, AutoCloseable {
  /** Half of the processors, so that the others remain for new transfers. */
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

  private final BacklogPhase backlog;
  private final ScheduledThreadPoolExecutor threads =
      GatewayThreads.createWorkerScheduler("zinnia-gateway-read-ahead", THREAD_COUNT);
  private final ScheduledThreadPoolExecutor lowPriorityThreads =
      GatewayThreads.createLowPriorityScheduler("zinnia-gateway-read-ahead-low", THREAD_COUNT);

  public ReadAheadThreads(BacklogPhase backlog) {
    this.backlog = backlog;
    threads.prestartAllCoreThreads();
  }

  @Override
  public void execute(Runnable task) {
    (backlog.hasLowReadPriority() ? lowPriorityThreads : threads).execute(task);
  }

  @Override
  public void close() {
    GatewayThreads.stopScheduler(threads);
    GatewayThreads.stopScheduler(lowPriorityThreads);
  }
}
