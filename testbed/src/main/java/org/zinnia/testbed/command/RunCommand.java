package org.zinnia.testbed.command;

import java.nio.file.Path;
import org.zinnia.testbed.run.ProgressPrinter;
import org.zinnia.testbed.run.ScenarioRunner;
import org.zinnia.testbed.scenario.ScenarioParser;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "run",
    description = "Start a cluster, play a scenario, check every promise and stop everything.",
    footer = "  zinnia-testbed run scenarios/fork.json --output-dir /tmp/fork")
public final class RunCommand extends ReportingCommand {
  @Parameters(paramLabel = "SCENARIO", description = "The scenario's JSON file.")
  private Path scenarioFile;

  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "For the reports, records and logs, and for the replicas' data during the run.")
  private Path outputDirectory;

  @Option(names = "--keep-data", description = "Keep the replicas' data afterwards.")
  private boolean keepsData;

  @Option(
      names = "--load-threads",
      paramLabel = "COUNT",
      description = LoadCommand.THREADS_DESCRIPTION)
  private int loadThreadCount;

  @Mixin private NodeOptions nodeOptions;

  @Override
  public Integer call() throws Exception {
    ScenarioRunner runner =
        new ScenarioRunner(
            ScenarioParser.parseFile(scenarioFile),
            outputDirectory,
            new ScenarioRunner.Options(keepsData, loadThreadCount, nodeOptions.getValues()),
            new ProgressPrinter(this::printProgress, true));
    return printReport(runner.runScenario(), outputDirectory);
  }
}
