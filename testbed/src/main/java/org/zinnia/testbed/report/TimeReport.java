package org.zinnia.testbed.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.zinnia.consensus.api.BlockStep;
import org.zinnia.testbed.check.PhaseFigures;
import org.zinnia.testbed.check.PhaseFigures.TracedBlock;
import org.zinnia.testbed.check.PhaseFigures.TracedTransfer;
import org.zinnia.testbed.record.BlockTrace;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The part of the reports that shows where the time of a transfer and of a block goes. */
final class TimeReport {
  private static final int LISTED_REPLICA_COUNT = 3;

  /** The time that a voter spends on a block, from one step until another. */
  private record Activity(String name, BlockStep start, BlockStep end) {}

  private static final List<Activity> ACTIVITIES =
      List.of(
          new Activity("wait_for_earlier_blocks", BlockStep.RECEIVED, BlockStep.AWAITING_DATA),
          new Activity("wait_for_batches", BlockStep.AWAITING_DATA, BlockStep.AWAITING_CHECKS),
          new Activity("wait_for_checks", BlockStep.AWAITING_CHECKS, BlockStep.EXECUTING),
          new Activity("execute", BlockStep.EXECUTING, BlockStep.EXECUTED),
          new Activity("sync_prepare_vote", BlockStep.EXECUTED, BlockStep.PREPARE_SENT),
          new Activity("wait_for_prepare_votes", BlockStep.PREPARE_SENT, BlockStep.PREPARED),
          new Activity("sync_commit_vote", BlockStep.PREPARED, BlockStep.COMMIT_SENT),
          new Activity("wait_for_commit_votes", BlockStep.COMMIT_SENT, BlockStep.COMMITTED));

  private static final List<BlockStep> SPREAD_STEPS =
      List.of(BlockStep.RECEIVED, BlockStep.PREPARE_SENT, BlockStep.PREPARED, BlockStep.COMMITTED);

  private TimeReport() {}

  static void addFigures(ObjectNode report, PhaseFigures figures) {
    ObjectNode json = report.putObject("time_ms");
    addTransferPhases(json.putObject("transfer"), figures.transfers());
    ObjectNode spreads = json.putObject("block");
    SPREAD_STEPS.forEach(
        step ->
            addSpread(
                spreads.putObject(step.name().toLowerCase(Locale.ROOT)), figures.blocks(), step));
    Map<Integer, List<BlockTrace>> votesByReplica = new TreeMap<>();
    for (TracedBlock block : figures.blocks()) {
      block
          .tracesByReplica()
          .forEach(
              (replica, trace) -> {
                if (trace.hasStep(BlockStep.RECEIVED) && trace.hasStep(BlockStep.PREPARE_SENT)) {
                  votesByReplica.computeIfAbsent(replica, _ -> new ArrayList<>()).add(trace);
                }
              });
    }
    addActivities(
        json.putObject("voter"), votesByReplica.values().stream().flatMap(List::stream).toList());
    ObjectNode replicas = json.putObject("replicas");
    votesByReplica.forEach(
        (replica, traces) ->
            addActivities(
                replicas.withObjectProperty(replica.toString()).putObject("voter"), traces));
    votesByReplica.forEach(
        (replica, traces) ->
            replicas
                .withObjectProperty(replica.toString())
                .put("voted_block_count", traces.size()));
    figures.transfers().stream()
        .collect(Collectors.groupingBy(TracedTransfer::replica))
        .forEach(
            (replica, transfers) ->
                addTransferPhases(
                    replicas.withObjectProperty(replica.toString()).putObject("transfer"),
                    transfers));
  }

  /** Adds one table for each of {@code transfer}, {@code voter} and {@code block}. */
  static void addLines(List<String> lines, JsonNode report) {
    JsonNode json = report.path("time_ms");
    addTable(
        lines, "A transfer, ms until", json.path("transfer"), "mean", "p50", "p99", "tail_mean");
    addTable(lines, "A block at a voter, ms", json.path("voter"), "mean", "p50", "p99");
    addTable(
        lines,
        "A block, ms from proposal",
        json.path("block"),
        "half/p50",
        "half/p99",
        "most/p50",
        "most/p99",
        "last/p50",
        "last/p99",
        "last_replicas");
  }

  private static void addTable(List<String> lines, String title, JsonNode rows, String... columns) {
    lines.add(formatRow(title, Arrays.asList(columns)));
    for (Map.Entry<String, JsonNode> row : rows.properties()) {
      lines.add(
          formatRow(
              "  " + row.getKey(),
              Arrays.stream(columns)
                  .map(column -> row.getValue().at("/" + column).toString())
                  .toList()));
    }
  }

