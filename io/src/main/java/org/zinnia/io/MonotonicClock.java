package org.zinnia.io;

import io.netty.channel.EventLoop;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Whole milliseconds. Timers that are due in the same millisecond share one thread wake-up. */
public final class MonotonicClock {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private MonotonicClock() {}

  public static long getMillis() {
    return Math.floorDiv(System.nanoTime(), NANOS_PER_MILLI);
  }

  public static long getMicros() {
    return Math.floorDiv(System.nanoTime(), 1000);
  }

  /** Runs {@code task} when that millisecond starts, and not before the loop has polled for I/O. */
  public static ScheduledFuture<?> scheduleAt(EventLoop loop, long deadlineMillis, Runnable task) {
    return loop.schedule(
        task, deadlineMillis * NANOS_PER_MILLI - System.nanoTime(), TimeUnit.NANOSECONDS);
  }
}
