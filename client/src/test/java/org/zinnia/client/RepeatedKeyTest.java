package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.BlockVerdict;

/** Clients that share nothing repeat and cancel the keys of one bank. */
class RepeatedKeyTest {
  private static final UUID REFERENCE = new UUID(7, 7);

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

  @ParameterizedTest
  @ValueSource(longs = {1, MockChain.BALANCE + 1})
  void returnsTheFirstReceiptThroughAnotherGateway(long amount) {
    var first =
        process.awaitFinal(
            process.openClient().submit("key", createTransfer(amount), Instant.EPOCH));

    var repeat =
        process
            .openClient(MockChain.OTHER_GATEWAY_ID)
            .submit("key", createTransfer(amount), Instant.EPOCH);

    assertThat(process.awaitFinal(repeat).receipt().content()).isEqualTo(first.receipt().content());
    assertThat(process.awaitFinal(repeat).getOutcome()).isEqualTo(first.getOutcome());
    assertThat(cluster.chain.listOperations()).hasSize(1);
  }

  @Test
  void takesNoReceiptOfAnotherBankForItsOwn() {
    var foreign =
        new EntryContent(
            MockChain.OTHER_BANK_GATEWAY_ID, EntryId.fromKey("key"), createTransfer(1));
    cluster.replicas.getFirst().forgedReceipt = cluster.chain.executeEntry(foreign);

    var result =
        process.awaitFinal(process.openClient().submit("key", createTransfer(1), Instant.EPOCH));

    assertThat(result.receipt().content().gatewayId()).isEqualTo(MockChain.GATEWAY_ID);
  }

  @Test
  void failsAChangedRepeatWithTheFirstReceipt() {
    process.awaitFinal(process.openClient().submit("key", createTransfer(1), Instant.EPOCH));
    var client = process.openClient();

    for (var changed :
        List.of(
            createTransfer(2),
            createTransfer(1, REFERENCE),
            createTransfer(1).withDeadline(Instant.ofEpochSecond(9_000)))) {
      var submission = client.submit("key", changed, Instant.EPOCH);
      var conflict = process.awaitFailure(submission, PaymentConflictException.class);

      assertThat(conflict).hasMessageContaining("\"key\" was used for a different operation");
      assertThat(conflict.getReceipt().content().operation()).isEqualTo(createTransfer(1));
      assertThat(conflict.getReceipt().verify(cluster.chain.getHistory()))
          .isEqualTo(BlockVerdict.FINAL);
      assertThat(conflict.isReferenceConflict()).isFalse();
      assertThatThrownBy(() -> submission.awaitSaved(Duration.ZERO)).isSameAs(conflict);
    }
    assertThat(cluster.chain.listOperations()).hasSize(1);
  }

  @Test
  void joinsAnEqualRepeatOfAnOpenKeyAndFailsAChangedOne() {
    var client = process.openClient();
    var first = client.submit("key", createTransfer(1), Instant.EPOCH);
    var changed = client.submit("key", createTransfer(2), Instant.EPOCH);

    assertThat(client.submit("key", createTransfer(1), Instant.EPOCH)).isSameAs(first);
    assertThat(client.listOpenSubmissions()).containsExactly(first, changed);
    process.awaitFailure(changed, PaymentConflictException.class);
    assertThat(first.getCurrentResult().getOutcome()).isEqualTo(Kind.APPLIED);
    assertThat(cluster.chain.listOperations()).containsExactly(createTransfer(1));
    assertThat(client.listOpenSubmissions()).isEmpty();
  }

  @Test
  void paysNoKeyThatAnotherClientHasCancelled() {
    var cancel = process.awaitFinal(process.openClient().cancel("key", Instant.EPOCH));

    var repeat =
        process.awaitFinal(process.openClient().submit("key", createTransfer(1), Instant.EPOCH));

    assertThat(List.of(cancel, repeat))
        .map(SubmissionResult::getOutcome)
        .containsOnly(Kind.CANCELLED);
    assertThat(cluster.chain.listPayments()).isEmpty();
  }

