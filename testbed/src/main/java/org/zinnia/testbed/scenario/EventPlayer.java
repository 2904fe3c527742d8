package org.zinnia.testbed.scenario;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.zinnia.testbed.record.WallClock;

/** Gives a scenario's events to a handler at their times, on its own thread. */
public final class EventPlayer implements AutoCloseable {
  private final FutureTask<Boolean> task;

  @FunctionalInterface
  public interface Handler {
    void applyEvent(Event event) throws IOException;
  }

  /** {@code startMicros} is the start of the load. */
  public EventPlayer(Scenario scenario, long startMicros, Handler handler) {
    task =
        new FutureTask<>(
            () -> {
              for (Scenario.TimedEvent timed : scenario.events()) {
                WallClock.sleepUntil(startMicros + scenario.getOffsetMicros(timed));
                handler.applyEvent(timed.event());
              }
              return true;
            });
    Thread.ofPlatform().name("event-player").daemon().start(task);
  }

  /** Returns whether every event has been played, and throws the failure of one. */
  public boolean isFinished() throws ExecutionException, InterruptedException {
    return task.isDone() && task.get();
  }

  @Override
  public void close() {
    task.cancel(true);
  }
}
