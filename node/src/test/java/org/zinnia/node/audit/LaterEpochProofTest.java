package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.audit.RecoveredCluster.createTransfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.transport.api.SocketHook;

/** Before the sides of a fork meet, its culprits publish a proof against themselves of epoch 7. */
@Timeout(240)
class LaterEpochProofTest {
  private static final BankSet CULPRITS = BankSet.of(2, 3, 4, 5, 6);
  private static final Rank HIGH_RANK = new Rank(1_000, 1_000_000);

  @TempDir Path directory;

  private final DecisionFilter decisionFilter = new DecisionFilter();

  /**
   * With five of seven seats proven, each other seat can decide a successor alone, and two do so if
   * one times out. So node 1 learns of the proof only from the epoch record of node 0. It still
   * gets the statuses, which gossip the certificates.
   */
  private static final class DecisionFilter implements MessageInterceptor {
    private volatile boolean isAwaitingRecord;

    @Override
    public @Nullable Message interceptInbound(PublicKey peer, Message message) {
      if (message instanceof GossipMessage.EpochRecordMessage) {
        isAwaitingRecord = false;
      }
      return !isAwaitingRecord || message instanceof GossipMessage.Status ? message : null;
    }
  }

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
  void provesTheReversalOfALostBranchByTheDecision() throws IOException {
    try (var cluster = startSevenNodes()) {
      Receipt receipt = signReceipt(cluster, HIGH_RANK);
      closeEpoch(cluster);
      var host = cluster.getHost(1);
      ReversalProof reversal =
          new ChainReader(host.getStore(), host.getHead()).findReversalProof(receipt);
      assertThat(reversal).isNotNull();
      assertThat(reversal.verify(host.getHead().history())).isEqualTo(CULPRITS);
      assertThat(cluster.getJson(1, "/v1/incidents/0").path("culprits").size())
          .isEqualTo(CULPRITS.size());
    }
  }

  /** The core takes the certificate in the open epoch: above its tip, or as the conflict. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void marksTheIncidentOfALostBranchAtEveryReplica(boolean isAboveTip) throws IOException {
    try (var cluster = startSevenNodes()) {
      Receipt receipt =
          signReceipt(cluster, isAboveTip ? HIGH_RANK : new Rank(HIGH_RANK.view(), 1));
      cluster
          .getHost(0)
          .runOnCore(replica -> replica.submitCertificate(receipt.blockProof().certificate()))
          .join();
      closeEpoch(cluster);
      for (int index : List.of(0, 1)) {
        TestNetwork.waitUntil(
            "incomplete_reason at node " + index,
            () -> cluster.getJson(index, "/v1/incidents/0").hasNonNull("incomplete_reason"));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void marksTheIncidentOfALostBranchThatOnlyAFinalReceiptShows(
      boolean isAboveTip, boolean isEpochOpen) throws IOException {
    try (var cluster = startSevenNodes()) {
      EpochHistory history = cluster.getHost(0).getHead().history();
      Receipt receipt =
          MissedBranchTest.signReceipt(
              cluster,
              history,
              isAboveTip ? HIGH_RANK : new Rank(HIGH_RANK.view(), 1),
              history.getCommittee().getBanks(),
              StatementKind.CONFIRM);
      byte[] document = Documents.format(ReceiptDocument.of(receipt, history));

      if (!isEpochOpen) {
        closeEpoch(cluster);
      }
      assertThat(cluster.sendRequest(0, "/v1/evidence", document).body()).contains("accepted");
      if (isEpochOpen) {
        closeEpoch(cluster);
      }

      String heights = "[" + receipt.blockProof().header().height() + "]";
      TestNetwork.waitUntil(
          "incomplete_reason",
          () ->
              cluster
                  .getJson(0, "/v1/incidents/0/reversals")
                  .path("incomplete_reason")
                  .asString("")
                  .contains(heights));
    }
  }

  @Test
  void sendsAProofToAPeerThatHoldsOnlyALaterOneAgainstItsKeys() throws IOException {
    try (var cluster = startSevenNodes()) {
      closeEpoch(cluster);
      cluster.stopNode(1);
      Proof proof = cluster.network.createEquivocation(0, CULPRITS.toArray());
      cluster.getHost(0).runOnCore(replica -> replica.submitProof(proof)).join();
      cluster.startNode(1, Map.of(), NodeHooks.NONE);
      TestNetwork.waitUntil(
          "the proof at node 1", () -> cluster.getHost(1).getHead().proofs().contains(proof));
    }
  }

  /** The nodes of {@link #CULPRITS} stop after the first checkpoint. */
  private TestCluster startSevenNodes() throws IOException {
    var cluster = new TestCluster(directory, 7);
    cluster.startAllNodes(Map.of(1, new NodeHooks(SocketHook.NONE, decisionFilter, false)));
    for (int index : List.of(0, 1)) {
      cluster.waitUntilActive(index);
      TestNetwork.waitUntil(
          "a checkpoint",
          () ->
              cluster.getHost(index).getStatus().isSigning()
                  && cluster.getHost(index).getHead().checkpoint() != null);
    }
    Arrays.stream(CULPRITS.toArray()).forEach(cluster::stopNode);
    return cluster;
  }

  private static Receipt signReceipt(TestCluster cluster, Rank rank) {
    return MissedBranchTest.signReceipt(
        cluster, cluster.getHost(0).getHead().history(), rank, CULPRITS);
  }

  private void closeEpoch(TestCluster cluster) {
    decisionFilter.isAwaitingRecord = true;
    Proof proof = cluster.network.createEquivocation(7, CULPRITS.toArray());
    cluster.getHost(0).runOnCore(replica -> replica.submitProof(proof)).join();
    for (int index : List.of(0, 1)) {
      var host = cluster.getHost(index);
      TestNetwork.waitUntil(
          "the end of the recovery",
          () ->
              host.getHead().history().getEpoch() == 1
                  && new ChainReader(host.getStore(), host.getHead()).isReconciled());
    }
  }

  private static void submitProof(TestCluster cluster, int index) {
    Proof proof = cluster.network.createEquivocation(7, 2, 3);
    cluster.getHost(index).runOnCore(replica -> replica.submitProof(proof)).join();
  }
}
