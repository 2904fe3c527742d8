package org.zinnia.node.gateway.common;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.node.host.ThreadScheduling;

/** Starts and stops the threads of the gateway API. */
public final class GatewayThreads {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayThreads.class);
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  private GatewayThreads() {}

  /** Closes the connections of {@code loops}. */
  public static void stopLoops(EventLoopGroup loops) {
    loops
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** After {@link #stopScheduler}, new tasks are dropped. */
  public static ScheduledThreadPoolExecutor createScheduler(String threadName, int threadCount) {
    return createScheduler(new DefaultThreadFactory(threadName, true), threadCount);
  }

  /**
   * The same with threads that yield to all others. A scheduler to which they pass tasks must have
   * started its threads, which would otherwise inherit that priority.
   */
  public static ScheduledThreadPoolExecutor createLowPriorityScheduler(
      String threadName, int threadCount) {
    return createScheduler(
        ThreadScheduling.createLowPriorityFactory(
            threadName, ThreadScheduling.BACKGROUND_NICE_INCREMENT),
        threadCount);
  }

  /** The same at the priority of the threads that check signatures. */
  public static ScheduledThreadPoolExecutor createWorkerScheduler(
      String threadName, int threadCount) {
    return createScheduler(
        ThreadScheduling.createLowPriorityFactory(
            threadName, ThreadScheduling.WORKER_NICE_INCREMENT),
        threadCount);
  }

  static ScheduledThreadPoolExecutor createScheduler(ThreadFactory factory, int threadCount) {
    ScheduledThreadPoolExecutor scheduler =
        new ScheduledThreadPoolExecutor(
            threadCount, factory, new ThreadPoolExecutor.DiscardPolicy());
    scheduler.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return scheduler;
  }

  /** Does not interrupt, because an interrupt closes the file channel that a thread is reading. */
  public static void stopScheduler(ScheduledThreadPoolExecutor scheduler) {
    scheduler.shutdown();
    scheduler.getQueue().clear();
    if (!Uninterruptibles.awaitTerminationUninterruptibly(
        scheduler, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      LOGGER.warn(
          "a gateway thread is still running {} s after the shutdown", SHUTDOWN_TIMEOUT_SECONDS);
    }
  }
}
