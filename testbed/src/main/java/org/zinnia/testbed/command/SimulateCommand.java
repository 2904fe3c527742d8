package org.zinnia.testbed.command;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.simulator.RandomScenario;
import org.zinnia.simulator.RunResult;
import org.zinnia.simulator.SimulationSummary;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Trace;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs consecutive seeds in parallel. Exits with 1 if any run breaks an invariant. */
@Command(
    name = "simulate",
    description =
        "Run the consensus and ledger code under seeded faults and attacks, and check every promise.",
    footer = "  zinnia-testbed simulate --seed 1 --runs 1000")
public final class SimulateCommand extends BaseCommand {
  private static final int FAILURE_TRACE_LINE_COUNT = 80;
  private static final int LISTED_FAILURE_COUNT = 50;

  @Option(names = "--seed", paramLabel = "S", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--runs", paramLabel = "N", description = "The number of consecutive seeds.")
  private long runCount = 1;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description =
          "The committee size. By default 31 for every twentieth seed, and otherwise 4 or 7.")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--malicious",
      paramLabel = "N",
      description =
          "The number of malicious replicas; needs --replicas. By default it depends on the seed.")
  private @Nullable Integer maliciousCount;

  @Option(
      names = "--trace",
      paramLabel = "LEVEL",
      arity = "0..1",
      fallbackValue = "EVENTS",
      description = "Print each run's trace on standard error: EVENTS, COMMITS or MESSAGES.")
  private Trace.Level traceLevel = Trace.Level.OFF;

  @Option(names = "--threads", paramLabel = "N", description = "The number of parallel runs.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Override
  public Integer call() {
    validateOptions();
    SimulationSummary summary = new SimulationSummary();
    AtomicLong nextIndex = new AtomicLong();
    int workerCount = traceLevel == Trace.Level.OFF ? threadCount : 1;
    try (ForkJoinPool pool = new ForkJoinPool(workerCount)) {
      IntStream.range(0, workerCount)
          .mapToObj(_ -> pool.submit(() -> executeRuns(nextIndex, summary)))
          .toList()
          .forEach(ForkJoinTask::join);
    }
    List<String> lines = formatFailures(summary.listFailures());
    List<Map<String, Long>> rows = summary.listRows();
    lines.add(formatRow(rows.getFirst().keySet()));
    rows.forEach(row -> lines.add(formatRow(row.values())));
    lines.add("Forks by attack: " + summary.getForksByAttack());
    lines.add("Runs by event: " + summary.getRunsByEvent());
    printResult(createJson(summary), lines);
    return summary.listFailures().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.INVALID;
  }

  private void validateOptions() {
    checkOption(runCount >= 1 && threadCount >= 1, "--runs and --threads must be at least 1");
    checkOption(
        replicaCount == null || (replicaCount >= 4 && replicaCount <= Ids.MAXIMUM_BANK_COUNT),
        "--replicas must be from 4 to " + Ids.MAXIMUM_BANK_COUNT);
    checkOption(
        maliciousCount == null
            || (replicaCount != null
                && maliciousCount >= 0
                && maliciousCount < Thresholds.getQuorum(replicaCount)),
        "--malicious needs --replicas, and must be at least 0 and less than the quorum");
  }

  private static void checkOption(boolean condition, String message) {
    if (!condition) {
      throw new CommandException(ExitCodes.USAGE, message);
    }
  }

  private void executeRuns(AtomicLong nextIndex, SimulationSummary summary) {
    for (long index = nextIndex.getAndIncrement();
        index < runCount;
        index = nextIndex.getAndIncrement()) {
      ClusterOptions options =
          RandomScenario.createOptions(firstSeed + index, replicaCount, maliciousCount);
      long finishedCount =
          summary.addResult(RunResult.executeRun(options, traceLevel, this::printProgress));
      if (finishedCount % Math.max(500, runCount / 50) == 0) {
        printProgress(
            "%d of %d runs, %d failed"
                .formatted(finishedCount, runCount, summary.listFailures().size()));
      }
    }
  }

  /** Repeats the first failed run to get its trace. */
  private List<String> formatFailures(List<RunResult> failures) {
    List<String> lines = new ArrayList<>();
    if (failures.isEmpty()) {
      return lines;
    }
    RunResult first = failures.getFirst();
    if (traceLevel == Trace.Level.OFF) {
      RunResult.executeRun(first.options(), Trace.Level.EVENTS, lines::add);
      lines.subList(0, Math.max(0, lines.size() - FAILURE_TRACE_LINE_COUNT)).clear();
      lines.addFirst("The last events of seed " + first.options().seed() + ":");
    }
    lines.addAll(first.report().lines().toList());
    lines.add("Repeat it with: " + first.formatCommand());
    for (RunResult failure : failures.subList(0, Math.min(failures.size(), LISTED_FAILURE_COUNT))) {
      lines.add(
          "seed %d (%d replicas, %d malicious, attack %s): %s"
              .formatted(
                  failure.options().seed(),
                  failure.options().replicaCount(),
                  failure.options().malicious().size(),
                  failure.attack(),
                  failure.report().lines().findFirst().orElseThrow()));
    }
    return lines;
  }

  private static String formatRow(Collection<?> cells) {
    return cells.stream().map("%9s"::formatted).collect(Collectors.joining(" "));
  }

  private static ObjectNode createJson(SimulationSummary summary) {
    ObjectNode json = createObject();
    ArrayNode groups = json.putArray("groups");
    summary.listRows().forEach(row -> row.forEach(groups.addObject()::put));
    summary.getForksByAttack().forEach(json.putObject("forks_by_attack")::put);
    summary.getRunsByEvent().forEach(json.putObject("runs_by_event")::put);
    ArrayNode failures = json.putArray("failures");
    for (RunResult failure : summary.listFailures()) {
      failures
          .addObject()
          .put("seed", failure.options().seed())
          .put("invariant", Objects.requireNonNull(failure.violation()).getInvariant().name())
          .put("report", failure.report())
          .put("command", failure.formatCommand());
    }
    return json;
  }
}
