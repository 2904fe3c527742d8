package org.zinnia.testbed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.testbed.TestbedRuns.runCommand;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TestbedCommandTest {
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
}
