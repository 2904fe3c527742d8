package org.zinnia.testbed.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.zinnia.cli.ZinniaCommand;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.document.Documents;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.record.AuditStep;
import org.zinnia.testbed.record.ChainExport;
import org.zinnia.testbed.record.RecordDirectory;
import org.zinnia.testbed.scenario.Scenario;
import tools.jackson.databind.JsonNode;

/** Runs an auditor's commands on the data of a stopped replica, and records their results. */
public record LogAudit(ClusterDirectory cluster) {
  /**
   * Audits the replica whose entries were exported, if {@code scenario} asks for an audit and that
   * replica's data is on this machine.
   */
  public void auditExportedReplica(Scenario scenario) throws IOException {
    if (!scenario.isAudited()) {
      return;
    }
    RecordDirectory records = cluster.getRecords();
    for (int replica :
        scenario.getMachines().getCurrent(scenario.shape().getAllBanks()).toArray()) {
      Path config = cluster.getConfigFile(replica);
      if (Files.exists(records.getBlockFile(replica))
          && Files.exists(config)
          && Files.exists(NodeConfig.read(config).dataDirectory())) {
        int incidentCount =
            ChainExport.readFile(records.getChainFile(replica)).epochRecords().size();
        AuditStep.writeFile(records.getAuditFile(), runSteps("--config=" + config, incidentCount));
      }
    }
  }

  private List<AuditStep> runSteps(String configOption, int incidentCount) throws IOException {
    List<AuditStep> steps = new ArrayList<>();
    steps.add(
        runCommand(
            result -> result.path("content_only_block_count").asLong(-1) == 0,
            "log",
            "verify",
            configOption));
    for (int id = 0; id < incidentCount; id++) {
      Path bundle = cluster.directory().resolve("incident-" + id + ".bundle");
      try {
        steps.add(
            runCommand(
                _ -> true,
                "incident",
                "export",
                String.valueOf(id),
                bundle.toString(),
                configOption));
        steps.add(
            runCommand(
                _ -> true, "verify", bundle.toString(), "--genesis=" + cluster.getGenesisFile()));
      } finally {
        Files.deleteIfExists(bundle);
      }
    }
    return steps;
  }

  private static AuditStep runCommand(Predicate<JsonNode> isExpected, String... words) {
    StringWriter output = new StringWriter();
    int exitCode =
        CommandRunner.createCommandLine(new ZinniaCommand())
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(new StringWriter()))
            .execute(
                Stream.concat(Arrays.stream(words), Stream.of("--json")).toArray(String[]::new));
    String text = output.toString().strip();
    return new AuditStep(
        "zinnia " + String.join(" ", words),
        exitCode == ExitCodes.SUCCESS
            && isExpected.test(Documents.parseJson(text.getBytes(StandardCharsets.UTF_8))),
        text);
  }
}
