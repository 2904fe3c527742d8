package org.zinnia.node.audit;

import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.epoch.EpochHistory;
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

  @Test
  void provesAndMarksALostBranchThatWasPresentedAboveTheTipOfTheOpenEpoch() throws IOException {
    try (var cluster = new TestCluster(directory, 4)) {
      cluster.startAllNodes();
      EpochHistory genesis = cluster.getHost(0).getHead().history();
      Receipt receipt = createLostReceipt(cluster, genesis);
      List.of(2, 3).forEach(cluster::stopNode);
      assertThat(
              cluster.sendRequest(0, "/v1/evidence", Documents.format(ReceiptDocument.of(receipt, genesis))).body())
          .contains("accepted");
      submitProof(cluster, 0);

      for (int index : List.of(0, 1)) {
        var host = cluster.getHost(index);
        TestNetwork.waitUntil(
            "the end of the recovery",
            () -> host.getHead().history().getEpoch() == 1
                    && new ChainReader(host.getStore(), host.getHead()).isReconciled());
        ReversalProof reversal =
            new ChainReader(host.getStore(), host.getHead()).findReversalProof(receipt);
        assertThat(reversal).isNotNull();
        assertThat(reversal.verify(host.getHead().history())).isEqualTo(BankSet.of(2, 3));
        assertThat(cluster.getJson(index, "/v1/incidents/0").path("culprits").size()).isEqualTo(2);
        TestNetwork.waitUntil(
            "incomplete_reason at node " + index,
            () -> cluster.getJson(index, "/v1/incidents/0").hasNonNull("incomplete_reason"));
      }
    }
  }

  /** View 0 is below every reported lock, so the certificate proves nothing against bank 1. */
  private static Receipt createLostReceipt(TestCluster cluster, EpochHistory history) {
    TestNetwork.waitUntil(
        "a checkpoint",
        () -> cluster.getHost(0).getHead().checkpoint() != null && cluster.getHost(1).getHead().checkpoint() != null);
    return MissedBranchTest.signReceipt(cluster, history, new Rank(0, 1_000_000), BankSet.of(1, 2, 3));
  }

  private static void submitProof(TestCluster cluster, int index) {
    Proof proof = cluster.network.createEquivocation(7, 2, 3);
    cluster.getHost(index).runOnCore(replica -> replica.submitProof(proof)).join();
  }
}
