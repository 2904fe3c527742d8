package org.zinnia.client;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An event loop with a coarse timer. All tasks of one tick share one wake-up, and run in the order
 * in which they were scheduled.
 */
final class ClientLoop implements Executor {
  static final long TICK_MILLIS = 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(ClientLoop.class);
  private static final long ORIGIN_NANOS = System.nanoTime();

  private final EventLoop eventLoop;
  private final NavigableMap<Long, List<Runnable>> tasksByMillis = new TreeMap<>();

  ClientLoop(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Returns a monotonic time that is never negative. */
  static long getTimeMillis() {
    return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Drops {@code task} if the runtime is closed. */
  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException exception) {
      LOGGER.debug("dropped a task because the client runtime is closed");
    }
  }

  /**
   * Must be called on this loop. Runs {@code task} in the first tick from {@code timeMillis} on.
   */
  void scheduleAt(long timeMillis, Runnable task) {
    long dueMillis = Math.ceilDiv(timeMillis, TICK_MILLIS) * TICK_MILLIS;
    List<Runnable> tasks = tasksByMillis.get(dueMillis);
    if (tasks == null) {
      tasks = new ArrayList<>();
      tasksByMillis.put(dueMillis, tasks);
      long delayNanos = dueMillis * 1_000_000 - (System.nanoTime() - ORIGIN_NANOS);
      eventLoop.schedule(() -> runTasks(dueMillis), delayNanos, TimeUnit.NANOSECONDS);
    }
    tasks.add(task);
  }

  private void runTasks(long dueMillis) {
    while (!eventLoop.isShuttingDown()
        && !tasksByMillis.isEmpty()
        && tasksByMillis.firstKey() <= dueMillis) {
      for (Runnable task : tasksByMillis.pollFirstEntry().getValue()) {
        try {
          task.run();
        } catch (RuntimeException exception) {
          LOGGER.error("a scheduled client task failed", exception);
        }
      }
    }
  }
}
