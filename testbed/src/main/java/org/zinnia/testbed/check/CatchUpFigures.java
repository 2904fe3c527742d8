package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Scenario;

/**
 * What replicas had to catch up with, and how long that took. The times are the longest over the
 * processes that {@code start} events launched, and null if none reached the state.
 *
 * @param restartSecondsByEvent for each start event, until its replicas vote and accept writes
 * @param backfillSeconds until it also holds the whole history
 */
public record CatchUpFigures(
    List<Double> restartSecondsByEvent,
    @Nullable Double backfillSeconds,
    long divergentBytes,
    long displacedBlockCount) {

  static CatchUpFigures computeFigures(
      CheckInput input,
      RunWindow window,
      List<StatusTimeline> timelines,
      DivergenceCounter divergence) {
    List<Scenario.TimedEvent> events =
        input.scenario() == null ? List.of() : input.scenario().events();
    long[] startMicros =
        events.stream()
            .filter(
                timed ->
                    timed.event() instanceof Event.ProcessFault fault
                        && fault.action() == Event.ProcessAction.START)
            .mapToLong(window::toMicros)
            .toArray();
    List<Double> restartSeconds =
        listLongestDelays(
            timelines,
            startMicros,
            sample -> sample.state() == ReplicaState.ACTIVE && sample.isSigning());
    return new CatchUpFigures(
        restartSeconds,
        findMaximum(listLongestDelays(timelines, startMicros, StatusSample::isHealthy)),
        divergence.getByteCount(),
        divergence.getDisplacedBlockCount());
  }

  public @Nullable Double restartSeconds() {
    return findMaximum(restartSecondsByEvent);
  }

  private static @Nullable Double findMaximum(List<Double> values) {
    return values.stream().max(Double::compare).orElse(null);
  }

  /** Attributes each process to the last start event before its first sample. */
  private static List<Double> listLongestDelays(
      List<StatusTimeline> timelines, long[] startMicros, Predicate<StatusSample> condition) {
    Map<Long, Double> secondsByEvent = new TreeMap<>();
    for (StatusTimeline timeline : timelines) {
      for (List<StatusSample> samples : timeline.splitByProcess().stream().skip(1).toList()) {
        OptionalLong origin =
            Arrays.stream(startMicros)
                .filter(micros -> micros <= samples.getFirst().timeMicros())
                .max();
        Optional<StatusSample> first = samples.stream().filter(condition).findFirst();
        if (origin.isPresent() && first.isPresent()) {
          double seconds = (double) (first.get().timeMicros() - origin.getAsLong()) / 1e6;
          secondsByEvent.merge(origin.getAsLong(), seconds, Math::max);
        }
      }
    }
    return List.copyOf(secondsByEvent.values());
  }
}
