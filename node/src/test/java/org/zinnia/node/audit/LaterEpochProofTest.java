package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.audit.RecoveredCluster.createTransfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.node.TestCluster;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.evidence.Proof;

/** Before the sides of a fork meet, its culprits publish a proof against themselves of epoch 7. */
@Timeout(240)
class LaterEpochProofTest {
  @TempDir Path directory;

  @Test
  void namesTheCulpritsOfABundleWhoseUnsignedProofsAreRemoved() throws IOException {
    try (var cluster =
        RecoveredCluster.recoverFromFork(
            directory,
            NodeHooks.NONE,
            List.of(createTransfer(0, "2:0", "0:0", 900)),
            List.of(createTransfer(0, "2:0", "1:0", 900), createTransfer(1, "2:0", "1:0", 1)),
            LaterEpochProofTest::submitProof)) {
      RecoveredCluster.waitForBackfill(cluster);
      var bundle = new EditableBundle(RecoveredCluster.exportBundle(cluster, 0));
      bundle.getArray("/proofs").removeAll();
      bundle.getArray("/epoch_records/0/counted_proofs").removeAll();

      assertThat(
              RecoveredCluster.verifyBundle(cluster, bundle.encode(), directory, _ -> {})
                  .culprits())
          .map(Culprit::bank)
          .containsExactly(2, 3);
    }
  }

  private static void submitProof(TestCluster cluster, int index) {
    Proof proof = cluster.network.createEquivocation(7, 2, 3);
    cluster.getHost(index).runOnCore(replica -> replica.submitProof(proof)).join();
  }
}
