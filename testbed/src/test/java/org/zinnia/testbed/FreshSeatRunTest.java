package org.zinnia.testbed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.testbed.TestbedRuns.runCommand;
import static org.zinnia.testbed.TestbedRuns.writeScenario;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreshSeatRunTest {
  @TempDir Path directory;

  @Test
  void replacesAKilledReplicaByAFreshSeatUnderLoad() throws IOException {
    var events =
        """
        {"at_s": 0, "action": "kill", "replicas": [3]},
        {"at_s": 0, "action": "replace", "replicas": [3]}
        """;

    var report =
        runCommand(0, "run", "--output-dir=" + directory, writeScenario(directory, events));

    assertThat(report.path("epoch").asInt()).isOne();
    assertThat(report.path("committee_size").asInt()).isEqualTo(4);
    assertThat(report.path("excluded")).isEmpty();
  }

  @Test
  void closesAnEpochWithFreshSeatsAndAWaiverThatNamesThem() throws IOException {
    var events =
        """
        {"at_s": 1, "action": "kill", "replicas": [1, 2, 3]},
        {"at_s": 1, "action": "replace", "replicas": [1, 2], "waiver": [0, 1, 2]}
        """;

    var report =
        runCommand(0, "run", "--output-dir=" + directory, writeScenario(directory, events));

    assertThat(report.path("epoch").asInt()).isOne();
  }
}