  @Test
  void paysNoKeyWhoseTransferArrivesAfterItsCancel() {
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    var transfer = process.openClient().submit("key", createTransfer(1), Instant.EPOCH);
    process.runFor(1_000);
    List<Group> delayed = List.copyOf(cluster.replicas.getFirst().groups);

    process.awaitFinal(process.openClient(MockChain.OTHER_GATEWAY_ID).cancel("key", Instant.EPOCH));
    delayed.forEach(cluster.chain::executeGroup);

    assertThat(delayed).isNotEmpty();
    assertThat(process.awaitFinal(transfer).getOutcome()).isEqualTo(Kind.CANCELLED);
    assertThat(cluster.chain.listPayments()).isEmpty();
  }

  @Test
  void answersTheCancelOfAPaidKeyWithThePayment() {
    process.awaitFinal(process.openClient().submit("key", createTransfer(1), Instant.EPOCH));
    var client = process.openClient();

    assertThat(process.awaitFinal(client.cancel("key", Instant.EPOCH)).getOutcome())
        .isEqualTo(Kind.APPLIED);
    process.awaitFailure(
        client.cancel("key", createTransfer(2), process.getNow()), PaymentConflictException.class);
  }

  @Test
  void givesTheCancelOfAKeyTheConflictOfItsOpenSubmission() {
    process.awaitFinal(process.openClient().submit("key", createTransfer(1), Instant.EPOCH));
    var client = process.openClient();
    var changed = client.submit("key", createTransfer(2), Instant.EPOCH);

    var cancel = client.cancel("key", Instant.EPOCH);

    assertThat(cancel).isSameAs(changed);
    assertThat(
            process
                .awaitFailure(cancel, PaymentConflictException.class)
                .getReceipt()
                .content()
                .operation())
        .isEqualTo(createTransfer(1));
  }

  @Test
  void signsNoTransferOfAKeyAfterItsCancelRequest() {
    var client = process.openClient();
    var first = client.submit("key", createTransfer(1), Instant.EPOCH);
    client.cancel("key", Instant.EPOCH);
    var changed = client.submit("key", createTransfer(2), Instant.EPOCH);
    client.cancel("other", Instant.EPOCH);
    var later = client.submit("other", createTransfer(3), Instant.EPOCH);

    assertThat(List.of(first, changed, later))
        .map(process::awaitFinal)
        .map(SubmissionResult::getOutcome)
        .containsOnly(Kind.CANCELLED);
    assertThat(cluster.replicas.getFirst().groups)
        .flatMap(Group::items)
        .map(Group.Item::operation)
        .containsOnly(new Operation.Cancel());
  }

  @Test
  void givesADuplicateReferenceTheReceiptThatPaidIt() {
    cluster.chain.executeEntry(
        new EntryContent(
            MockChain.OTHER_BANK_GATEWAY_ID,
            EntryId.fromKey("foreign"),
            createTransfer(5, REFERENCE)));
    var client = process.openClient();
    var first = client.submit("first", createTransfer(1, REFERENCE), Instant.EPOCH);
    var second =
        client.submit(
            "second",
            createTransfer(1, REFERENCE).withDeadline(Instant.ofEpochSecond(9_000)),
            Instant.EPOCH);

    var saved = process.awaitSaved(second);
    var result = process.awaitFinal(second);

    assertThat(saved.payingReceipt().content()).isEqualTo(first.getContent());
    assertThat(result.getReason()).isEqualTo("DUPLICATE_REPAYMENT");
    assertThat(result.payingReceipt().content()).isEqualTo(first.getContent());
    assertThat(result.payingReceipt().verify(cluster.chain.getHistory()))
        .isEqualTo(BlockVerdict.FINAL);
  }

  @Test
  void failsADuplicateReferenceWithAnotherAmountAlthoughItsReplicaHidesThePayment() {
    var client = process.openClient();
    client.submit("first", createTransfer(1, REFERENCE), Instant.EPOCH);
    cluster.replicas.getFirst().withholdsReceipts = true;
    var second = client.submit("second", createTransfer(2, REFERENCE), Instant.EPOCH);
    process.runFor(5_000);
    assertThat(second.getSaved()).isNotDone();

    var conflict = process.awaitFailure(second, PaymentConflictException.class);

    assertThat(conflict.isReferenceConflict()).isTrue();
    assertThat(conflict.getReceipt().content().operation()).isEqualTo(createTransfer(1, REFERENCE));
    assertThat(conflict.getRejection().content()).isEqualTo(second.getContent());
  }

