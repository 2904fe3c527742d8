package org.zinnia.io;

import io.netty.channel.EventLoop;
import java.util.concurrent.ScheduledFuture;
import org.jspecify.annotations.Nullable;

/** Runs one task no later than the earliest requested time. Confined to its loop. */
public final class DeadlineTimer {
  private static final long MAXIMUM_DELAY_MILLIS = 60_000;

  private final EventLoop loop;
  private final Runnable task;
  private @Nullable ScheduledFuture<?> timer;
  private long deadlineMillis;

  public DeadlineTimer(EventLoop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  /** A later time does not postpone the timer, so the task must tolerate an early run. */
  public void requestRun(long requestedMillis) {
    if (timer != null) {
      if (deadlineMillis <= requestedMillis) {
        return;
      }
      timer.cancel(false);
    }
    long now = MonotonicClock.getMillis();
    deadlineMillis = Math.clamp(requestedMillis, now, now + MAXIMUM_DELAY_MILLIS);
    timer = MonotonicClock.scheduleAt(loop, deadlineMillis, this::runTask);
  }

  private void runTask() {
    timer = null;
    task.run();
  }
}