  private static String formatRow(String name, List<String> cells) {
    return "%-26s".formatted(name)
        + cells.stream().map(" %9s"::formatted).collect(Collectors.joining());
  }

  /** {@code tail_mean} is a phase's mean in the slowest 1% of the transfers. */
  private static void addTransferPhases(ObjectNode json, List<TracedTransfer> transfers) {
    ToLongFunction<TracedTransfer> latency =
        transfer -> Arrays.stream(transfer.phaseMicros()).sum();
    Histogram latencies = createHistogram(transfers, latency, TracedTransfer::weight);
    long tailMicros = latencies.lowestEquivalentValue(latencies.getValueAtPercentile(99));
    List<TracedTransfer> tail =
        transfers.stream().filter(transfer -> latency.applyAsLong(transfer) >= tailMicros).toList();
    List<String> names = PhaseFigures.TRANSFER_PHASES;
    for (int index = 0; index <= names.size(); index++) {
      int phase = index;
      ToLongFunction<TracedTransfer> duration =
          phase < names.size() ? transfer -> transfer.phaseMicros()[phase] : latency;
      addDistribution(
              json.putObject(phase < names.size() ? names.get(phase) : "total"),
              createHistogram(transfers, duration, TracedTransfer::weight))
          .put(
              "tail_mean",
              roundToMillis(createHistogram(tail, duration, TracedTransfer::weight).getMean()));
    }
  }

  private static void addActivities(ObjectNode json, List<BlockTrace> traces) {
    for (Activity activity : ACTIVITIES) {
      addDistribution(
          json.putObject(activity.name),
          createHistogram(
              traces,
              trace ->
                  Math.max(
                      0,
                      trace.getCompletionMicros(activity.end)
                          - trace.getCompletionMicros(activity.start)),
              _ -> 1));
    }
  }

  /**
   * Adds when half, 90% ({@code most}) and all of the replicas that committed a block had reached
   * {@code step}, and the percentage of blocks for which the slowest replicas were last.
   */
  private static void addSpread(ObjectNode json, List<TracedBlock> blocks, BlockStep step) {
    List<long[]> sortedDelays = new ArrayList<>();
    Map<Integer, Integer> lastCounts = new HashMap<>();
    for (TracedBlock block : blocks) {
      long proposalMicros = block.leader().getMicros(BlockStep.PREPARE_SENT);
      List<Map.Entry<Integer, Long>> delays =
          block.tracesByReplica().entrySet().stream()
              .map(
                  trace ->
                      Map.entry(
                          trace.getKey(),
                          Math.max(0, findMicros(trace.getValue(), step) - proposalMicros)))
              .sorted(Map.Entry.comparingByValue())
              .toList();
      sortedDelays.add(delays.stream().mapToLong(Map.Entry::getValue).toArray());
      lastCounts.merge(delays.getLast().getKey(), 1, Integer::sum);
    }
    for (Map.Entry<String, Integer> share :
        List.of(Map.entry("half", 50), Map.entry("most", 90), Map.entry("last", 100))) {
      addDistribution(
          json.putObject(share.getKey()),
          createHistogram(
              sortedDelays,
              delays -> delays[Math.ceilDiv(delays.length * share.getValue(), 100) - 1],
              _ -> 1));
    }
    ObjectNode lastReplicas = json.putObject("last_replicas");
    lastCounts.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(LISTED_REPLICA_COUNT)
        .forEach(
            last ->
                lastReplicas.put(last.getKey().toString(), 100 * last.getValue() / blocks.size()));
  }

  /** A replica that did not vote counts as finished once it has committed the block. */
  private static long findMicros(BlockTrace trace, BlockStep step) {
    return trace.getMicros(
        step == BlockStep.PREPARE_SENT && !trace.hasStep(step) ? BlockStep.COMMITTED : step);
  }

  private static <T> Histogram createHistogram(
      List<T> samples, ToLongFunction<T> micros, ToLongFunction<T> weight) {
    Histogram histogram = new Histogram(3);
    samples.forEach(
        sample ->
            histogram.recordValueWithCount(micros.applyAsLong(sample), weight.applyAsLong(sample)));
    return histogram;
  }

  private static ObjectNode addDistribution(ObjectNode json, Histogram micros) {
    return json.put("mean", roundToMillis(micros.getMean()))
        .put("p50", roundToMillis((double) micros.getValueAtPercentile(50)))
        .put("p99", roundToMillis((double) micros.getValueAtPercentile(99)));
  }

  private static double roundToMillis(double micros) {
    return (double) Math.round(micros / 100) / 10;
  }
}
