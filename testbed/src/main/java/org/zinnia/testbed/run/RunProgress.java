package org.zinnia.testbed.run;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.testbed.load.LoadGenerator;
import org.zinnia.testbed.record.StatusSample;

/**
 * A run at one moment.
 *
 * @param seconds the time since the end of the warm-up; negative during it
 * @param statuses those of the running honest replicas of this machine
 * @param commonError the most common reason why gateways have pending transfers, or empty
 */
public record RunProgress(
    double seconds,
    LoadGenerator.Counts counts,
    double savedPerSecond,
    List<StatusSample> statuses,
    String commonError) {

  public String formatLine() {
    String line =
        String.format(
            Locale.ROOT,
            "%5.0f s  %,7.0f saved/s  %,9d pending",
            seconds,
            savedPerSecond,
            counts.getPendingCount());
    return statuses.isEmpty() ? line : line + "  " + formatStates(statuses);
  }

  /** Returns a text like "12 ACTIVE, 5 RECOVERING (epoch 1, height 420)". */
  public static String formatStates(List<StatusSample> statuses) {
    Map<ReplicaState, Integer> counts = new EnumMap<>(ReplicaState.class);
    statuses.forEach(status -> counts.merge(status.state(), 1, Integer::sum));
    return counts.entrySet().stream()
            .map(entry -> entry.getValue() + " " + entry.getKey())
            .collect(Collectors.joining(", "))
        + " (epoch "
        + statuses.stream().mapToInt(StatusSample::epoch).max().orElse(0)
        + ", height "
        + statuses.stream().mapToLong(StatusSample::height).max().orElse(0)
        + ")";
  }
}
