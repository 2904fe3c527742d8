package org.zinnia.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.protocol.document.Documents;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.record.StatusSample;
import tools.jackson.databind.JsonNode;

class TestbedCommandTest {
  private static final String SHAPE =
      "\"gateways\": 8, \"accounts\": 100, \"opening_balance\": 9000";

  @TempDir Path directory;

  @Test
  void servesAndChecksTwoLoadsOnADetachedClusterWithAGeneratedHistory() {
    var cluster = "--dir=" + directory;
    runCommand(0, "cluster", "init", cluster, "--gateways=8", "--history-bytes=500000");
    assertThat(runCommand(1, "cluster", "init", cluster).path("error").asString())
        .contains("already exists");
    runCommand(3, "cluster", "status", cluster);
    try {
      assertThat(
              runCommand(0, "cluster", "start", cluster)
                  .path("replicas")
                  .findValuesAsString("state"))
          .containsExactly("ACTIVE", "ACTIVE", "ACTIVE", "ACTIVE");
      runCommand(0, "lookup", cluster, "--count=50", "--warmup-count=0");
      long savedCount = 0;
      for (int[] shard : new int[][] {{0, 1}, {0, 2}, {1, 2}}) {
        savedCount +=
            runCommand(
                    0,
                    "load",
                    cluster,
                    "--rate=100",
                    "--duration=1",
                    "--shard=" + shard[0],
                    "--shards=" + shard[1])
                .path("saved_count")
                .asLong();
      }
      var report = runCommand(0, "check", cluster);
      assertThat(report.path("saved_count").asLong()).isPositive().isEqualTo(savedCount);
    } finally {
      runCommand(0, "cluster", "stop", cluster);
    }
    assertThat(
            runCommand(3, "cluster", "status", cluster)
                .path("replicas")
                .findValuesAsString("state"))
        .containsOnly("STOPPED");
  }

  @Test
  void createsTheSameGenesisOnEveryHost() {
    var first = runCommand(0, "cluster", "init", "--dir=" + directory.resolve("a"), "--hosts=a,b");
    var second = runCommand(0, "cluster", "init", "--dir=" + directory.resolve("b"), "--hosts=a,b");
    assertThat(first.path("chain_id")).isEqualTo(second.path("chain_id"));
    assertThat(
            runCommand(3, "cluster", "status", "--dir=" + directory.resolve("b"), "--host=b")
                .findValuesAsString("gateway_address"))
        .containsExactly("b:7504", "b:7510");
    assertThat(
            runCommand(1, "cluster", "start", "--dir=" + directory.resolve("b"))
                .path("error")
                .asString())
        .contains("--host must be one of [a, b]");
  }

  @Test
  void blamesNobodyForProcessAndDiskFaults() throws IOException {
    var report =
        runCommand(
            0,
            "run",
            "--output-dir=" + directory,
            writeScenario(
                """
        {"at_s": 0, "action": "copy-disk", "replicas": [1]},
        {"at_s": 0, "action": "delay-syncs", "replicas": "all", "delay_ms": 20},
        {"at_s": 1, "action": "phase", "name": "faults"},
        {"at_s": 1, "action": "pause", "replicas": "leader"},
        {"at_s": 3, "action": "resume", "replicas": "all"},
        {"at_s": 4, "action": "restore-disk", "replicas": [1], "keep_signer_state": true},
        {"at_s": 4, "action": "start", "replicas": "all"},
        {"at_s": 6, "action": "wipe", "replicas": [2], "keep_signer_state": true},
        {"at_s": 6, "action": "stop", "replicas": [3]},
        {"at_s": 6, "action": "start", "replicas": "all"}
        """));
    assertThat(report.path("phases").findValuesAsString("name")).containsExactly("start", "faults");
    assertThat(report.path("excluded")).isEmpty();
    assertThat(report.path("stopped_replicas")).isEmpty();
    for (int replica : List.of(1, 2, 3)) {
      var samples =
          new ClusterDirectory(directory).getRecords().getStatusFile(replica).readSamples();
      assertThat(samples.stream().map(StatusSample::processId).distinct()).hasSize(2);
    }
  }

