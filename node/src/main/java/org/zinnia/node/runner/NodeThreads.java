package org.zinnia.node.runner;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.zinnia.io.NettyTransport;
import org.zinnia.node.host.ThreadScheduling;

/**
 * The threads of one node; journal/threading.md gives the reasons.
 *
 * @param coreLoop runs the replica
 * @param ioGroup runs sockets, encryption and decoding
 * @param signatureExecutor checks the signatures of batches
 * @param signatureTaskLimit the tasks that keep {@code signatureExecutor} busy
 * @param hashThreads take part in the results tree of a block
 * @param syncExecutor runs fsync, and closes the storage after the last one
 * @param backgroundExecutor runs state hashing and disk reads
 * @param recoveryExecutor executes and indexes the branches of a fork
 * @param peerReadExecutor reads the store for peers
 * @param maintenanceExecutor builds verifier tables and watches the free disk space
 */
public record NodeThreads(
    EventLoop coreLoop,
    EventLoopGroup ioGroup,
    Executor signatureExecutor,
    int signatureTaskLimit,
    HelperThreads hashThreads,
    ExecutorService syncExecutor,
    ExecutorService backgroundExecutor,
    ExecutorService recoveryExecutor,
    PeerReadExecutor peerReadExecutor,
    ScheduledExecutorService maintenanceExecutor) {
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 10;

  /** In a virtual machine, waking a thread costs more than handling ten packets. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** The queued tasks outlast the execution of a full block, during which the core adds none. */
  private static final int SIGNATURE_TASKS_PER_WORKER = 4;

  /** Sockets take a fraction of the time that signatures take, and each loop adds wake-ups. */
  private static final int WORKERS_PER_SOCKET_LOOP = 4;

  /** Two threads hash a block in less time than the core takes to execute it. */
  private static final int HASH_THREAD_COUNT = 2;

  public static NodeThreads create(int workerCount) {
    EventLoopGroup coreGroup =
        workerCount == 0
            ? NettyTransport.createPollingLoops("zinnia-core", 1, POLL_INTERVAL)
            : NettyTransport.createEventLoops("zinnia-core", 1);
    NodeThreads threads =
        new NodeThreads(
            coreGroup.next(),
            workerCount == 0
                ? coreGroup
                : NettyTransport.createPollingLoops(
                    "zinnia-peer",
                    Math.ceilDiv(workerCount, WORKERS_PER_SOCKET_LOOP),
                    POLL_INTERVAL),
            // A scheduled task waits for the next poll, where an executed one would starve the
            // sockets.
            workerCount == 0
                ? task -> coreGroup.schedule(task, 0, TimeUnit.NANOSECONDS)
                : Executors.newFixedThreadPool(
                    workerCount,
                    ThreadScheduling.createLowPriorityFactory(
                        "zinnia-worker", ThreadScheduling.WORKER_NICE_INCREMENT)),
            Math.max(1, SIGNATURE_TASKS_PER_WORKER * workerCount),
            new HelperThreads("zinnia-hash", Math.min(workerCount, HASH_THREAD_COUNT)),
            Executors.newSingleThreadExecutor(
                new DefaultThreadFactory("zinnia-sync", true, Thread.MAX_PRIORITY)),
            Executors.newFixedThreadPool(
                2 + workerCount / 2,
                new DefaultThreadFactory("zinnia-background", true, Thread.MIN_PRIORITY)),
            Executors.newFixedThreadPool(2, new DefaultThreadFactory("zinnia-recovery", true)),
            new PeerReadExecutor(),
            Executors.newScheduledThreadPool(
                3, new DefaultThreadFactory("zinnia-maintenance", true)));
    if (workerCount > 0) {
      threads.maintenanceExecutor.execute(threads::shortenSlices);
    }
    return threads;
  }

  /** Each vote passes through these threads, which would otherwise wait behind the workers. */
  private void shortenSlices() {
    List<Executor> executors = new ArrayList<>(List.of(coreLoop, syncExecutor));
    ioGroup.forEach(executors::add);
    ThreadScheduling.shortenSlices(executors);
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
    if (signatureExecutor instanceof ExecutorService workers) {
      workers.close();
    }
    hashThreads.close();
    maintenanceExecutor.close();
    backgroundExecutor.close();
    recoveryExecutor.close();
    peerReadExecutor.close();
    syncExecutor.close();
  }
}
