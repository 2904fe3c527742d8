package org.zinnia.testbed.command;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.testbed.check.CheckResult;
import org.zinnia.testbed.check.Promise;
import org.zinnia.testbed.demo.DemoPrinter;
import org.zinnia.testbed.demo.DemoScenario;
import org.zinnia.testbed.demo.OfflineVerification;
import org.zinnia.testbed.report.ReportWriter;
import org.zinnia.testbed.run.ScenarioRunner;
import org.zinnia.testbed.scenario.Scenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Fork a cluster of 31 replicas with 14 of them, watch it recover, and verify the proof.",
    footer = "  zinnia-testbed demo")
public final class DemoCommand extends ReportingCommand {
  @Option(
      names = "--output-dir",
      paramLabel = "DIRECTORY",
      description = "For the report and the evidence. Default: a new temporary directory.")
  private @Nullable Path outputDirectory;

  @Override
  public Integer call() throws Exception {
    int coreCount = Runtime.getRuntime().availableProcessors();
    Scenario scenario = DemoScenario.createScenario(coreCount);
    Path directory =
        outputDirectory == null ? Files.createTempDirectory("zinnia-demo-") : outputDirectory;
    DemoPrinter printer = new DemoPrinter(this::printLine);
    printLine("Zinnia demo on " + coreCount + " cores. Output directory: " + directory);
    printer.printStep(
        "31 banks settle transfers across five regions",
        "Each replica is a process with its own sockets and files. Round trips take 20 to 300 ms.");
    CheckResult result =
        new ScenarioRunner(scenario, directory, ScenarioRunner.Options.DEFAULT, printer)
            .runScenario();
    printer.printStep("Anyone can verify the proof offline, with only the genesis file");
    if (!new OfflineVerification(directory, this::printLine).verifyFiles()) {
      result
          .verdicts()
          .addViolation(
              Promise.EXCLUSION_HAS_PROOF, "the offline verification of the exported files failed");
      ReportWriter.writeFiles(result, directory);
    }
    printer.printStep(
        "An independent checker compares what the gateways saw with the replicas' histories", "");
    return printReport(result, directory);
  }

  private void printLine(String line) {
    if (isJson()) {
      printProgress(line);
    } else {
      printResult(createObject(), line.stripTrailing());
    }
  }
}
