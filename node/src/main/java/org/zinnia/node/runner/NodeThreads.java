package org.zinnia.node.runner;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.zinnia.io.NettyTransport;

/**
 * The threads of one node; journal/threading.md gives the reasons.
 *
 * @param coreLoop runs the replica
 * @param ioGroup runs sockets, TLS, decoding and the signature checks of batches
 * @param syncExecutor runs fsync, and closes the storage after the last one
 * @param backgroundExecutor runs state hashing and disk reads
 * @param maintenanceExecutor builds verifier tables, watches the free disk space and archives
 */
public record NodeThreads(
    EventLoop coreLoop,
    EventLoopGroup ioGroup,
    ExecutorService syncExecutor,
    ExecutorService backgroundExecutor,
    ScheduledExecutorService maintenanceExecutor) {
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 10;
  private static final Duration MAXIMUM_POLL_DEFERRAL = Duration.ofMillis(3);

  public static NodeThreads create(int workerCount) {
    EventLoopGroup coreGroup =
        workerCount == 0
            ? NettyTransport.createDeferringLoops("zinnia-core", 1, MAXIMUM_POLL_DEFERRAL, false)
            : NettyTransport.createEventLoops("zinnia-core", 1);
    return new NodeThreads(
        coreGroup.next(),
        workerCount == 0
            ? coreGroup
            : NettyTransport.createEventLoops("zinnia-worker", workerCount),
        Executors.newSingleThreadExecutor(
            new DefaultThreadFactory("zinnia-sync", true, Thread.MAX_PRIORITY)),
        Executors.newFixedThreadPool(
            2 + workerCount / 2,
            new DefaultThreadFactory("zinnia-background", true, Thread.MIN_PRIORITY)),
        Executors.newScheduledThreadPool(3, new DefaultThreadFactory("zinnia-maintenance", true)));
  }

  /** Returns false if the node has stopped. */
  boolean runOnCore(Runnable task) {
    try {
      coreLoop.execute(task);
      return true;
    } catch (RejectedExecutionException exception) {
      return false;
    }
  }

  /**
   * Waits for queued work. No thread is interrupted, because that closes the files that it uses.
   */
  public void shutDown() {
    ioGroup
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly();
    coreLoop
        .parent()
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly();
    maintenanceExecutor.close();
    backgroundExecutor.close();
    syncExecutor.close();
  }
}
