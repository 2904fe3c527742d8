package org.zinnia.node.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.Replica;
import org.zinnia.node.TestCluster;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.host.ReplicaUnavailableException;
import org.zinnia.protocol.document.Documents;

class ReplicaRunnerTest {
  @TempDir Path directory;

  @Test
  void failsACallWhileNoReplicaHasBeenLoaded() throws IOException {
    try (var cluster = new TestCluster(directory, 4)) {
      NodeConfig config = cluster.readConfig(0);
      var anchor = Documents.readAnchor(config.genesisFile(), new VerifierTables().getVerifier());
      NodeThreads threads = NodeThreads.create(0);
      try {
        var runner =
            new ReplicaRunner(config, NodeHooks.NONE, NodeKeys.read(config), anchor, threads);

        assertThat(runner.callReplica(Replica::getBank))
            .failsWithin(Duration.ofSeconds(60))
            .withThrowableOfType(ExecutionException.class)
            .withCauseInstanceOf(ReplicaUnavailableException.class);
      } finally {
        threads.shutDown();
      }
    }
  }
}
