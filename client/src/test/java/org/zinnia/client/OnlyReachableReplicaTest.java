package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OnlyReachableReplicaTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  @Test
  void returnsToItsOnlyReplicaSoonAfterEachPause() {
    cluster.shaper = (_, bank, _) -> bank == 0 ? 0 : LinkShaper.CUT;
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      for (int pauseIndex = 0; pauseIndex < 4; pauseIndex++) {
        cluster.setBehavior(MockReplica.Behavior.SILENT, 0);
        var submission =
            client.submit(
                MockChain.createIdempotencyKey(), createTransfer(1 + pauseIndex), Instant.EPOCH);
        process.runFor(5_000);
        cluster.setBehavior(MockReplica.Behavior.HONEST, 0);

        process.runFor(5_000);

        assertThat(submission.getSaved()).isCompleted();
      }
    }
  }
}
