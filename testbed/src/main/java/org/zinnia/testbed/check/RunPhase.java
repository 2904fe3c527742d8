package org.zinnia.testbed.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Scenario;

/** A part of a run, with the latencies of the transfers that were scheduled in it. */
public record RunPhase(
    String name,
    long startMicros,
    long endMicros,
    BankLatencies savedLatencies,
    BankLatencies finalLatencies) {
  /** A scenario can have hundreds of phases, so their histograms are small. */
  private static final int SIGNIFICANT_DIGIT_COUNT = 2;

  /**
   * Returns the phases by their start. They begin at the {@code phase} events, or at all events of
   * a scenario without those.
   */
  static NavigableMap<Long, RunPhase> splitRun(CheckInput input, RunWindow window) {
    List<Scenario.TimedEvent> events =
        input.scenario() == null ? List.of() : input.scenario().events();
    boolean hasNames = events.stream().anyMatch(timed -> timed.event() instanceof Event.Phase);
    NavigableMap<Long, String> names = new TreeMap<>();
    for (Scenario.TimedEvent timed : events) {
      if (timed.event() instanceof Event.Phase phase) {
        names.put(window.toMicros(timed), phase.name());
      } else if (!hasNames) {
        names.merge(
            window.toMicros(timed),
            timed.event().formatDescription(),
            (first, second) -> first + "; " + second);
      }
    }
    names.putIfAbsent(window.warmupEndMicros(), "start");
    names.tailMap(window.loadEndMicros()).clear();
    NavigableMap<Long, RunPhase> phases = new TreeMap<>();
    names.forEach(
        (startMicros, name) ->
            phases.put(
                startMicros,
                new RunPhase(
                    name,
                    startMicros,
                    Objects.requireNonNullElse(
                        names.higherKey(startMicros), window.loadEndMicros()),
                    new BankLatencies(input.shape(), SIGNIFICANT_DIGIT_COUNT),
                    new BankLatencies(input.shape(), SIGNIFICANT_DIGIT_COUNT))));
    return phases;
  }

  /** Returns the first sample of each leader, from the honest replica that reported the most. */
  public List<StatusSample> listLeaders(CheckResult result) {
    return streamHonestTimelines(result)
        .map(this::listLeaders)
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  private List<StatusSample> listLeaders(StatusTimeline timeline) {
    List<StatusSample> leaders = new ArrayList<>();
    streamSamples(timeline)
        .filter(sample -> sample.leader() >= 0 && sample.state() != ReplicaState.SYNCING)
        .forEachOrdered(
            sample -> {
              if (leaders.isEmpty() || leaders.getLast().leader() != sample.leader()) {
                leaders.add(sample);
              }
            });
    return leaders;
  }

  /** Returns the highest resident size that an honest replica's process had reached by the end. */
  public long findPeakResidentBytes(CheckResult result) {
    return streamHonestTimelines(result)
        .flatMap(this::streamSamples)
        .mapToLong(sample -> sample.usage().peakResidentBytes())
        .max()
        .orElse(0);
  }

  /** Returns the mean number of cores that a running honest replica used. */
  public double computeReplicaCores(CheckResult result) {
    return streamHonestTimelines(result)
            .mapToLong(
                timeline ->
                    timeline.sumIncrease(
                        sample -> sample.usage().cpuMicros(), startMicros, endMicros))
            .filter(cpuMicros -> cpuMicros > 0)
            .average()
            .orElse(0)
        / (double) (endMicros - startMicros);
  }

  private Stream<StatusSample> streamSamples(StatusTimeline timeline) {
    return timeline.getSamples().stream()
        .filter(sample -> sample.timeMicros() >= startMicros && sample.timeMicros() < endMicros);
  }

  private static Stream<StatusTimeline> streamHonestTimelines(CheckResult result) {
    return Arrays.stream(result.input().getHonestReplicas().toArray())
        .mapToObj(result.timelines()::get);
  }
}
