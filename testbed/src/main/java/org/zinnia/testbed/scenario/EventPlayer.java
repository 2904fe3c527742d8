package org.zinnia.testbed.scenario;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.zinnia.testbed.record.WallClock;

/**
 * Gives a scenario's events to a handler at their times, on its own thread. If an {@link
 * Event.Wait} ends late, the events up to the next change of seats are as much later.
 */
public final class EventPlayer implements AutoCloseable {
  /** Each completes when its event begins, with the time that it was due. */
  private final List<CompletableFuture<Scenario.TimedEvent>> starts;

  /** The indexes of the events that directly follow an {@link Event.AwaitFork}. */
  private final int[] indexesAfterForkWaits;

  private final Scenario scenario;
  private final FutureTask<Boolean> task;

  @FunctionalInterface
  public interface Handler {
    void applyEvent(Event event) throws IOException;
  }

  /** {@code startMicros} is the start of the load. */
  public EventPlayer(Scenario scenario, long startMicros, Handler handler) {
    this.scenario = scenario;
    indexesAfterForkWaits =
        IntStream.range(1, scenario.events().size())
            .filter(index -> scenario.events().get(index - 1).event() instanceof Event.AwaitFork)
            .toArray();
    starts =
        scenario.events().stream().map(_ -> new CompletableFuture<Scenario.TimedEvent>()).toList();
    task = startTask(() -> playEvents(scenario, startMicros, handler));
  }

  /** Gives {@code handler} each event when {@code leader} begins it. */
  public EventPlayer(EventPlayer leader, Handler handler) {
    scenario = leader.scenario;
    indexesAfterForkWaits = leader.indexesAfterForkWaits;
    starts = leader.starts;
    task =
        startTask(
            () -> {
              for (CompletableFuture<Scenario.TimedEvent> start : starts) {
                handler.applyEvent(start.get().event());
              }
              return true;
            });
  }

  /** Returns whether every event has been played, and throws the failure of one. */
  public boolean isFinished() throws ExecutionException, InterruptedException {
    return task.isDone() && task.get();
  }

  /** Returns the events that have begun, with their times after any delay. */
  public List<Scenario.TimedEvent> listPlayedEvents() {
    return starts.stream().filter(CompletableFuture::isDone).map(CompletableFuture::join).toList();
  }

  /**
   * Returns the time of a transfer that is planned at {@code offsetMicros}. One that is planned
   * with or after the event that follows an {@link Event.AwaitFork} waits for that event, and has
   * its delay. Otherwise a slow fork would outlast the load.
   */
  public long awaitTransferOffset(long offsetMicros) throws InterruptedException {
    long delayMicros = 0;
    for (int index : indexesAfterForkWaits) {
      long plannedMicros = scenario.getOffsetMicros(scenario.events().get(index));
      if (offsetMicros >= plannedMicros) {
        delayMicros = scenario.getOffsetMicros(awaitStart(index)) - plannedMicros;
      }
    }
    return offsetMicros + delayMicros;
  }

  @Override
  public void close() {
    task.cancel(true);
  }

  private Scenario.TimedEvent awaitStart(int index) throws InterruptedException {
    try {
      return starts.get(index).get();
    } catch (ExecutionException exception) {
      throw new IllegalStateException("the event at index=" + index + " did not begin", exception);
    }
  }

  private boolean playEvents(Scenario scenario, long startMicros, Handler handler)
      throws IOException, InterruptedException {
    double delaySeconds = 0;
    double dueSeconds = Double.NEGATIVE_INFINITY;
    for (int index = 0; index < starts.size(); index++) {
      Scenario.TimedEvent planned = scenario.events().get(index);
      dueSeconds = Math.max(dueSeconds, planned.atSeconds() + delaySeconds);
      var due = new Scenario.TimedEvent(dueSeconds, planned.event());
      WallClock.sleepUntil(startMicros + scenario.getOffsetMicros(due));
      starts.get(index).complete(due);
      handler.applyEvent(due.event());
      if (due.event() instanceof Event.Wait) {
        delaySeconds =
            (double) (WallClock.getMicros() - startMicros - scenario.getOffsetMicros(planned))
                / 1e6;
      } else if (due.event() instanceof Event.ChangeSeats) {
        delaySeconds = 0;
      }
    }
    return true;
  }

  private static FutureTask<Boolean> startTask(Callable<Boolean> callable) {
    FutureTask<Boolean> started = new FutureTask<>(callable);
    Thread.ofPlatform().name("event-player").daemon().start(started);
    return started;
  }
}