  @Test
  void believesNoNumberOfReplicasThatLackThePaymentOfADuplicateBeforeTheHorizonMoves() {
    cluster.chain.executeEntry(createContent("first", createTransfer(1, REFERENCE)));
    cluster.replicas.forEach(replica -> replica.withholdsReceipts = true);
    var second = process.openClient().submit("second", createTransfer(2, REFERENCE), Instant.EPOCH);
    process.runFor(1_000);
    cluster.chain.certifyCheckpoint();
    process.runFor(10_000);
    assertThat(second.getFinal()).isNotDone();

    cluster.replicas.forEach(replica -> replica.withholdsReceipts = false);

    process.awaitFailure(second, PaymentConflictException.class);
  }

  @Test
  void paysAFailedOrderAgainUnderANewKeyWithItsReference() {
    var client = process.openClient();
    process.awaitFinal(
        client.submit("first", createTransfer(MockChain.BALANCE + 1, REFERENCE), Instant.EPOCH));

    assertThat(
            process
                .awaitFinal(client.submit("second", createTransfer(1, REFERENCE), Instant.EPOCH))
                .getOutcome())
        .isEqualTo(Kind.APPLIED);
  }

  @Test
  void paysADuplicateOnceARecoveryHasDroppedThePaymentOfItsReference() {
    cluster.chain.executeEntry(createContent("first", createTransfer(1, REFERENCE)));
    var second = process.openClient().submit("second", createTransfer(1, REFERENCE), Instant.EPOCH);
    assertThat(process.awaitSaved(second).getOutcome()).isEqualTo(Kind.REJECTED);

    cluster.chain.recoverFromFork(0);
    var result = process.awaitFinal(second);

    assertThat(result.getOutcome() + " " + result.disposition()).isEqualTo("APPLIED REVERTED");
    assertThat(result.payingReceipt()).isNull();
    assertThat(cluster.chain.listPayments()).hasSize(1);
  }

  @Test
  void failsTheSubmissionsOfAReadOnlyGateway() {
    cluster.replicas.forEach(replica -> replica.isReadOnly = true);
    var client = process.openClient();
    var submissions =
        IntStream.range(0, 500)
            .mapToObj(
                _ ->
                    client.submit(
                        MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH))
            .toList();
    process.runFor(1_000);

    assertThat(submissions).allMatch(Submission::isFinalResultDone);
    for (var submission : List.of(submissions.getLast(), client.cancel("key", Instant.EPOCH))) {
      assertThat(process.awaitFailure(submission, SubmissionRefusedException.class))
          .hasMessageContaining("gateway 0:1 has the role READ_ONLY");
    }
    cluster.replicas.forEach(replica -> replica.isReadOnly = false);
    assertThat(
            process.awaitFinal(client.submit("key", createTransfer(1), Instant.EPOCH)).getOutcome())
        .isEqualTo(Kind.APPLIED);
  }

  @Test
  void paysAlthoughOneReplicaCallsTheGatewayReadOnly() {
    cluster.replicas.getFirst().isReadOnly = true;

    assertThat(
            process
                .awaitFinal(
                    process
                        .openClient()
                        .submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH))
                .getOutcome())
        .isEqualTo(Kind.APPLIED);
  }

  @Test
  void refusesAnInvalidKeyOrId() {
    var client = process.openClient();

    for (String key : List.of("", "\ud800", "k".repeat(257))) {
      assertThatThrownBy(() -> client.submit(key, createTransfer(1), Instant.EPOCH))
          .hasMessageContaining("valid UTF-8");
    }
    assertThatThrownBy(
            () -> client.submit(EntryId.ofSequence(1), createTransfer(1), process.getNow()))
        .hasMessageContaining("not a payment id");
    assertThatThrownBy(() -> client.submitAdminEntry(0, createTransfer(1)))
        .hasMessageContaining("no admin identity");
    assertThat(client.listOpenSubmissions()).isEmpty();
  }
}
