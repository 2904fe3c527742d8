package org.zinnia.promises;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.promises.check.Findings;
import org.zinnia.promises.check.Promise;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Line;
import org.zinnia.promises.run.FaultKind;
import org.zinnia.promises.run.Run;
import org.zinnia.promises.run.RunOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** The command behind {@code scripts/check-promises}. */
@Command(
    name = "check-promises",
    description = {
      "Record what clients send and receive while replicas and hosts fail, and check the record.",
      "Exit code 0: no violation. 1: a violation."
    },
    footer = "  scripts/check-promises --seed 1 --output-dir /tmp/promises-1")
public final class CheckPromisesCommand extends BaseCommand {
  private static final int PRINTED_VIOLATION_COUNT = 5;

  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "A new directory for the record, the logs and the replicas' data.")
  private Path directory;

  @Option(names = "--seed", paramLabel = "NUMBER", description = "Selects the faults and orders.")
  private long seed = 1;

  @Option(names = "--replicas", paramLabel = "COUNT", description = "The number of replicas.")
  private int replicaCount = 7;

  @Option(names = "--wan", paramLabel = "PROFILE", description = "The network between replicas.")
  private String wan = "none";

  @Option(names = "--fault-count", paramLabel = "COUNT", description = "How many faults to select.")
  private int faultCount = 8;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "These faults instead of selected ones: ${COMPLETION-CANDIDATES}.")
  private @Nullable List<FaultKind> faults;

  @Option(
      names = "--busy-rate",
      paramLabel = "COUNT",
      description = "Further orders a second from one host, for about half of the time.")
  private int busyRate = 1500;

  @Option(
      names = "--retention",
      paramLabel = "SECONDS",
      description = "How long the ledger remembers a key. 0 keeps the default of a day.")
  private int retentionSeconds;

  @Option(names = "--check-only", description = "Check the directory's record, and run nothing.")
  private boolean isCheckOnly;

  public static void main(String[] arguments) {
    CommandRunner.runAndExit(new CheckPromisesCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (faultCount < 1 || busyRate < 0 || retentionSeconds < 0) {
      throw new IllegalArgumentException(
          "--fault-count must be positive, and --busy-rate and --retention not negative");
    }
    if (!isCheckOnly) {
      List<FaultKind> kinds = faults == null ? FaultKind.selectFaults(seed, faultCount) : faults;
      Run.recordRun(
          new RunOptions(seed, directory, replicaCount, wan, kinds, busyRate, retentionSeconds),
          this::printProgress);
    }
    List<Line> lines = Line.readFile(directory.resolve(Run.RECORD_FILE_NAME));
    Findings findings = Findings.checkRecord(lines);
    printFindings(findings, countEvents(lines));
    return findings.getViolatedPromises().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.INVALID;
  }

  private void printFindings(Findings findings, Map<String, Integer> eventCounts) {
    ObjectNode json = createObject();
    eventCounts.forEach(json.putObject("event_counts")::put);
    List<String> text = new ArrayList<>(List.of("Events: " + eventCounts));
    for (Promise promise : Promise.values()) {
      List<String> violations = findings.listViolations(promise);
      List<String> printed = violations.stream().limit(PRINTED_VIOLATION_COUNT).toList();
      ObjectNode check =
          json.withObjectProperty("checks")
              .putObject(promise.getName())
              .put("case_count", findings.getCaseCount(promise))
              .put("violation_count", violations.size());
      printed.forEach(check.putArray("violations")::add);
      text.add(
          "%-32s %8d cases  %s"
              .formatted(
                  promise.getName(),
                  findings.getCaseCount(promise),
                  violations.isEmpty() ? "ok" : violations.size() + " VIOLATIONS"));
      printed.forEach(violation -> text.add("    " + violation));
    }
    printResult(json, text);
  }

  private static Map<String, Integer> countEvents(List<Line> lines) {
    Map<String, Integer> counts = new TreeMap<>();
    for (Line line : lines) {
      String name =
          switch (line.event()) {
            case Event.Request request -> "Request by " + request.client();
            case Event.Result result -> "Result " + result.verdict();
            case Event event -> event.getClass().getSimpleName();
          };
      counts.merge(name, 1, Integer::sum);
    }
    return counts;
  }
}
