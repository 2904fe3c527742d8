package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.scenario.Event;

/**
 * How soon a fork of epoch 0 shows as delayed finality, and how soon receipts are final after it.
 * The fork starts with the first receipt of a block that another one conflicts with.
 */
public final class FinalityFigures {
  private final CheckInput input;
  private final long forkMicros;
  private final Map<Integer, Long> reportMicrosByGateway = new HashMap<>();
  private final Map<Long, TrafficRecord.Saved> firstReceiptsByHeight = new HashMap<>();
  private long splitMicros = Long.MAX_VALUE;
  private long resumeMicros = Long.MAX_VALUE;
  private long finalMicros = Long.MAX_VALUE;

  FinalityFigures(CheckInput input, RunWindow window) {
    this.input = input;
    forkMicros =
        Stream.ofNullable(input.scenario())
            .flatMap(scenario -> scenario.events().stream())
            .filter(timed -> timed.event() instanceof Event.Fork)
            .mapToLong(window::toMicros)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  /** Each gateway's records must come in the order of their times. */
  void addStatus(TrafficRecord.FinalityStatus status) {
    if (status.isDelayed()) {
      reportMicrosByGateway.putIfAbsent(status.gateway(), status.timeMicros());
    } else if (status.timeMicros() < forkMicros) {
      reportMicrosByGateway.remove(status.gateway());
    }
  }

  void addReceipt(TrafficRecord.Saved saved) {
    TrafficRecord.CertifiedBlock block = saved.block();
    if (saved.timeMicros() > forkMicros && block.epoch() == 0) {
      firstReceiptsByHeight.merge(block.id().height(), saved, this::compareReceipts);
    }
    if (saved.timeMicros() > forkMicros && block.epoch() > 0 && !block.isReplay()) {
      resumeMicros = Math.min(resumeMicros, saved.timeMicros());
      if (block.isFinal()) {
        finalMicros = Math.min(finalMicros, saved.timeMicros());
      }
    }
  }

  /** Returns the time until every honest replica has reported the delay, or null if one has not. */
  public @Nullable Double findReplicaReportSeconds(List<StatusTimeline> timelines) {
    return toSeconds(
        splitMicros,
        Arrays.stream(input.getHonestReplicas().toArray())
            .mapToLong(
                replica ->
                    timelines.get(replica).listSamplesFrom(forkMicros).stream()
                        .filter(StatusSample::isFinalityDelayed)
                        .mapToLong(StatusSample::timeMicros)
                        .min()
                        .orElse(Long.MAX_VALUE))
            .max()
            .orElse(Long.MAX_VALUE));
  }

  /** Returns the time until every gateway has reported the delay, or null if one has not. */
  public @Nullable Double findGatewayReportSeconds() {
    return reportMicrosByGateway.size() < input.shape().gatewayCount()
        ? null
        : toSeconds(splitMicros, Collections.max(reportMicrosByGateway.values()));
  }

  /** Returns the time from the first receipt of a new block to the first final one, or null. */
  public @Nullable Double findResumptionSeconds() {
    return toSeconds(resumeMicros, finalMicros);
  }

  /** Returns the earlier of two receipts of one height. If they conflict, the fork had begun. */
  private TrafficRecord.Saved compareReceipts(
      TrafficRecord.Saved first, TrafficRecord.Saved second) {
    TrafficRecord.Saved earlier = first.timeMicros() <= second.timeMicros() ? first : second;
    if (!first.block().id().equals(second.block().id())) {
      splitMicros = Math.min(splitMicros, earlier.timeMicros());
    }
    return earlier;
  }

  private static @Nullable Double toSeconds(long fromMicros, long toMicros) {
    return Math.max(fromMicros, toMicros) == Long.MAX_VALUE
        ? null
        : (double) Math.max(0, toMicros - fromMicros) / 1e6;
  }
}
