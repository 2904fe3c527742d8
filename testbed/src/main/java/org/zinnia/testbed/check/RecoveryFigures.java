package org.zinnia.testbed.check;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Scenario;

/**
 * Seconds from the event that exposes the first fork: {@code reveal} for a hidden certificate, and
 * {@code heal} otherwise. A figure is null if there was no such event or its end was not reached.
 *
 * @param longestWaitSeconds the longest time to a receipt of a transfer sent from that event on
 * @param feedCurrentSecondsByBank when the recorded feeds of each bank had caught up
 * @param signaturesBackfilledSeconds when the last honest replica had closed its signature gap
 * @param isDetectedEarly whether an honest replica froze before that event
 * @param resyncBytes the most bytes that one honest replica fetched from that event, or from the
 *     start of the load, to the end
 */
public record RecoveryFigures(
    @Nullable Double detectionSeconds,
    @Nullable Double recoverySeconds,
    @Nullable Double backlogClearedSeconds,
    @Nullable Double receiptsReplacedSeconds,
    @Nullable Double longestWaitSeconds,
    NavigableMap<Integer, @Nullable Double> feedCurrentSecondsByBank,
    @Nullable Double signaturesBackfilledSeconds,
    boolean isDetectedEarly,
    long resyncBytes) {

  /** Returns when the last feed had caught up, or null if one never had. */
  public @Nullable Double findFeedsCurrentSeconds() {
    return feedCurrentSecondsByBank.isEmpty() || feedCurrentSecondsByBank.containsValue(null)
        ? null
        : feedCurrentSecondsByBank.values().stream()
            .mapToDouble(Objects::requireNonNull)
            .max()
            .orElseThrow();
  }

  /** {@code resumeMicrosByEpoch} has the time of each epoch's first receipt for a new transfer. */
  static RecoveryFigures computeFigures(
      CheckInput input,
      RunWindow window,
      List<StatusTimeline> honestTimelines,
      TrafficFigures traffic,
      NavigableMap<Integer, Long> resumeMicrosByEpoch,
      @Nullable Long lastReplacementMicros,
      Map<Integer, @Nullable Long> feedCurrentMicrosByBank) {
    Scenario.TimedEvent exposure =
        input.scenario() == null ? null : findExposure(input.scenario().events());
    long originMicros = exposure == null ? window.startMicros() : window.toMicros(exposure);
    long resyncBytes =
        honestTimelines.stream()
            .mapToLong(
                timeline ->
                    timeline.sumIncrease(StatusSample::fetchedBytes, originMicros, Long.MAX_VALUE))
            .max()
            .orElse(0);
    if (exposure == null) {
      return new RecoveryFigures(
          null, null, null, null, null, new TreeMap<>(), null, false, resyncBytes);
    }
    Long detectionMicros =
        honestTimelines.stream()
            .flatMap(timeline -> findDetectionMicros(timeline, originMicros).stream())
            .max(Comparator.naturalOrder())
            .orElse(null);
    Long resumeMicros =
        resumeMicrosByEpoch.entrySet().stream()
            .filter(entry -> entry.getKey() > 0 && entry.getValue() >= originMicros)
            .map(Map.Entry::getValue)
            .findFirst()
            .orElse(null);
    Long backlogEndMicros =
        resumeMicros == null ? null : traffic.findBacklogEndMicros(resumeMicros);
    NavigableMap<Integer, @Nullable Double> feedSeconds = new TreeMap<>();
    feedCurrentMicrosByBank.forEach(
        (bank, micros) -> feedSeconds.put(bank, toSeconds(micros, originMicros)));
    return new RecoveryFigures(
        toSeconds(detectionMicros, originMicros),
        toSeconds(resumeMicros, originMicros),
        toSeconds(backlogEndMicros, originMicros),
        toSeconds(lastReplacementMicros, originMicros),
        traffic.findLongestWaitSeconds(originMicros),
        feedSeconds,
        toSeconds(findBackfillEndMicros(honestTimelines, window), originMicros),
        honestTimelines.stream()
            .flatMap(timeline -> timeline.getSamples().stream())
            .anyMatch(
                sample ->
                    sample.isFrozen()
                        && sample.timeMicros()
                            < originMicros - StatusTimeline.Freeze.MARGIN_MICROS),
        resyncBytes);
  }

  private static Scenario.@Nullable TimedEvent findExposure(List<Scenario.TimedEvent> events) {
    Class<? extends Event> exposingType = null;
    for (Scenario.TimedEvent timed : events) {
      if (exposingType == null && timed.event() instanceof Event.Fork fork) {
        exposingType =
            fork.mode() == ForkMode.HIDDEN_CERTIFICATE ? Event.Reveal.class : Event.Heal.class;
      } else if (exposingType != null && exposingType.isInstance(timed.event())) {
        return timed;
      }
    }
    return null;
  }

  /** Returns null if no running replica had a gap, or one still has it. */
  private static @Nullable Long findBackfillEndMicros(
      List<StatusTimeline> timelines, RunWindow window) {
    List<StatusTimeline> running =
        timelines.stream()
            .filter(timeline -> !timeline.listSamplesFrom(window.finishMicros()).isEmpty())
            .toList();
    return running.stream().anyMatch(timeline -> timeline.getSamples().getLast().hasSignatureGap())
        ? null
        : running.stream()
            .flatMap(timeline -> timeline.getSamples().stream())
            .filter(StatusSample::hasSignatureGap)
            .map(StatusSample::timeMicros)
            .max(Comparator.naturalOrder())
            .orElse(null);
  }

  /** Considers only the process that ran at {@code originMicros}. */
  private static Optional<Long> findDetectionMicros(StatusTimeline timeline, long originMicros) {
    return timeline.getSamples().stream()
        .filter(sample -> sample.timeMicros() < originMicros)
        .reduce((_, second) -> second)
        .flatMap(
            before ->
                timeline.listSamplesFrom(originMicros).stream()
                    .filter(sample -> sample.processId() == before.processId())
                    .filter(sample -> sample.isFrozen() || sample.epoch() > before.epoch())
                    .map(StatusSample::timeMicros)
                    .findFirst());
  }

  private static @Nullable Double toSeconds(@Nullable Long timeMicros, long originMicros) {
    return timeMicros == null ? null : (double) (timeMicros - originMicros) / 1e6;
  }
}
