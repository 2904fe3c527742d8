package org.zinnia.testbed.report;

import static org.zinnia.testbed.report.JsonReport.roundFigure;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.zinnia.testbed.check.CheckResult;
import org.zinnia.testbed.check.ProcessFigures;
import org.zinnia.testbed.record.UsageSample;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The part of the reports that shows what the replicas and the load shards used. */
final class UsageReport {
  /** A thread group that uses less in every process is not listed. */
  private static final double MINIMUM_CORES = 0.005;

  private UsageReport() {}

  static void addFigures(ObjectNode json, CheckResult.Cost cost) {
    json.put("uplink_mbit_s", findMaximum(cost.replicas(), UsageReport::computeUplinkMegabits));
    addProcesses(json.putObject("replica_usage"), cost.replicas());
    addProcesses(json.putObject("load_usage"), cost.shards());
  }

  static void addLines(List<String> lines, JsonNode json) {
    addLines(lines, "Replicas:  ", json.path("replica_usage"));
    addLines(lines, "Load:      ", json.path("load_usage"));
    JsonNode replicas = json.path("replica_usage");
    lines.add(
        String.format(
            Locale.ROOT,
            "Machines:  highest uplink %,.0f Mbit/s; %.2f cores busy (highest %.2f); hosts withheld %.2f (highest %.2f)",
            json.path("uplink_mbit_s").asDouble(),
            replicas.at("/machine_cores/mean").asDouble(),
            replicas.at("/machine_cores/max").asDouble(),
            replicas.at("/steal_cores/mean").asDouble(),
            replicas.at("/steal_cores/max").asDouble()));
  }

  private static void addLines(List<String> lines, String label, JsonNode usage) {
    lines.add(
        String.format(
            Locale.ROOT,
            "%s%.2f cores, number %d has %.2f; GC pauses %,.0f ms in total (highest %,.0f), longest %,.0f ms",
            label,
            usage.at("/cores/mean").asDouble(),
            usage.at("/cores/max_index").asInt(),
            usage.at("/cores/max").asDouble(),
            usage.at("/gc_pause_total_ms/mean").asDouble(),
            usage.at("/gc_pause_total_ms/max").asDouble(),
            usage.at("/gc_pause_max_ms/max").asDouble()));
    lines.add(
        "           mean/highest/one thread: "
            + usage.path("thread_cores").properties().stream()
                .filter(group -> group.getValue().path("max").asDouble() >= 0.02)
                .map(
                    group ->
                        String.format(
                            Locale.ROOT,
                            "%s %.2f/%.2f/%.2f",
                            group.getKey().replace("zinnia-", ""),
                            group.getValue().path("mean").asDouble(),
                            group.getValue().path("max").asDouble(),
                            group.getValue().path("busiest_thread").asDouble()))
                .collect(Collectors.joining(", ")));
  }

  private static void addProcesses(ObjectNode json, List<ProcessFigures> processes) {
    ArrayNode rows = json.arrayNode();
    processes.forEach(process -> rows.addObject().put("index", process.index()));
    for (Figure figure : listFigures()) {
      addSpread(json.putObject(figure.name), processes, figure.value);
      for (int row = 0; row < processes.size(); row++) {
        ((ObjectNode) rows.get(row))
            .put(figure.name, roundFigure(figure.value.applyAsDouble(processes.get(row))));
      }
    }
    ObjectNode groups = json.putObject("thread_cores");
    for (String group : listThreadGroups(processes)) {
      addSpread(groups.putObject(group), processes, process -> process.computeCores(group))
          .put(
              "busiest_thread",
              findMaximum(processes, process -> process.computeBusiestThreadCores(group)));
      for (int row = 0; row < processes.size(); row++) {
        rows.get(row)
            .withObjectProperty("thread_cores")
            .put(group, roundFigure(processes.get(row).computeCores(group)));
      }
    }
    json.set("processes", rows);
  }

  private record Figure(String name, ToDoubleFunction<ProcessFigures> value) {}

  private static List<Figure> listFigures() {
    return List.of(
        new Figure("cores", ProcessFigures::computeCores),
        new Figure("gc_pause_total_ms", process -> (double) process.sumGcPauseMillis()),
        new Figure("gc_pause_max_ms", process -> (double) process.findLongestGcPauseMillis()),
        new Figure("machine_cores", process -> process.computeMean(UsageSample::machineCpuMicros)),
        new Figure("steal_cores", process -> process.computeMean(UsageSample::stealMicros)),
        new Figure("peer_mbit_s", process -> 8 * process.computeMean(UsageSample::peerBytes)),
        new Figure("uplink_mbit_s", UsageReport::computeUplinkMegabits));
  }

  private static double computeUplinkMegabits(ProcessFigures process) {
    return 8 * process.computeMean(UsageSample::uplinkBytes);
  }

  /** Returns the busiest group first. */
  private static List<String> listThreadGroups(List<ProcessFigures> processes) {
    return processes.stream()
        .flatMap(
            process ->
                process.listThreadGroups().stream()
                    .filter(group -> process.computeCores(group) >= MINIMUM_CORES))
        .distinct()
        .sorted(
            Comparator.comparingDouble(
                group -> -computeMean(processes, process -> process.computeCores(group))))
        .toList();
  }

  private static ObjectNode addSpread(
      ObjectNode json, List<ProcessFigures> processes, ToDoubleFunction<ProcessFigures> value) {
    return json.put("mean", roundFigure(computeMean(processes, value)))
        .put("max", findMaximum(processes, value))
        .put(
            "max_index",
            processes.stream()
                .max(Comparator.comparingDouble(value))
                .map(ProcessFigures::index)
                .orElse(-1));
  }

  private static double computeMean(
      List<ProcessFigures> processes, ToDoubleFunction<ProcessFigures> value) {
    return processes.stream().mapToDouble(value).average().orElse(0);
  }

  private static double findMaximum(
      List<ProcessFigures> processes, ToDoubleFunction<ProcessFigures> value) {
    return roundFigure(processes.stream().mapToDouble(value).max().orElse(0));
  }
}
