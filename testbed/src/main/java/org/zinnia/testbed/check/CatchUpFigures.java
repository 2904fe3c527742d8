package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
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
 * @param restartSeconds until the replica votes and accepts writes
 * @param backfillSeconds until it also holds the whole history
 */
public record CatchUpFigures(
    @Nullable Double restartSeconds,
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
    return new CatchUpFigures(
        findLongestDelay(
            timelines,
            startMicros,
            sample -> sample.state() == ReplicaState.ACTIVE && sample.isSigning()),
        findLongestDelay(timelines, startMicros, StatusSample::isHealthy),
        divergence.getByteCount(),
        divergence.getDisplacedBlockCount());
  }

  /** Attributes each process to the last start event before its first sample. */
  private static @Nullable Double findLongestDelay(
      List<StatusTimeline> timelines, long[] startMicros, Predicate<StatusSample> condition) {
    return timelines.stream()
        .flatMap(timeline -> timeline.splitByProcess().stream().skip(1))
        .flatMap(samples -> findDelay(samples, startMicros, condition).stream())
        .max(Double::compare)
        .orElse(null);
  }

  private static Optional<Double> findDelay(
      List<StatusSample> samples, long[] startMicros, Predicate<StatusSample> condition) {
    return Arrays.stream(startMicros)
        .filter(micros -> micros <= samples.getFirst().timeMicros())
        .boxed()
        .max(Long::compare)
        .flatMap(
            originMicros ->
                samples.stream()
                    .filter(condition)
                    .findFirst()
                    .map(sample -> (double) (sample.timeMicros() - originMicros) / 1e6));
  }
}
