package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createTransfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** Two journals of one gateway, as on an active and a standby host. */
class JournalCheckTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path active;
  @TempDir Path standby;

  @Test
  void completesAnEmptyJournalAndMatchesOrdersInAnyOrder() {
    submitPayment(active, 1, 2, 3);

    assertThat(submitPayment(standby, 3, 4, 1, 2))
        .map(result -> result.receipt().content().sequence())
        .containsExactly(2L, 3L, 0L, 1L);
    assertThat(submitPayment(standby, 1, 4))
        .map(result -> result.receipt().content().sequence())
        .containsExactly(0L, 3L);
    assertThat(submitPayment(active, 4, 5))
        .map(result -> result.receipt().content().sequence())
        .containsExactly(3L, 4L);
    assertPaidOnce(1, 2, 3, 4, 5);
  }

  @Test
  void completesACopyThatLacksTheNewestOrders() throws IOException {
    submitPayment(active, 1);
    Files.copy(active.resolve("journal"), standby.resolve("journal"));
    submitPayment(active, 2, 3);

    submitPayment(standby, 3, 2, 1);

    assertPaidOnce(1, 2, 3);
  }

  @Test
  void paysNoPendingOrderThatTheStandbyHasPaidUnderAnotherNumber() {
    leavePending(active, 1, 2);
    submitPayment(standby, 2);

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      var first = client.submit("order-1", createTransfer(1));

      var second = process.awaitFinal(client.submit("order-2", createTransfer(2)));
      assertThat(second.getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
      assertThat(second.receipt().content().sequence()).isZero();
      assertThat(process.awaitFinal(first).receipt().content().sequence()).isEqualTo(2);
    }
    assertThat(submitPayment(active, 2).getFirst().getOutcome())
        .isEqualTo(SubmissionResult.Kind.APPLIED);
    assertPaidOnce(1, 2);
  }

  @Test
  void holdsOrdersBackUntilEnoughReplicasHaveAnswered() {
    submitPayment(active, 1, 2);
    cluster.replicas.stream().skip(1).forEach(replica -> replica.isSyncing = true);
    cluster.replicas.get(0).claimedNextSequence = 0L;

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      var submissions =
          Stream.of(2L, 1L, 3L)
              .map(amount -> client.submit("order-" + amount, createTransfer(amount)))
              .toList();
      process.runFor(20_000);
      assertThat(client.getStatus().lastError()).contains("cannot compare the journal");
      assertPaidOnce(1, 2);

      cluster.replicas.forEach(replica -> replica.isSyncing = false);
      assertThat(submissions)
          .allMatch(
              submission ->
                  process.awaitFinal(submission).getOutcome() == SubmissionResult.Kind.APPLIED);
    }
    assertPaidOnce(1, 2, 3);
  }

  @Test
  void needsTheAnswersOfAQuorum() {
    submitPayment(active, 1, 2);
    cluster.replicas.get(0).claimedNextSequence = 0L;
    cluster.replicas.get(1).claimedNextSequence = 0L;
    cluster.replicas.get(1).state = Wire.ReplicaState.REPLICA_STATE_NO_QUORUM;
    cluster.replicas.stream().skip(2).forEach(replica -> replica.isSyncing = true);

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      LongStream.of(3, 4, 1)
          .forEach(amount -> client.submit("order-" + amount, createTransfer(amount)));
      process.runFor(20_000);
      assertThat(client.getStatus().lastError()).contains("cannot compare the journal");
    }
    assertPaidOnce(1, 2);
  }

  @Test
  void skipsToNoNumberWithoutAReceiptHoweverManyReplicasClaimIt() {
    submitPayment(active, 1);
    cluster.replicas.forEach(replica -> replica.claimedNextSequence = 1L << 17);

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      process.runFor(5_000);
      assertThat(client.getStatus().lastError()).contains("131071, and none has its receipt");
      var submission = client.submit("order-2", createTransfer(2));

      cluster.replicas.forEach(replica -> replica.claimedNextSequence = null);
      assertThat(process.awaitFinal(submission).receipt().content().sequence()).isOne();
    }
    assertThat(cluster.chain.listOperations()).hasSize(2);
  }

  @Test
  void answersEveryAttemptOfAPaidOrderWithThePayment() {
    submitPayment(active, 1);

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      for (String key : List.of("first attempt", "second attempt")) {
        assertThat(
                process
                    .awaitFinal(client.submit(key, createTransfer(1)))
                    .receipt()
                    .content()
                    .sequence())
            .isZero();
      }
    }
    assertPaidOnce(1);
  }

  @Test
  void continuesAfterACrashWithAForeignReceiptThatWasNotFinal() {
    leavePending(active, 1);
    executeTransfer(0, 2);
    try (var process = new SimulatedProcess(cluster)) {
      assertThat(process.openClient(active).getStatus().nonFinalCount()).isOne();
    }

    submitPayment(active, 3);

    assertPaidOnce(1, 2, 3);
  }

  @Test
  void sendsAnEntryAgainWhoseUseItCountedBeforeARecoveryLostIt() {
    leavePending(active, 1);
    executeTransfer(0, 1);

    try (var process = new SimulatedProcess(cluster)) {
      var submission = process.openClient(active).submit("order-1", createTransfer(1));
      assertThat(process.awaitSaved(submission).receipt().getEpoch()).isZero();
      process.runFor(1_000);
      cluster.chain.recoverFromFork(0);

      var result = process.awaitFinal(submission);

      assertThat(result.getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
      assertThat(result.receipt().getEpoch()).isOne();
      assertThat(process.reversals).hasSize(1);
    }
    assertPaidOnce(1);
  }

  /** After the restart, the replicas that answer are on a branch without the first payment. */
  @Test
  void settlesANumberThatOnlyASurveyBeforeARestartCounted() {
    MockChain otherBranch = cluster.chain.copyBranch();
    executeTransfer(0, 1);
    // Version 0.2.0 assigned the number after a survey, before the import had ended.
    cluster.writeJournal(
        standby, MockChain.createJournalEntry("order-1", 1, createTransfer(1), false));
    cluster.replicas.forEach(replica -> replica.chain = otherBranch);

    try (var process = new SimulatedProcess(cluster)) {
      var submission = process.openClient(standby).submit("order-1", createTransfer(1));
      process.runFor(20_000);
      assertThat(otherBranch.listOperations())
          .containsExactlyInAnyOrder(Abort.forGap(0).toOperation(), Abort.forGap(1).toOperation());
      assertThat(submission.getCurrentResult()).isEqualTo(SubmissionResult.UNKNOWN);
    }
  }

  @Test
  void continuesAfterTheCancelOfAnEntryWhoseReceiptItAwaits() {
    cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      var first = client.submit("order-1", createTransfer(1));
      process.runFor(3_000);
      executeTransfer(0, 1);
      executeTransfer(1, 2);
      client.submit("order-2", createTransfer(2));
      process.runFor(1_000);
      assertThat(client.getStatus().lastError()).contains("waits for 2 final receipts");

      client.cancel(0);
      cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);

      assertThat(process.awaitFinal(first).getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
    }
    assertPaidOnce(1, 2);
  }

  @Test
  void cancelsTheOrderAndNotTheForeignEntryThatHasItsNumber() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      submitPayment(active, MockChain.BALANCE + 1, 2);
      var submission = client.submit("order-2", createTransfer(2));
      assertThat(submission.getSequence()).isZero();
      var result = process.awaitFinal(submission);

      assertThat(submission.getSequence()).isEqualTo(2);
      assertThat(result.getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
      assertThat(process.awaitFinal(client.cancel(0))).isEqualTo(result);

      var imported = client.submit("order-1001", createTransfer(MockChain.BALANCE + 1));
      assertThat(imported.getSequence()).isZero();
      assertThatThrownBy(() -> client.cancel(0)).hasMessageContaining("given to two orders");
      assertThat(process.awaitFinal(client.cancel(imported)).getOutcome())
          .isEqualTo(SubmissionResult.Kind.REJECTED);
    }
  }

  @Test
  void refusesAfterARestartToCancelANumberThatItsOrderHasLost() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      submitPayment(active, MockChain.BALANCE + 1, 2);
      var submission = client.submit("order-2", createTransfer(2));
      assertThat(submission.getSequence()).isZero();
      process.awaitFinal(submission);
    }

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);

      assertThatThrownBy(() -> client.cancel(0)).hasMessageContaining("nothing was cancelled");
      assertThat(process.awaitFinal(client.cancel(2)).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
      assertThat(process.awaitFinal(client.cancel(client.findSubmission("order-2"))).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
    }
  }

  @Test
  void reportsNoCancelAfterARestartForAnOrderThatTheStandbyHasPaid() {
    leavePending(active, 1, 2);
    submitPayment(standby, 2);
    assertThat(submitPayment(active, 2).getFirst().receipt().content().sequence()).isZero();
    assertThat(cluster.chain.findReceipt(1).content()).matches(Abort::isGap);

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);

      // Number 0 has the standby's entry in place of order 1, and number 1 an abort for order 2.
      assertThatThrownBy(() -> client.cancel(0)).hasMessageContaining("sequence=0");
      assertThatThrownBy(() -> client.cancel(1)).hasMessageContaining("sequence=1");
      assertThat(process.awaitFinal(findByReference(process, client, 2)).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
    }
  }

  @Test
  void reportsThePaidAttemptAlthoughItsNumberHasARejectedOne() {
    appendAttempt(Outcome.REJECTED_INSUFFICIENT_FUNDS);
    appendAttempt(Outcome.APPLIED);

    try (var process = new SimulatedProcess(cluster)) {
      cluster.replicas.forEach(replica -> replica.isSyncing = true);
      var submission = process.openClient(standby).submit("second attempt", createTransfer(1));
      cluster.replicas.forEach(replica -> replica.isSyncing = false);

      assertThat(process.awaitFinal(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
    }
    assertThat(cluster.chain.listExecutions()).hasSize(2);
  }

  @Test
  void reportsThePaidAttemptAlthoughAnOldJournalHasImportedOnlyTheRejectedOne() {
    appendAttempt(Outcome.REJECTED_INSUFFICIENT_FUNDS);
    submitPayment(standby);
    appendAttempt(Outcome.APPLIED);

    // The first process crashes before it can compare the journal with the log.
    cluster.replicas.forEach(replica -> replica.isSyncing = true);
    try (var process = new SimulatedProcess(cluster)) {
      assertThat(process.openClient(standby).submit("order-1", createTransfer(1)).getSequence())
          .isEqualTo(Submission.NO_SEQUENCE);
      process.runFor(1_000);
    }
    try (var process = new SimulatedProcess(cluster)) {
      var submission = process.openClient(standby).submit("order-1", createTransfer(1));
      cluster.replicas.forEach(replica -> replica.isSyncing = false);

      assertThat(process.awaitFinal(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
    }
    assertThat(submitPayment(standby, 1).getFirst().receipt().content().sequence()).isOne();
    assertThat(cluster.chain.listExecutions()).hasSize(2);
  }

  @Test
  void reportsThePaidAttemptAfterACrashWithTheKeyBoundToTheRejectedOne() {
    appendAttempt(Outcome.REJECTED_INSUFFICIENT_FUNDS);
    submitPayment(standby);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      process.runFor(5_000);
      appendAttempt(Outcome.APPLIED);
      cluster.replicas.forEach(replica -> replica.isSyncing = true);
      cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);
      var submission = client.submit("order-1", createTransfer(1));
      process.runFor(1_000);
      assertThat(submission.getSequence()).isZero();
      assertThat(submission.getFinal()).isNotDone();
    }

    try (var process = new SimulatedProcess(cluster)) {
      var submission = process.openClient(standby).submit("order-1", createTransfer(1));
      cluster.replicas.forEach(replica -> replica.isSyncing = false);
      cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);

      assertThat(process.awaitFinal(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
    }
    assertThat(submitPayment(standby, 1).getFirst().receipt().content().sequence()).isOne();
    assertThat(cluster.chain.listExecutions()).hasSize(2);
  }

  /** Version 0.2.0 sent no abort, so the log does not identify the rejected entry's key. */
  @Test
  void permitsTheRepaymentOfARejectedOrderWithoutAnAbort() {
    long amount = MockChain.BALANCE + 1;
    executeTransfer(0, 1);
    executeTransfer(1, amount);
    cluster.chain.certifyCheckpoint();

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);

      assertThat(client.submit("first attempt", createTransfer(amount)).getSequence()).isEqualTo(1);
      assertThat(client.submit("repayment", createTransfer(amount)).getSequence()).isEqualTo(2);
      assertThat(findByReference(process, client, amount).getSequence()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"APPLIED", "REJECTED_INSUFFICIENT_FUNDS"})
  void checksAnIdleJournalBeforeItReportsAnImportedRejection(Outcome secondOutcome) {
    appendAttempt(Outcome.REJECTED_INSUFFICIENT_FUNDS);
    submitPayment(standby);

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      process.runFor(5_000);
      appendAttempt(secondOutcome);
      var submission = client.submit("order-1", createTransfer(1));
      assertThat(submission.getSequence()).isZero();

      assertThat(process.awaitFinal(submission).receipt().outcome()).isEqualTo(secondOutcome);
      assertThat(process.awaitFinal(client.cancel(0)).receipt().outcome()).isEqualTo(secondOutcome);
    }
    assertThat(cluster.chain.listOperations())
        .filteredOn(Operation.Transfer.class::isInstance)
        .hasSize(2);
  }

  @Test
  void continuesIfANumberThatTheReplicasCountedStaysUnused() {
    MockChain survivingBranch = cluster.chain.copyBranch();
    executeTransfer(0, 2);
    cluster.replicas.forEach(replica -> replica.refusesLookups = true);

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      var submission = client.submit("order-1", createTransfer(1));
      assertThat(client.getStatus().lastError()).contains("waits for 1 final receipts");
      cluster.chain = survivingBranch;
      cluster.replicas.forEach(replica -> replica.chain = survivingBranch);
      cluster.replicas.forEach(replica -> replica.refusesLookups = false);

      assertThat(process.awaitFinal(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
    }
    assertPaidOnce(1);
  }

  @Test
  void believesOneReplicaOnlyWithAReceipt() {
    submitPayment(active, 1, 2);
    cluster.replicas.get(0).claimedNextSequence = 1L << 40;
    cluster.replicas.get(2).claimedNextSequence = 0L;
    cluster.replicas.get(3).claimedNextSequence = 0L;
    submitPayment(standby, 2, 3);
    cluster.replicas.get(0).claimedNextSequence = 0L;

    assertThat(submitPayment(active, 3).getFirst().receipt().content().sequence()).isEqualTo(2);
    assertPaidOnce(1, 2, 3);
  }

  @Test
  void sendsNothingWhileTheOnlyTrueAnswerOfAQuorumLacksItsReceipt() {
    submitPayment(active, 1, 2);
    cluster.replicas.get(0).claimedNextSequence = 0L;
    cluster.replicas.get(1).claimedNextSequence = 0L;
    cluster.replicas.get(2).withholdsReceipts = true;
    cluster.replicas.get(3).isSyncing = true;

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      var submissions =
          Stream.of(3L, 4L, 1L)
              .map(amount -> client.submit("order-" + amount, createTransfer(amount)))
              .toList();
      process.runFor(20_000);
      assertPaidOnce(1, 2);

      cluster.replicas.get(2).withholdsReceipts = false;
      submissions.forEach(process::awaitFinal);
    }
    assertPaidOnce(1, 2, 3, 4);
  }

  /** The journal's own entry has number 1, and the log has the same content there. */
  @Test
  void believesOneReceiptForANumberBelowTheAgreedOne() {
    leavePending(standby, 3, 2, 1);
    submitPayment(active, 1, 2);
    cluster.replicas.get(0).claimedNextSequence = 0L;
    cluster.replicas.get(1).hiddenSequenceCount = 1;
    cluster.replicas.get(3).isSyncing = true;

    submitPayment(standby, 1);

    assertPaidOnce(1, 2, 3);
  }

  @Test
  void catchesUpWhenASecondInstanceUsesItsNextNumber() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      process.awaitSaved(client.submit("order-9", createTransfer(9)));
      submitPayment(standby, 1, 2);

      var repeated = client.submit("order-2", createTransfer(2));

      assertThat(process.awaitFinal(repeated).receipt().content().sequence()).isEqualTo(2);
      assertThat(repeated.getSaved().join().getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
      process.awaitFinal(client.submit("order-1", createTransfer(1)));
    }
    assertPaidOnce(9, 1, 2);
  }

  @Test
  void paysABurstOnceAfterWaitingAsAStandby() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      submitPayment(active, 1, 2);

      var submissions =
          Stream.of(1L, 3L, 2L, 4L)
              .map(amount -> client.submit("order-" + amount, createTransfer(amount)))
              .toList();

      assertThat(submissions)
          .allMatch(
              submission ->
                  process.awaitFinal(submission).getOutcome() == SubmissionResult.Kind.APPLIED);
    }
    submitPayment(standby, 1, 2, 3, 4);
    assertPaidOnce(1, 2, 3, 4);
  }

  @Test
  void cancelsANumberThatMayStillBeInFlight() {
    var chainId = cluster.chain.getHistory().getChainId();
    var entries =
        IntStream.of(0, 1)
            .mapToObj(
                sequence ->
                    new EntryContent(MockChain.GATEWAY_ID, sequence, createTransfer(sequence + 1)))
            .map(content -> Entry.sign(chainId, 0, content, MockChain.createKey("gateway")))
            .toList();
    cluster.chain.executeEntry(entries.getLast());

    submitPayment(standby, 1, 2);

    assertThat(cluster.chain.executeEntry(entries.getFirst()).content()).matches(Abort::isGap);
    assertPaidOnce(1, 2);
  }

  @Test
  void refusesUntilConfirmedIfTheMissingEntriesIncludeACancel() {
    // A client without a journal sends no abort, like version 0.2.0.
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(builder -> builder);
      process.awaitFinal(client.cancel(0));
      process.awaitFinal(client.submit(createTransfer(2)));
    }

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> cluster.openClient(builder -> builder.setJournalDirectory(standby)))
          .isInstanceOfSatisfying(
              JournalBehindException.class,
              exception -> assertThat(exception.getNextSequence()).isEqualTo(2));
    }
    cluster
        .openClient(builder -> builder.setJournalDirectory(standby).setFirstSequence(2))
        .submit("order-2", createTransfer(2))
        .getFinal()
        .join();
    assertPaidOnce(2);
  }

  @Test
  void refusesIfMoreIsMissingThanTheRetentionHolds() {
    submitPayment(active, 1, 2, 3);

    assertThatThrownBy(
            () ->
                cluster.openClient(
                    builder ->
                        builder
                            .setJournalDirectory(standby)
                            .setRetention(new Retention(Duration.ofDays(1), 2))))
        .isInstanceOf(JournalBehindException.class)
        .hasMessageContaining("lacks 3 entries");
  }

  @Test
  void refusesAChangedOrderAndPermitsTheRepaymentOfARejectedOne() {
    long excessive = MockChain.BALANCE + 1;
    submitPayment(active, 1, excessive);

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      var changed = new Operation.Transfer(0, 1, 7, createTransfer(1).reference());
      assertThatThrownBy(() -> client.submit("order-1", changed))
          .hasMessageContaining("different operation");

      assertThat(client.submit("order-" + excessive, createTransfer(excessive)).getSequence())
          .isEqualTo(1);
      assertThat(client.submit("repayment", createTransfer(excessive)).getSequence()).isEqualTo(3);
      assertThat(findByReference(process, client, excessive).getSequence()).isEqualTo(3);
      assertThat(findByReference(process, client, 1).getSequence()).isZero();
      assertThat(findByReference(process, client, 9)).isNull();
    }
  }

  @Test
  void sendsOnlyTheNamedEntriesOfAJournalThatDoesNotResume() {
    leavePending(active, 1, 2, 3);

    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(
              builder -> builder.setJournalDirectory(active).setResumePending(false));
      assertThat(process.awaitFinal(client.cancel(0)).getOutcome())
          .isEqualTo(SubmissionResult.Kind.CANCELLED);
      process.awaitFinal(client.submit("order-3", createTransfer(3)));
      process.awaitFinal(client.submit("order-4", createTransfer(4)));
      process.runFor(30_000);

      assertThat(client.listOpenSubmissions())
          .map(Submission::getIdempotencyKey)
          .containsExactly("order-2");
    }
    assertPaidOnce(3, 4);
  }

  @Test
  void refusesAnIdempotencyKeyWithoutAJournal() {
    assertThatThrownBy(() -> cluster.openClient().submit("order-1", createTransfer(1)))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("needs a journal");
  }

  @Test
  void completesAnIdleJournalBeforeItFindsAReference() {
    appendAttempt(Outcome.REJECTED_INSUFFICIENT_FUNDS);
    cluster.chain.certifyCheckpoint();

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      assertThat(findByReference(process, client, 1).getSequence()).isZero();
      appendAttempt(Outcome.APPLIED);
      executeTransfer(2, 2);
      cluster.chain.certifyCheckpoint();
      process.runFor(10_000);

      assertThat(process.awaitFinal(findByReference(process, client, 1)).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
      assertThat(findByReference(process, client, 2).getSequence()).isEqualTo(2);
    }
  }

  private static Submission findByReference(
      SimulatedProcess process, GatewayClient client, long amount) {
    var submission = client.findSubmissionByReference(createTransfer(amount).reference());
    process.runUntil(submission::isDone);
    return submission.join();
  }

  private List<SubmissionResult> submitPayment(Path journal, long... amounts) {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(journal);
      process.runUntil(
          () -> {
            cluster.chain.certifyCheckpoint();
            return !client.getStatus().lastError().contains("journal");
          });
      return Arrays.stream(amounts)
          .mapToObj(
              amount ->
                  process.awaitFinal(client.submit("order-" + amount, createTransfer(amount))))
          .toList();
    }
  }

  /** Commits the order of amount 1 under the next sequence number. */
  private void appendAttempt(Outcome outcome) {
    var content =
        new EntryContent(
            MockChain.GATEWAY_ID, cluster.chain.listExecutions().size(), createTransfer(1));
    cluster.chain.appendBlock(
        Entry.sign(
            cluster.chain.getHistory().getChainId(), 0, content, MockChain.createKey("gateway")),
        outcome);
  }

  private void executeTransfer(long sequence, long amount) {
    var content = new EntryContent(MockChain.GATEWAY_ID, sequence, createTransfer(amount));
    cluster.chain.executeEntry(
        Entry.sign(
            cluster.chain.getHistory().getChainId(), 0, content, MockChain.createKey("gateway")));
  }

  private void leavePending(Path journal, long... amounts) {
    cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(journal);
      Arrays.stream(amounts)
          .forEach(amount -> client.submit("order-" + amount, createTransfer(amount)));
      process.runFor(1_000);
    }
    cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);
  }

  private void assertPaidOnce(long... amounts) {
    assertThat(cluster.chain.listOperations())
        .filteredOn(Operation.Transfer.class::isInstance)
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(amounts).mapToObj(MockChain::createTransfer).toList());
  }
}
