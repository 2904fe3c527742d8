package org.zinnia.client.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.ClientLoop;

/**
 * An event loop with a coarse timer. All tasks of one tick share one wake-up, and run in the order
 * in which they were scheduled.
 */
public final class NettyLoop implements ClientLoop {
  public static final long TICK_MILLIS = 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(NettyLoop.class);
  private static final long ORIGIN_NANOS = System.nanoTime();

  /** Background tasks get at least this fraction of the time that the other work takes. */
  private static final int BACKGROUND_SHARE_DIVISOR = 3;

  private static final ThreadLocal<Boolean> IS_LOOP_THREAD = ThreadLocal.withInitial(() -> false);

  private final EventLoop eventLoop;
  private final NavigableMap<Long, List<Runnable>> tasksByMillis = new TreeMap<>();
  private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  private boolean isBackgroundScheduled;

  public NettyLoop(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    eventLoop.execute(() -> IS_LOOP_THREAD.set(true));
  }

  /**
   * Throws on the thread of any loop, where {@code action} would stall every client of that loop.
   */
  public static void requireBlockingAllowed(String action) {
    if (IS_LOOP_THREAD.get()) {
      throw new IllegalStateException(
          action
              + " blocks, and this thread is an event loop of the client library; in a listener or a future's callback, pass the work to an executor, as with thenAcceptAsync");
    }
  }

  @Override
  public long getNowMillis() {
    return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
  }

  @Override
  public RandomGenerator getRandom() {
    return ThreadLocalRandom.current();
  }

  @Override
  public boolean isCurrentThread() {
    return eventLoop.inEventLoop();
  }

  @Override
  public boolean isClosed() {
    return eventLoop.isShuttingDown();
  }

  @Override
  public void runAndWait(Runnable task) {
    if (isCurrentThread()) {
      task.run();
    } else if (!isClosed()) {
      eventLoop.submit(task).awaitUninterruptibly();
    }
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

  @Override
  public void scheduleAt(long timeMillis, Runnable task) {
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

  @Override
  public void executeInBackground(Runnable task) {
    backgroundTasks.add(task);
    scheduleBackgroundTasks();
  }

  /** Netty runs a timer only after it has polled the sockets, and a plain task at once. */
  private void scheduleBackgroundTasks() {
    if (!isBackgroundScheduled && !backgroundTasks.isEmpty() && !isClosed()) {
      isBackgroundScheduled = true;
      long scheduledNanos = System.nanoTime();
      eventLoop.schedule(() -> runBackgroundTasks(scheduledNanos), 0, TimeUnit.NANOSECONDS);
    }
  }

  private void runBackgroundTasks(long scheduledNanos) {
    long startNanos = System.nanoTime();
    long budgetNanos = (startNanos - scheduledNanos) / BACKGROUND_SHARE_DIVISOR;
    try {
      do {
        runTask(backgroundTasks.remove());
      } while (!backgroundTasks.isEmpty() && System.nanoTime() - startNanos < budgetNanos);
    } finally {
      isBackgroundScheduled = false;
      scheduleBackgroundTasks();
    }
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException exception) {
      LOGGER.error("a scheduled client task failed", exception);
    }
  }

  private void runTasks(long dueMillis) {
    while (!eventLoop.isShuttingDown()
        && !tasksByMillis.isEmpty()
        && tasksByMillis.firstKey() <= dueMillis) {
      tasksByMillis.pollFirstEntry().getValue().forEach(NettyLoop::runTask);
    }
  }
}
