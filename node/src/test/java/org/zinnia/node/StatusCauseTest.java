package org.zinnia.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.node.hook.NodeHooks;

@Timeout(240)
class StatusCauseTest {
  @TempDir Path directory;

  @Test
  void saysThatReadsAreRefusedWithoutPeers() throws IOException {
    try (var cluster = new TestCluster(directory, 4)) {
      cluster.startAllNodes();
      TestNetwork.waitUntil("current reads", () -> getField(cluster, "reads").equals("CURRENT"));

      List.of(1, 2, 3).forEach(cluster::stopNode);

      TestNetwork.waitUntil("refused reads", () -> getField(cluster, "reads").equals("REFUSED"));
    }
  }

  @Test
  void namesATransportKeyThatIsNotTheSeats() throws IOException {
    try (var cluster = new TestCluster(directory, 4)) {
      int observer = cluster.addObserver();
      Files.write(
          directory.resolve("node0/transport.key"),
          Files.readAllBytes(directory.resolve("node" + observer + "/transport.key")));

      cluster.startNode(0, Map.of(), NodeHooks.NONE);

      assertThat(getField(cluster, "reason")).contains("transport key");
    }
  }

  private static String getField(TestCluster cluster, String name) {
    return cluster.getJson(0, "/v1/status").get(name).asString();
  }
}
