package org.zinnia.testbed.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.testbed.check.CheckInput;
import org.zinnia.testbed.check.CheckResult;
import org.zinnia.testbed.check.PromiseChecker;
import org.zinnia.testbed.cluster.HistoryExporter;
import org.zinnia.testbed.cluster.LogAudit;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.report.ReportWriter;
import org.zinnia.testbed.scenario.ScenarioParser;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "check",
    description = {
      "Check every promise against the files in DIRECTORY/records, and write the reports.",
      "If all replicas keep their data on this machine, their histories are exported first."
    },
    footer = "  zinnia-testbed check --dir /tmp/cluster")
public final class CheckCommand extends ReportingCommand {
  @Mixin private ClusterOption clusterOption;

  @Option(
      names = "--scenario",
      paramLabel = "FILE",
      description = "The scenario that was played. Without it, every replica counts as honest.")
  private @Nullable Path scenarioFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory cluster = clusterOption.getCluster();
    ClusterSpecification specification = cluster.readSpecification();
    CheckInput input =
        cluster.createCheckInput(
            scenarioFile == null ? null : ScenarioParser.parseFile(scenarioFile));
    if (specification.hosts().isEmpty() && Files.exists(cluster.getReplicaRoot())) {
      printProgress("Exporting the histories.");
      cluster.waitForSamples(input.getHonestReplicas());
      new HistoryExporter(cluster, specification.shape())
          .exportHistories(input.getHonestReplicas(), true);
    }
    printProgress("Checking every promise.");
    if (input.scenario() != null) {
      new LogAudit(cluster).auditExportedReplica(input.scenario());
    }
    CheckResult result = PromiseChecker.checkRun(input);
    ReportWriter.writeFiles(result, cluster.directory());
    return printReport(result, cluster.directory());
  }
}
