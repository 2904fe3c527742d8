package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.feed.FeedBatch;
import org.zinnia.history.feed.FeedCursor;
import org.zinnia.history.feed.FeedFilter;
import org.zinnia.history.feed.FeedReader;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.storage.FileChainStore;
import tools.jackson.databind.JsonNode;

/** A receipt shows a saved branch of the closed epoch whose blocks no replica holds. */
@Timeout(240)
class MissedBranchTest {
  @TempDir static Path directory;
  private static TestCluster cluster;
  private static long missedHeight;

  @BeforeAll
  static void presentReceipt() throws IOException {
    cluster = RecoveredCluster.start(directory);
    TestNetwork.waitUntil(
        "a complete summary",
        () -> {
          JsonNode incident = cluster.getJson(0, "/v1/incidents/0");
          return incident.hasNonNull("summary") && !incident.hasNonNull("incomplete_reason");
        });
    byte[] receipt =
        Documents.format(
            ReceiptDocument.of(createReceipt(), cluster.getHost(0).getHead().history()));
    assertThat(cluster.sendRequest(0, "/v1/evidence", receipt).body()).contains("accepted");
    cluster.stopNode(0);
    cluster.startNode(0, Map.of(), NodeHooks.NONE);
    cluster.waitUntilActive(0);
    TestNetwork.waitUntil(
        "the summary", () -> cluster.getJson(0, "/v1/incidents/0").hasNonNull("summary"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void marksTheSummaryAndTheTableAndRefusesTheDownloads() {
    for (String path : List.of("/v1/incidents/0", "/v1/incidents/0/reversals")) {
      assertThat(cluster.getJson(0, path).path("incomplete_reason").asString(""))
          .contains("[" + missedHeight + "]");
    }
    assertThat(cluster.sendRequest(0, "/v1/incidents/0/reversals.csv", null).statusCode())
        .isEqualTo(503);
  }

  @Test
  void marksTheListOfAReplicaThatHasTheCertificateOnlyFromGossip() {
    TestNetwork.waitUntil(
        "incomplete_reason at node 1",
        () ->
            cluster
                .getJson(1, "/v1/incidents/0/reversals")
                .path("incomplete_reason")
                .asString("")
                .contains("[" + missedHeight + "]"));
  }

  @Test
  void marksAViewAsStaleIfItsStateIsNewerThanItsHead() {
    var views = new ReplicaViews(cluster.getHost(1));
    var head = cluster.getHost(1).getHead();
    assertThat(views.createView(head, ReplicaState.ACTIVE).getStale()).isFalse();
    assertThat(List.of(ReplicaState.CONFLICT, ReplicaState.RECOVERING, ReplicaState.RECONFIGURING))
        .allMatch(state -> views.createView(head, state).getStale());
  }

  @Test
  void tellsAFeedThatReversalsRemain() {
    var chain = new ChainAccess(cluster.getHost(0));
    var feed =
        new FeedReader(
            chain, new BranchRegistry(chain), new FeedFilter(0, false), FeedCursor.createStart(0));
    FeedBatch.State state;
    do {
      state = feed.readBatch(cluster.getHost(0).getHead()).state();
    } while (state == FeedBatch.State.REVERSING);

    assertThat(state).isEqualTo(FeedBatch.State.UNPROVEN_REVERSALS);
  }

  @Test
  void namesTheBranchInTheBundle() throws IOException {
    var result =
        RecoveredCluster.verifyBundle(
            cluster, RecoveredCluster.exportBundle(cluster, 0), directory, _ -> {});

    assertThat(result.findings())
        .anyMatch(line -> line.startsWith("Incomplete") && line.contains("[" + missedHeight + "]"));
  }

  @Test
  void namesTheBranchOfAFinalReceiptInTheBundle(@TempDir Path otherDirectory) throws IOException {
    try (var other = RecoveredCluster.start(otherDirectory)) {
      EpochHistory history = other.getHost(0).getHead().history();
      Receipt receipt =
          signReceipt(
              other, history, new Rank(1, 1), BankSet.of(0, 1, 2, 3), StatementKind.CONFIRM);
      byte[] document = Documents.format(ReceiptDocument.of(receipt, history));
      assertThat(other.sendRequest(0, "/v1/evidence", document).body()).contains("accepted");
      var store = (FileChainStore) other.getHost(0).getStore();
      other.getHost(0).runOnCore(_ -> store.sync()).join();

      var result =
          RecoveredCluster.verifyBundle(
              other, RecoveredCluster.exportBundle(other, 0), otherDirectory, _ -> {});

      assertThat(result.findings())
          .anyMatch(line -> line.startsWith("Incomplete") && line.contains("[1]"));
    }
  }

  @Test
  void warnsInTheConsole() throws IOException, InterruptedException {
    Path browser = HeadlessBrowser.findExecutable();
    assumeTrue(browser != null, "Chromium is not in PATH or CHROMIUM");

    assertThat(
            HeadlessBrowser.renderPage(
                browser,
                "http://" + cluster.readConfig(0).operatorListenAddress() + "/",
                directory))
        .contains("The figures are incomplete", "The list is incomplete", "Now applied: 1.")
        .doesNotContain("Download CSV");
  }

  private static Receipt createReceipt() {
    EpochHistory history = cluster.getHost(0).getHead().history();
    BlockHeader tip =
        cluster
            .getHost(0)
            .getStore()
            .getHeader(history.getRecords().getFirst().decision().displaced().getFirst().tip());
    missedHeight = tip.height() - 1;
    // With another rank or other signers, the receipt would prove bank 0 or 1 faulty.
    return signReceipt(cluster, history, new Rank(tip.view(), missedHeight), BankSet.of(0, 2, 3));
  }

  /** Returns a saved receipt of epoch 0 whose block no replica holds. */
  static Receipt signReceipt(
      TestCluster cluster, EpochHistory history, Rank rank, BankSet signers) {
    return signReceipt(cluster, history, rank, signers, StatementKind.COMMIT);
  }

  /** {@code kind} is COMMIT for a saved receipt, and CONFIRM for a final one. */
  static Receipt signReceipt(
      TestCluster cluster, EpochHistory history, Rank rank, BankSet signers, StatementKind kind) {
    EntryContent transfer = RecoveredCluster.createTransfer(20, "1:0", "0:0", 900);
    var header =
        new BlockHeader(
            history.getChainId(),
            0,
            Instance.MAIN,
            rank.view(),
            rank.height(),
            Digest.ZERO,
            new Rank(rank.view(), rank.height() - 1),
            Digest.ZERO,
            Digest.ZERO,
            transfer.hashResult(Outcome.APPLIED),
            1,
            Digest.ZERO,
            1,
            0,
            BlockHeader.CURRENT_RULES,
            0,
            Horizon.ZERO);
    Statement statement =
        kind == StatementKind.COMMIT
            ? Statement.forBlock(kind, header)
            : Statement.forAttestation(0, header.computeId(), Digest.ZERO).withKind(kind);
    byte[] message = statement.createSignedBytes(history.getChainId());
    var certificate =
        Certificate.of(
            statement,
            signers,
            bank -> cluster.network.banks().get(bank).replicaKey().sign(message));
    return new Receipt(
        transfer, Outcome.APPLIED, 0, List.of(), new BlockProof(header, null, certificate));
  }
}
