package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** A restarted application follows a stored receipt, and sends no entry. */
class WatchedReceiptTest {
  private static final EntryContent CONTENT = createContent("key", createTransfer(1));

  @RegisterExtension final MockCluster cluster = new MockCluster();
  private SimulatedProcess process;

  @BeforeEach
  void startProcess() {
    process = new SimulatedProcess(cluster);
  }

  @AfterEach
  void closeProcess() {
    process.close();
  }

  @Test
  void presentsASavedReceiptAndFollowsItUntilItIsFinal() {
    Receipt stored = cluster.chain.executeEntry(CONTENT);
    var watch = process.openClient().watchReceipt(stored);
    process.runFor(200);

    assertThat(cluster.replicas)
        .flatMap(replica -> replica.presentedReceipts)
        .map(Receipt::content)
        .contains(CONTENT);
    assertThat(watch.getCurrentResult().getFinality()).isEqualTo(SubmissionResult.Finality.SAVED);
    assertThat(process.awaitFinal(watch).getFinality()).isEqualTo(SubmissionResult.Finality.FINAL);
  }

  @Test
  void sharesOneWatchBetweenEqualReceiptsUntilItIsFinal() {
    Receipt stored = cluster.chain.executeEntry(CONTENT);
    Receipt copy = WireCodec.decodeValue(WireCodec.encodeValue(stored), Receipt::read);
    GatewayClient client = process.openClient();

    Submission watch = client.watchReceipt(stored);

    assertThat(client.watchReceipt(copy)).isSameAs(watch);
    assertThat(client.listOpenSubmissions()).containsExactly(watch);
    process.awaitFinal(watch);
    assertThat(client.watchReceipt(copy)).isNotSameAs(watch);
  }

  @Test
  void reportsADroppedEntryAsRevertedAndDoesNotSendIt() {
    Receipt stored = cluster.chain.executeEntry(CONTENT);
    cluster.chain.recoverFromFork(0);

    var result = process.awaitFinal(process.openClient().watchReceipt(stored));

    assertThat(result).isEqualTo(new SubmissionResult(null, Disposition.REVERTED, Outcome.APPLIED));
    assertThat(process.reversals.getFirst().verify(cluster.chain.getHistory()))
        .isEqualTo(BankSet.of(0, 1));
    assertThat(cluster.replicas).allMatch(replica -> replica.groups.isEmpty());
  }

  @Test
  void reportsAForgottenReplayAsTooOldInsteadOfReverted() {
    Receipt stored = cluster.chain.executeEntry(CONTENT);
    cluster.chain.recoverFromFork(0);
    cluster.chain.executeEntry(CONTENT);
    var expiry = Instant.ofEpochMilli(stored.blockProof().header().timestampMillis() + 1);
    cluster.chain.moveHorizon(expiry);
    cluster.chain.moveHorizon(expiry);

    Submission watch = process.openClient().watchReceipt(stored);

    assertThatThrownBy(() -> process.awaitFinal(watch))
        .hasCauseInstanceOf(OrderTooOldException.class);
    assertThat(process.reversals).hasSize(1);
  }

  @Test
  void findsTheReplayThroughAnotherGateway() {
    Receipt stored = cluster.chain.executeEntry(CONTENT);
    cluster.chain.recoverFromFork(0);
    cluster.chain.executeEntry(
        new EntryContent(MockChain.OTHER_GATEWAY_ID, CONTENT.id(), CONTENT.operation()));

    var result = process.awaitFinal(process.openClient().watchReceipt(stored));

    assertThat(result.getOutcome() + " " + result.disposition()).isEqualTo("APPLIED REPLAYED");
  }

  @Test
  void failsIfAnotherOperationHasTakenTheId() {
    Receipt stored = cluster.chain.executeEntry(CONTENT);
    cluster.chain.recoverFromFork(0);
    cluster.chain.executeEntry(createContent("key", createTransfer(2)));

    process.awaitFailure(process.openClient().watchReceipt(stored), PaymentConflictException.class);

    assertThat(process.reversals)
        .map(ReversalProof::getDisposition)
        .containsExactly(Disposition.REVERTED);
  }

  @Test
  void waitsForTheRecordOfTheReceiptsEpoch() {
    cluster.chain.recoverFromFork(0);
    try (var client =
        GatewayClient.builder(process.runtime, MockChain.createCredentials()).open()) {
      var watch = client.watchReceipt(cluster.chain.executeEntry(CONTENT));

      assertThat(process.awaitFinal(watch).getOutcome()).isEqualTo(Kind.APPLIED);
    }
  }

  @Test
  void refusesAChangedReceiptAndACancel() {
    Receipt stored = cluster.chain.executeEntry(CONTENT);
    var client = process.openClient();

    process.awaitFailure(
        client.watchReceipt(
            new Receipt(CONTENT, Outcome.CANCELLED, 0, List.of(), stored.blockProof())),
        InvalidDataException.class);
    assertThatThrownBy(() -> client.cancel(client.watchReceipt(stored)))
        .hasMessageContaining("only watches");
  }
}
