package org.zinnia.testbed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.testbed.TestbedRuns.runCommand;
import static org.zinnia.testbed.TestbedRuns.writeScenario;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostBranchRunTest {
  @TempDir Path directory;

  @Test
  void recoversWithAFreshSeatAfterOneSideOfAForkLosesItsData() throws IOException {
    var events =
        """
        {"at_s": 1, "action": "fork", "mode": "same-view", "malicious": [1, 3, 5], "sides": [[0, 2], [4, 6]]},
        {"at_s": 6.5, "action": "await-fork"},
        {"at_s": 7, "action": "wipe", "replicas": [4, 6], "keep_signer_state": true},
        {"at_s": 7, "action": "kill", "replicas": [1, 3, 5]},
        {"at_s": 7, "action": "heal"},
        {"at_s": 7, "action": "start", "replicas": [4, 6]}
        """;

    // The run itself gives a fresh seat to the bank that the status names.
    var report =
        runCommand(0, "run", "--output-dir=" + directory, writeScenario(directory, 7, events));

    assertThat(report.path("epoch").asInt()).isOne();
    assertThat(report.path("excluded").toString()).isEqualTo("[1,3,5]");
    assertThat(report.path("pending_count").asInt()).isZero();
    assertThat(directory.resolve("logs/ceremony.log")).content().contains("--fresh");
  }
}
