package org.zinnia.testbed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.testbed.TestbedRuns.runCommand;
import static org.zinnia.testbed.TestbedRuns.writeScenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.record.StatusSample;

class ProcessFaultRunTest {
  @TempDir Path directory;

  @Test
  void blamesNobodyForProcessAndDiskFaults() throws IOException {
    var report =
        runCommand(
            0,
            "run",
            "--output-dir=" + directory,
            writeScenario(
                directory,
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
                    directory,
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
}
