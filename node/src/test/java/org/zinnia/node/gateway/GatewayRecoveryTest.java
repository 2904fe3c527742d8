package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.node.TestNetwork.waitUntil;
import static org.zinnia.node.gateway.Gateways.createTransfer;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.EventFeed;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.LinkShaper;
import org.zinnia.client.PaymentConflictException;
import org.zinnia.client.QueryClient;
import org.zinnia.client.Submission;
import org.zinnia.client.grpc.Wire;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.node.DiskCopyFork;
import org.zinnia.node.TestCluster;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;

@Timeout(180)
class GatewayRecoveryTest {
  private static final long REPLAYED_AMOUNT = 1;
  private static final long REVERTED_AMOUNT = 2;
  private static final long KEPT_AMOUNT = 3;

  @TempDir Path directory;
  private TestCluster cluster;
  private DiskCopyFork fork;
  private Gateways gateways;
  private volatile boolean isCut;
  private long firstBranchHeight;

  @Test
  void reportsEachDispositionToThePayerAndThePayee() throws Exception {
    cluster = new TestCluster(directory, 4);
    gateways = new Gateways(cluster.network);
    var history = new EpochHistory(cluster.network.genesis(), LibraryVerifier.INSTANCE);
    try (var _ = cluster;
        var runtime = new ClientRuntime(history, 1, (_, _, _) -> isCut ? LinkShaper.CUT : 0)) {
      fork = new DiskCopyFork(cluster, directory);
      fork.startFirstBranch();
      try (var payer = GatewayClient.builder(runtime, gateways.getGateway(0)).open()) {
        var submissions = new ArrayList<Submission>();
        for (long amount : List.of(REPLAYED_AMOUNT, REVERTED_AMOUNT, KEPT_AMOUNT)) {
          submissions.add(
              payer.submit("order-" + amount, createTransfer(0, 1, amount), Instant.EPOCH));
          submissions.getLast().getSaved().get();
        }
        Receipt reverted = submissions.get(1).getSaved().get().receipt();
        var payee = new QueryClient(runtime, gateways.getGateway(1));
        var displacedCursor =
            Gateways.readBatches(
                    payee.atBank(0).watchEvents(Wire.EventCursor.getDefaultInstance(), true),
                    read -> Gateways.listAmounts(read).size() == 3)
                .getLast()
                .cursor();
        isCut = true;
        commitSecondBranch();
        fork.revealFirstBranch();
        isCut = false;

        assertThat(submissions.get(0).getFinal().get().disposition())
            .isEqualTo(Disposition.REPLAYED);
        assertThatThrownBy(submissions.get(1).getFinal()::get)
            .hasCauseInstanceOf(PaymentConflictException.class);
        assertThat(submissions.get(2).getFinal().get().disposition()).isEqualTo(Disposition.KEPT);
        assertThat(runtime.getHistory().getCommittee().getBanks()).isEqualTo(BankSet.of(0, 1));
        assertThatThrownBy(submissions.get(1).getSaved()::get)
            .hasCauseInstanceOf(PaymentConflictException.class);
        checkReads(runtime, reverted);
        checkFeeds(payee, displacedCursor);
      }
    }
  }

  /**
   * The second branch has more entries, so it wins. It uses the reverted transfer's key to pay bank
   * 2.
   */
  private void commitSecondBranch() throws Exception {
    ReplicaHost firstHost = cluster.getHost(0);
    fork.stopFirstBranch();
    firstBranchHeight =
        new ChainReader(firstHost.getStore(), firstHost.getHead()).getReadableHeight();
    fork.startSecondBranch();
    try (var runtime = new ClientRuntime(cluster.network.genesis());
        var client =
            GatewayClient.builder(runtime, gateways.getGateway(0))
                .setFailoverOrder(List.of(1))
                .open()) {
      var submissions =
          List.of(
              client.submit("order-" + REVERTED_AMOUNT, createTransfer(0, 2, 9), Instant.EPOCH),
              client.submit(
                  "order-" + KEPT_AMOUNT, createTransfer(0, 1, KEPT_AMOUNT), Instant.EPOCH),
              client.submit("undisplaced", createTransfer(0, 2, 10), Instant.EPOCH),
              client.submit(UUID.randomUUID().toString(), createTransfer(0, 2, 11), Instant.EPOCH));
      submissions.forEach(submission -> submission.getSaved().join());
    }
    waitUntil("the second branch", () -> cluster.getHost(1).getStatus().entryCount() == 4);
  }

  private void checkReads(ClientRuntime runtime, Receipt reverted) {
    var owner = new QueryClient(runtime, gateways.getAdmin(0));
    var response =
        owner.getTransfer(reverted.content().gatewayId(), reverted.content().id()).response();
    assertThat(response.getDisposition()).isEqualTo(Wire.Disposition.DISPOSITION_REVERTED);
    assertThat(response.getPreviousOutcome()).isEqualTo(Wire.Outcome.OUTCOME_APPLIED);
    assertThat(
            owner
                .getTransfer(reverted.content().gatewayId(), EntryId.fromKey("undisplaced"))
                .response()
                .getDisposition())
        .isEqualTo(Wire.Disposition.DISPOSITION_UNSPECIFIED);
    assertThat(owner.submitReceipt(reverted).reversal().getDisposition())
        .isEqualTo(Disposition.REVERTED);
    assertThat(new QueryClient(runtime, null).submitReceipt(reverted).reversal().current())
        .isNull();
    assertThat(Proof.collectKeys(owner.listProofs())).hasSize(2);
  }

  private void checkFeeds(QueryClient payee, Wire.EventCursor displacedCursor)
      throws InterruptedException {
    Predicate<List<EventFeed.Batch>> hasReplay =
        read -> Gateways.listAmounts(read).contains(REPLAYED_AMOUNT);
    var finalEvents =
        Gateways.readBatches(
            payee.watchEvents(Wire.EventCursor.getDefaultInstance(), false), hasReplay);
    assertThat(Gateways.listAmounts(finalEvents)).containsExactly(KEPT_AMOUNT, REPLAYED_AMOUNT);
    assertThat(listReversals(finalEvents)).containsExactly("2 REVERTED");

    var savedEvents = Gateways.readBatches(payee.watchEvents(displacedCursor, true), hasReplay);
    assertThat(Gateways.listAmounts(savedEvents)).containsExactly(KEPT_AMOUNT, REPLAYED_AMOUNT);
    assertThat(listReversals(savedEvents)).containsExactly("1 REPLAYED", "2 REVERTED", "3 KEPT");

    long startHeight = Math.max(firstBranchHeight, savedEvents.getLast().cursor().getHeight());
    var later =
        Gateways.readBatches(
            payee.watchEvents(
                Wire.EventCursor.newBuilder().setStartHeight(startHeight).build(), true),
            read -> read.size() == 3);
    assertThat(later).allMatch(batch -> batch.transfers().isEmpty() && batch.reversals().isEmpty());

    var resumed =
        Gateways.readBatches(
            payee.atBank(0).watchEvents(savedEvents.getLast().cursor(), true),
            read -> read.size() == 2);
    assertThat(resumed)
        .allMatch(batch -> batch.transfers().isEmpty() && batch.reversals().isEmpty());
  }

  private static List<String> listReversals(List<EventFeed.Batch> batches) {
    return batches.stream()
        .flatMap(batch -> batch.reversals().stream())
        .map(proof -> Gateways.getAmount(proof.displacedReceipt()) + " " + proof.getDisposition())
        .toList();
  }
}