  @Test
  void replacesAKilledReplicaByAFreshSeatUnderLoad() throws IOException {
    var events =
        """
        {"at_s": 0, "action": "kill", "replicas": [3]},
        {"at_s": 0, "action": "replace", "replicas": [3]}
        """;

    var report = runCommand(0, "run", "--output-dir=" + directory, writeScenario(events));

    assertThat(report.path("epoch").asInt()).isOne();
    assertThat(report.path("committee_size").asInt()).isEqualTo(4);
    assertThat(report.path("excluded")).isEmpty();
  }

  @Test
  void recoversWithAFreshSeatAfterOneSideOfAForkLosesItsData() throws IOException {
    var events =
        """
        {"at_s": 1, "action": "fork", "mode": "same-view", "malicious": [1, 3, 5], "sides": [[0, 2], [4, 6]]},
        {"at_s": 7, "action": "wipe", "replicas": [4, 6], "keep_signer_state": true},
        {"at_s": 7, "action": "kill", "replicas": [1, 3, 5]},
        {"at_s": 7, "action": "heal"},
        {"at_s": 7, "action": "replace", "replicas": [4, 6]}
        """;

    // The checker reports that nobody can withdraw the lost branch's feed events.
    var report = runCommand(1, "run", "--output-dir=" + directory, writeScenario(7, events));

    assertThat(report.path("epoch").asInt()).isOne();
    assertThat(report.path("excluded").toString()).isEqualTo("[1,3,5]");
    assertThat(report.path("pending_count").asInt()).isZero();
    assertThat(report.path("violations").findValuesAsString("check"))
        .doesNotContain(
            "reversal_has_proof",
            "exclusion_has_proof",
            "history_is_identical",
            "honest_replicas_recover");
  }

  @Test
  void closesAnEpochWithFreshSeatsAndAWaiverThatNamesThem() throws IOException {
    var events =
        """
        {"at_s": 1, "action": "kill", "replicas": [1, 2, 3]},
        {"at_s": 1, "action": "replace", "replicas": [1, 2], "waiver": [0, 1, 2]}
        """;

    var report = runCommand(0, "run", "--output-dir=" + directory, writeScenario(events));

    assertThat(report.path("epoch").asInt()).isOne();
  }

  @Test
  void leavesNoReplicaBehindWhenItIsKilledDuringAPause() throws Exception {
    var runner =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                TestbedCommand.class.getName(),
                "run",
                "--output-dir=" + directory,
                writeScenario(
                    "{\"at_s\": 0, \"action\": \"pause\", \"replicas\": [0]}, {\"at_s\": 1, \"action\": \"heal\"}"))
            .redirectErrorStream(true)
            .start();
    List<ProcessHandle> children;
    try {
      assertThat(runner.inputReader().lines().anyMatch(line -> line.equals("Event: heal")))
          .isTrue();
      children = runner.children().toList();
    } finally {
      runner.destroyForcibly();
    }
    assertThat(children).hasSize(5);
    for (int replica = 0; replica < 4; replica++) {
      var processFile = new ClusterDirectory(directory).getProcessFile(replica);
      for (int attempt = 0; attempt < 600 && processFile.findProcess().isPresent(); attempt++) {
        Thread.sleep(100);
      }
      assertThat(processFile.findProcess()).isEmpty();
    }
  }

  private String writeScenario(String events) throws IOException {
    return writeScenario(4, events);
  }

  private String writeScenario(int replicaCount, String events) throws IOException {
    var text =
        "{\"replicas\": "
            + replicaCount
            + ", "
            + SHAPE
            + ", \"load\": {\"rate\": 50, \"duration_s\": 8}, \"events\": ["
            + events
            + "]}";
    return Files.writeString(directory.resolve("scenario.json"), text).toString();
  }

  private static JsonNode runCommand(int expectedExitCode, String... arguments) {
    var output = new StringWriter();
    var errors = new StringWriter();
    int exitCode =
        CommandRunner.createCommandLine(new TestbedCommand())
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(
                Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new));
    assertThat(exitCode).as("%s%s", output, errors).isEqualTo(expectedExitCode);
    return Documents.parseJson(output.toString().getBytes(StandardCharsets.UTF_8));
  }
}
