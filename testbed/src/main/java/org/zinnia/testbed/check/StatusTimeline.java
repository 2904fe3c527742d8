package org.zinnia.testbed.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus.Phase;
import org.zinnia.testbed.record.StatusSample;

/** The status samples of one replica, in order of time. */
public final class StatusTimeline {
  private final List<StatusSample> samples;
  private final List<Freeze> freezes = new ArrayList<>();

  /** The samples in which a process applies the decision that has started their epoch. */
  private final Set<StatusSample> replaySamples = new HashSet<>();

  /** A time span in which one process reported a conflict in every sample. */
  record Freeze(StatusSample first, StatusSample last) {
    /** Allows for the clock error between machines. */
    static final long MARGIN_MICROS = 100_000;

    boolean contains(long fromMicros, long toMicros) {
      return fromMicros >= first.timeMicros() + MARGIN_MICROS
          && toMicros <= last.timeMicros() - MARGIN_MICROS;
    }
  }

  StatusTimeline(List<StatusSample> samples) {
    this.samples = samples;
    for (int index = 0; index < samples.size(); index++) {
      StatusSample sample = samples.get(index);
      if (sample.isFrozen()) {
        boolean isContinued =
            index > 0
                && samples.get(index - 1).isFrozen()
                && samples.get(index - 1).processId() == sample.processId();
        freezes.add(new Freeze(isContinued ? freezes.removeLast().first : sample, sample));
      }
    }
    for (List<StatusSample> processSamples : splitByProcess()) {
      int startedEpoch = 0;
      for (StatusSample sample : processSamples) {
        if (sample.state() == ReplicaState.ACTIVE || sample.state() == ReplicaState.CONFLICT) {
          startedEpoch = sample.epoch();
        } else if (sample.epoch() > startedEpoch && isApplyingDecision(sample)) {
          replaySamples.add(sample);
        }
      }
    }
  }

  /** The state alone also covers the decision that ends the sample's epoch. */
  private static boolean isApplyingDecision(StatusSample sample) {
    return sample.state() == ReplicaState.RECOVERING
        && (sample.recoveryPhase() == Phase.RECONCILING
            || sample.recoveryPhase() == Phase.REPLAYING);
  }

  /** Omits the replay with which {@code epoch} begins, which belongs to the previous conflict. */
  Stream<StatusSample> streamConflictSamples(int epoch) {
    return samples.stream()
        .filter(
            sample ->
                sample.epoch() == epoch && sample.isFrozen() && !replaySamples.contains(sample));
  }

  /**
   * Returns whether the first sample after {@code timeMicros} shows the replay of {@code epoch},
   * below {@code height}.
   */
  boolean isReplayingBelow(long timeMicros, int epoch, long height) {
    return samples.stream()
        .filter(sample -> sample.timeMicros() >= timeMicros + Freeze.MARGIN_MICROS)
        .findFirst()
        .filter(sample -> sample.epoch() == epoch && sample.height() < height)
        .filter(sample -> sample.recoveryPhase() == Phase.REPLAYING)
        .filter(replaySamples::contains)
        .isPresent();
  }

  public List<StatusSample> getSamples() {
    return samples;
  }

  /** Returns the samples of each process, in order of time. */
  List<List<StatusSample>> splitByProcess() {
    return List.copyOf(
        samples.stream()
            .collect(
                Collectors.groupingBy(
                    StatusSample::processId, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  List<StatusSample> listSamplesFrom(long timeMicros) {
    return samples.stream().filter(sample -> sample.timeMicros() >= timeMicros).toList();
  }

  /** Returns the last sample before {@code timeMicros}, or null if it is of a restarted process. */
  @Nullable StatusSample findSampleOfFirstProcess(long timeMicros) {
    return samples.reversed().stream()
        .filter(sample -> sample.timeMicros() < timeMicros - Freeze.MARGIN_MICROS)
        .findFirst()
        .filter(sample -> sample.processId() == samples.getFirst().processId())
        .orElse(null);
  }

  /** Returns the freeze that covers the whole span, or null. */
  @Nullable Freeze findFreeze(long fromMicros, long toMicros) {
    for (Freeze freeze : freezes) {
      if (freeze.contains(fromMicros, toMicros)) {
        return freeze;
      }
    }
    return null;
  }

  /** Returns how much a per-process counter grew within the span, over all processes. */
  long sumIncrease(ToLongFunction<StatusSample> counter, long fromMicros, long toMicros) {
    double sum = 0;
    for (int index = 1; index < samples.size(); index++) {
      StatusSample previous = samples.get(index - 1);
      StatusSample sample = samples.get(index);
      long overlapMicros =
          Math.min(sample.timeMicros(), toMicros) - Math.max(previous.timeMicros(), fromMicros);
      if (overlapMicros > 0) {
        long base = previous.processId() == sample.processId() ? counter.applyAsLong(previous) : 0;
        double share =
            (double) overlapMicros / (double) (sample.timeMicros() - previous.timeMicros());
        sum += (double) Math.max(0, counter.applyAsLong(sample) - base) * share;
      }
    }
    return Math.round(sum);
  }
}
