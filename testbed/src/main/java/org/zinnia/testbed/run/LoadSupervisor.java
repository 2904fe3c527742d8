package org.zinnia.testbed.run;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.zinnia.testbed.load.LoadGenerator;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.scenario.EventPlayer;
import org.zinnia.testbed.scenario.Scenario;

/** Runs a load until it has drained, or until the scenario's drain time is over. */
public record LoadSupervisor(Scenario scenario, LoadGenerator load, RunObserver observer) {
  private static final long TICK_MICROS = 1_000_000;

  /** What the supervisor knows of the replicas. */
  public interface ClusterView {
    /** For a load that runs apart from the replicas. */
    ClusterView NONE = new ClusterView() {};

    /** Returns the player of the replicas' events, if it runs in this process. */
    default @Nullable EventPlayer getPlayer() {
      return null;
    }

    default List<StatusSample> readStatuses() throws IOException {
      return List.of();
    }

    /** Takes the steps that a replica's status asks for. Returns when the last one ended, or 0. */
    default long playOperatorSteps() throws IOException, InterruptedException, ExecutionException {
      return 0;
    }

    /**
     * Returns whether the events are over and the replicas have converged; throws if an event
     * failed.
     */
    default boolean isSettled() throws IOException, InterruptedException, ExecutionException {
      return true;
    }
  }

  public LoadGenerator.Summary runLoad(long startMicros, ClusterView cluster)
      throws IOException, InterruptedException, ExecutionException {
    load.startLoad(startMicros, cluster.getPlayer());
    long warmupEndMicros = startMicros + scenario.load().getWarmupMicros();
    long deadlineMicros = startMicros + scenario.getDeadlineOffsetMicros();
    long previousMicros = startMicros;
    long previousSavedCount = 0;
    for (boolean isDone = false; !isDone && previousMicros < deadlineMicros; ) {
      WallClock.sleepUntil(
          previousMicros + TICK_MICROS - (previousMicros - startMicros) % TICK_MICROS);
      long nowMicros = WallClock.getMicros();
      LoadGenerator.Counts counts = load.getCounts();
      observer.onProgress(
          new RunProgress(
              (double) (nowMicros - warmupEndMicros) / 1e6,
              counts,
              (double) (counts.savedCount() - previousSavedCount)
                  * 1e6
                  / (double) (nowMicros - previousMicros),
              cluster.readStatuses(),
              load.findCommonError()));
      previousMicros = nowMicros;
      previousSavedCount = counts.savedCount();
      deadlineMicros =
          Math.max(
              deadlineMicros,
              cluster.playOperatorSteps() + Math.round(scenario.drainSeconds() * 1e6));
      boolean isDrained = load.isDrained();
      isDone = cluster.isSettled() && isDrained;
    }
    return load.finishLoad();
  }
}
