package org.zinnia.simulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.zinnia.protocol.entry.Disposition;

/** The totals of many runs. Thread-safe; the result does not depend on the order of the runs. */
public final class SimulationSummary {
  private static final int MAXIMUM_FAILURE_COUNT = 1_000;

  private final NavigableMap<Group, Map<String, Long>> countsByGroup =
      new TreeMap<>(Comparator.comparingInt(Group::replicas).thenComparingInt(Group::malicious));
  private final NavigableMap<Long, RunResult> failures = new TreeMap<>();
  private final Map<String, Long> forksByAttack = new TreeMap<>();
  private final Map<String, Long> runsByEvent = new TreeMap<>();
  private long runCount;

  private record Group(int replicas, int malicious) {}

  /** Returns the number of runs so far. */
  public synchronized long addResult(RunResult result) {
    Map<String, Long> counts =
        countsByGroup.computeIfAbsent(
            new Group(result.options().replicaCount(), result.options().malicious().size()),
            _ -> new LinkedHashMap<>());
    Map<Disposition, Integer> dispositions = result.dispositions();
    counts.merge("runs", 1L, Long::sum);
    counts.merge("failed", result.violation() == null ? 0L : 1L, Long::sum);
    counts.merge("forked", result.hasForked() ? 1L : 0L, Long::sum);
    counts.merge("new_epoch", result.epochChangeCount() > 0 ? 1L : 0L, Long::sum);
    counts.merge("waived", result.hasNeededWaiver() ? 1L : 0L, Long::sum);
    counts.merge("resumed", dispositions == null ? 0L : 1L, Long::sum);
    counts.merge("saved", (long) result.savedCount(), Long::sum);
    for (Disposition disposition : Disposition.values()) {
      long count = dispositions == null ? 0 : dispositions.getOrDefault(disposition, 0);
      counts.merge(disposition.name().toLowerCase(Locale.ROOT), count, Long::sum);
    }
    counts.merge("seconds", result.simulatedMillis() / 1000, Long::sum);
    result.coverage().keySet().forEach(event -> runsByEvent.merge(event, 1L, Long::sum));
    if (result.hasForked()) {
      forksByAttack.merge(result.attack(), 1L, Long::sum);
    }
    if (result.violation() != null) {
      failures.put(result.options().seed(), result);
      if (failures.size() > MAXIMUM_FAILURE_COUNT) {
        failures.pollLastEntry();
      }
    }
    return ++runCount;
  }

  /** Returns the failed runs with the lowest seeds. */
  public synchronized List<RunResult> listFailures() {
    return List.copyOf(failures.values());
  }

  public synchronized Map<String, Long> getForksByAttack() {
    return new TreeMap<>(forksByAttack);
  }

  /** Returns the number of runs in which each event of {@link RunResult#coverage} occurred. */
  public synchronized Map<String, Long> getRunsByEvent() {
    return new TreeMap<>(runsByEvent);
  }

  /** Returns one row for each pair of replica count and malicious count. */
  public synchronized List<Map<String, Long>> listRows() {
    List<Map<String, Long>> rows = new ArrayList<>();
    countsByGroup.forEach(
        (group, counts) -> {
          Map<String, Long> row = new LinkedHashMap<>();
          row.put("replicas", (long) group.replicas);
          row.put("malicious", (long) group.malicious);
          row.putAll(counts);
          rows.add(row);
        });
    return rows;
  }
}
