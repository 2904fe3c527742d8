package org.zinnia.client;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** A thread with a monotonic clock and a timer. All state of one client belongs to one loop. */
public interface ClientLoop extends Executor {
  /** Returns a time that is never negative. The loops of one runtime share its origin. */
  long getNowMillis();

  /** Runs {@code task} on this loop from {@code timeMillis} on. Must be called on this loop. */
  void scheduleAt(long timeMillis, Runnable task);

  /**
   * Runs {@code task} later, and lets the loop's sockets, timers and other tasks go first. Such
   * tasks keep their order, and each should take only milliseconds. Must be called on this loop.
   */
  default void executeInBackground(Runnable task) {
    scheduleAt(getNowMillis() + 1, task);
  }

  /** Returns the source of jitter. Must be called on this loop. */
  RandomGenerator getRandom();

  /** Returns whether the calling thread is this loop's, and so must not wait for it. */
  boolean isCurrentThread();

  /** Returns whether this loop drops further tasks. */
  boolean isClosed();

  /** Runs {@code task} on this loop and waits for it, unless the loop is closed. */
  void runAndWait(Runnable task);
}
