package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createTransfer;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/** An idempotency key has one outcome in all journals of its gateway. */
class JournalFailoverTest {
  private static final Operation.Transfer ORDER = createTransfer(1);

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path active;
  @TempDir Path standby;

  @Test
  void refusesOnAnOpenStandbyAPaidOrderWithAnotherDeadline() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      submitOrder(active, "order", ORDER);

      var submission = client.submit("order", ORDER.withDeadline(Instant.ofEpochSecond(3_600)));

      assertThatThrownBy(() -> process.awaitFinal(submission))
          .hasCauseInstanceOf(IllegalArgumentException.class);
      assertThatThrownBy(() -> submission.awaitSaved(Duration.ZERO))
          .hasMessageContaining("different operation");
    }
    assertThat(submitOrder(standby, "order", ORDER)).isEqualTo(Kind.APPLIED);
    assertThat(cluster.chain.listPayments()).containsExactly(ORDER);
  }

  @Test
  void answersACancelledKeyOnAnOpenStandby() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      cancelOrder(active);

      assertThat(process.awaitFinal(client.submit("order", ORDER)).getOutcome())
          .isEqualTo(Kind.CANCELLED);
    }
    assertThat(cluster.chain.listPayments()).isEmpty();
  }

  @Test
  void answersAKeyCancelledBelowTheStandbysFirstSequence() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = openStandbyWithSequenceGap(process);
      cancelOrder(active);

      process.awaitFinal(client.submit("order", ORDER));
    }
    assertThat(cluster.chain.listPayments()).as("payments of the cancelled key").isEmpty();
  }

  @Test
  void paysATransferWithoutAReferenceOnceBelowTheStandbysFirstSequence() {
    var transfer =
        new Operation.Transfer(ORDER.debitAccount(), ORDER.creditAccount(), 1, new UUID(0, 0));
    try (var process = new SimulatedProcess(cluster)) {
      var client = openStandbyWithSequenceGap(process);
      assertThat(submitOrder(active, "order", transfer)).isEqualTo(Kind.APPLIED);

      process.awaitFinal(client.submit("order", transfer));
    }
    assertThat(cluster.chain.listPayments())
        .as("payments of the transfer without a reference")
        .containsExactly(transfer);
  }

  @Test
  void paysOnceIfASequenceGapAndItsBacklogExceedTheRetention() {
    try (var process = new SimulatedProcess(cluster)) {
      var retention = new Retention(Duration.ofDays(1), 10);
      var client =
          process.openClient(
              builder ->
                  builder.setJournalDirectory(standby).setFirstSequence(5).setRetention(retention));
      submitOrder(active, "order", ORDER);

      var submission = client.submit("order", ORDER);
      for (int amount = 2; amount < 8; amount++) {
        client.submit("backlog-" + amount, createTransfer(amount));
      }
      process.awaitFinal(submission);
    }
    assertOrderIsPaidOnce();
  }

  @Test
  void paysOnceBelowTheStandbysFirstSequenceWithoutANewClaim() {
    try (var process = new SimulatedProcess(cluster)) {
      var activeClient = process.openClient(active);
      process.awaitFinal(activeClient.submit("other", createTransfer(2)));
      var standbyClient = openStandbyWithSequenceGap(process);
      process.runFor(1_000);
      process.awaitFinal(activeClient.submit("order", ORDER));

      process.awaitFinal(standbyClient.submit("order", ORDER));
    }
    assertOrderIsPaidOnce();
  }

  /** A client without a journal sends no claim, and the standby's claim does not fence it. */
  @Test
  void paysOnceAfterAnUnfencedPaymentInASequenceGap() {
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFinal(openStandbyWithSequenceGap(process).submit("other", createTransfer(2)));
    }
    cluster.chain.executeEntry(cluster.chain.signEntry(0, ORDER));
    cluster.chain.certifyCheckpoint();

    submitOrder(standby, "order", ORDER);

    assertOrderIsPaidOnce();
  }

  /** A changed retention compacts the journal. Its count is below the size of the gap. */
  @Test
  void importsEachUnfencedPaymentInASequenceGapAfterACompaction() {
    payAboveSequenceGap();
    for (int sequence = 0; sequence < 2; sequence++) {
      var retention = new Retention(Duration.ofDays(1), 10 + sequence);
      try (var process = new SimulatedProcess(cluster)) {
        process.openClient(builder -> builder.setJournalDirectory(standby).setRetention(retention));
      }
      var transfer = createTransfer(10 + sequence);
      executeUnfencedEntry(sequence, transfer);

      assertThat(submitOrder(standby, "order-" + sequence, transfer)).isEqualTo(Kind.APPLIED);
      assertThat(cluster.chain.listPayments()).containsOnlyOnce(transfer);
    }
  }

  @Test
  void resumesNoOrderThatAnUnfencedSenderHasPaidInASequenceGap() {
    payAboveSequenceGap();
    cluster.replicas.forEach(replica -> replica.omittedSequence = 101);
    try (var process = new SimulatedProcess(cluster)) {
      assertThat(process.openClient(standby).submit("order", ORDER).getSequence()).isEqualTo(101);
      process.runFor(1_000);
    }
    cluster.replicas.forEach(replica -> replica.omittedSequence = -1);
    executeUnfencedEntry(0, ORDER);

    assertThat(submitOrder(standby, "order", ORDER)).isEqualTo(Kind.APPLIED);
    assertOrderIsPaidOnce();
  }

  @Test
  void replacesNoSurveyOfASequenceGapWithAClaim() {
    payAboveSequenceGap();
    executeUnfencedEntry(0, ORDER);
    cluster.replicas.stream().skip(1).forEach(replica -> replica.isSyncing = true);
    try (var process = new SimulatedProcess(cluster)) {
      var submission = process.openClient(standby).submit("order", ORDER);
      process.runFor(10_000);
      cluster.replicas.forEach(replica -> replica.isSyncing = false);

      assertThat(process.awaitFinal(submission).receipt().content().sequence()).isZero();
    }
    assertOrderIsPaidOnce();
  }

  @Test
  void paysOnceOnAnIdleClientAfterAnUnfencedPaymentInASequenceGap() {
    payAboveSequenceGap();
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      executeUnfencedEntry(0, ORDER);
      process.runFor(30_000);

      process.awaitFinal(client.submit("order", ORDER));
    }
    assertOrderIsPaidOnce();
  }

  @Test
  void keepsTheSequenceGapOfASingleJournalAcrossARestart() {
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFinal(openStandbyWithSequenceGap(process).submit("order", ORDER));
    }

    try (var process = new SimulatedProcess(cluster)) {
      var submission = process.openClient(standby).submit("other", createTransfer(2));
      assertThat(process.awaitFinal(submission).receipt().content().sequence()).isEqualTo(101);
    }
    assertThat(cluster.chain.listOperations()).containsExactly(ORDER, createTransfer(2));
  }

  @Test
  void resumesNoOrderThatTheStandbyHasCancelled() {
    leavePending(active, "order", ORDER);
    cancelOrder(standby);

    assertThat(submitOrder(active, "order", ORDER)).isEqualTo(Kind.CANCELLED);
    assertThat(cluster.chain.listPayments()).isEmpty();
  }

  @Test
  void resumesNoOrderThatTheStandbyHasCancelledUnderAnotherNumber() {
    leavePending(active, "other", createTransfer(2));
    leavePending(active, "order", ORDER);
    cancelOrder(standby);

    assertThat(submitOrder(active, "order", ORDER)).isEqualTo(Kind.CANCELLED);
    assertThat(submitOrder(active, "other", createTransfer(2))).isEqualTo(Kind.APPLIED);
    assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(2));
  }

  @Test
  void reportsOnlyAnOrdersOwnReceiptToTheListenerAfterAFailback() throws Exception {
    leavePending(active, "first", createTransfer(2));
    leavePending(active, "second", createTransfer(3));
    submitOrder(standby, "order", ORDER);
    List<Map.Entry<String, Operation>> reported = new ArrayList<>();
    var listener =
        new GatewayListener() {
          @Override
          public void onReceipt(Submission submission, Receipt receipt, int bank) {
            reported.add(Map.entry(submission.getIdempotencyKey(), receipt.content().operation()));
          }
        };

    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(builder -> builder.setJournalDirectory(active).setListener(listener));
      process.awaitFinal(client.submit("first", createTransfer(2)));
      process.awaitFinal(client.submit("second", createTransfer(3)));
    }

    // Submitting a key that has finished looks its receipt up again.
    assertThat(reported)
        .containsOnly(
            Map.entry("first", createTransfer(2)), Map.entry("second", createTransfer(3)));
  }

  /** Without an abort, the first attempt's rejection answers the second key on the standby. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheStandbysOutcomesAfterAFailback(boolean paysOnStandby) {
    cluster.chain.appendBlock(
        cluster.chain.signEntry(0, ORDER), Outcome.REJECTED_INSUFFICIENT_FUNDS);
    cluster.chain.certifyCheckpoint();
    cluster.writeJournal(
        active,
        MockChain.createJournalEntry("attempt-1", 0, ORDER, true),
        MockChain.createJournalEntry("attempt-2", 1, ORDER, false));
    assertThat(submitOrder(standby, "attempt-2", ORDER)).isEqualTo(Kind.REJECTED);
    if (paysOnStandby) {
      assertThat(submitOrder(standby, "attempt-3", ORDER)).isEqualTo(Kind.APPLIED);
    }

    assertThat(submitOrder(active, "attempt-3", ORDER)).isEqualTo(Kind.APPLIED);
    assertThat(submitOrder(active, "attempt-2", ORDER)).isEqualTo(Kind.REJECTED);
    assertThat(cluster.chain.listPayments()).containsExactly(ORDER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesOnTheStandbyAfterAMissedDeadline(boolean hasKey) {
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      var late = createTransfer(2).withDeadline(Instant.EPOCH);
      assertThat(
              process
                  .awaitFinal(hasKey ? client.submit("late", late) : client.submit(late))
                  .getOutcome())
          .isEqualTo(Kind.CANCELLED);
    }
    cluster.replicas.forEach(replica -> replica.isBankSuspended = false);

    assertThat(submitOrder(standby, "order", ORDER)).isEqualTo(Kind.APPLIED);
  }

  @Test
  void trustsNoSingleReplicaAfterWaitingAsAStandby() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      submitOrder(active, "order-1", ORDER);
      cluster.replicas.get(client.getStatus().bank()).claimedNextSequence = 0L;

      Stream.of(2L, 1L)
          .map(amount -> client.submit("order-" + amount, createTransfer(amount)))
          .toList()
          .forEach(process::awaitFinal);
    }
    assertThat(cluster.chain.listPayments()).containsExactly(ORDER, createTransfer(2));
  }

  @Test
  void assignsNoNumberBeforeTheJournalIsComplete() {
    submitOrder(active, "other", createTransfer(2));
    cluster.replicas.forEach(replica -> replica.isSyncing = true);
    try (var process = new SimulatedProcess(cluster)) {
      assertThat(process.openClient(standby).submit("order", ORDER).getSequence()).isEqualTo(-1);
      process.runFor(1_000);
    }
    cluster.replicas.forEach(replica -> replica.isSyncing = false);

    try (var process = new SimulatedProcess(cluster)) {
      var result = process.awaitFinal(process.openClient(standby).findSubmission("order"));
      assertThat(result.receipt().content().sequence()).isOne();
    }
    assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(2), ORDER);
  }

  @Test
  void reportsARejectionOnlyAfterItsAbortAndSendsThatForAHeldKey() {
    var excessive = createTransfer(MockChain.BALANCE + 1);
    cluster.replicas.forEach(replica -> replica.omittedSequence = 1);
    try (var process = new SimulatedProcess(cluster)) {
      var submission = process.openClient(active).submit("order", excessive);
      assertThat(process.awaitSaved(submission).getOutcome()).isEqualTo(Kind.REJECTED);
      cluster.chain.certifyCheckpoint();
      process.runFor(10_000);
      assertThat(submission.getFinal()).isNotDone();
    }
    cluster.replicas.forEach(replica -> replica.omittedSequence = -1);

    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(
              builder -> builder.setJournalDirectory(active).setResumePending(false));
      assertThat(client.listOpenSubmissions()).hasSize(1);
      var receipt = process.awaitFinal(client.findSubmission("order")).receipt();
      assertThat(receipt.outcome()).isEqualTo(Outcome.REJECTED_INSUFFICIENT_FUNDS);
    }
    assertThat(cluster.chain.listExecutions()).hasSize(2);
  }

  @Test
  void stopsAtACancelWithoutAnAbortAndThenHoldsItsOpenKeysUntilTheyAreRepeated() {
    leavePending(active, "order", ORDER);
    cluster.chain.executeEntry(cluster.chain.signEntry(0, new Operation.Cancel()));
    cluster.chain.certifyCheckpoint();
    for (int attempt = 0; attempt < 2; attempt++) {
      try (var process = new SimulatedProcess(cluster)) {
        var client = process.openClient(active);
        assertThatThrownBy(() -> client.submit("order", ORDER))
            .hasMessageContaining("was cancelled");
      }
    }
    try (var process = new SimulatedProcess(cluster)) {
      process.openClient(builder -> builder.setJournalDirectory(active).setFirstSequence(1));
    }

    submitOrder(active, "other", createTransfer(2));
    assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(2));
    assertThat(submitOrder(active, "order", ORDER)).isEqualTo(Kind.APPLIED);
  }

  /** The second process stops before the number that it consumed is final. */
  @Test
  void takesNoGapThatItHasClosedForAnotherJournalsCancel() {
    cluster.writeJournal(active, MockChain.createJournalEntry("order", 1, ORDER, false));
    try (var process = new SimulatedProcess(cluster)) {
      process.openClient(active);
      assertThat(cluster.chain.findReceipt(0)).isNotNull();
    }

    assertThat(submitOrder(active, "order", ORDER)).isEqualTo(Kind.APPLIED);
    assertThat(cluster.chain.listPayments()).containsExactly(ORDER);
  }

  /** Version 0.2.0 bound a key to an imported rejection before its journal was complete. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decidesAConvertedKeyWithAnImportedRejectionAgain(boolean isPaid) {
    cluster.chain.appendBlock(
        cluster.chain.signEntry(0, ORDER), Outcome.REJECTED_INSUFFICIENT_FUNDS);
    cluster.writeJournal(
        standby,
        JournalEntry.importReceipt(cluster.chain.findReceipt(0), 0).withIdempotencyKey("order"));
    if (isPaid) {
      cluster.chain.executeEntry(cluster.chain.signEntry(1, ORDER));
    }

    for (int round = 0; round < 2; round++) {
      assertThat(submitOrder(standby, "order", ORDER))
          .isEqualTo(isPaid ? Kind.APPLIED : Kind.REJECTED);
    }
    assertThat(cluster.chain.listPayments()).hasSize(isPaid ? 1 : 0);
  }

  @Test
  void failsASentSubmissionWithoutAKeyThatLosesItsNumber() {
    cluster.writeJournal(active, MockChain.createJournalEntry(null, 0, ORDER, false));
    submitOrder(standby, "other", createTransfer(2));

    try (var process = new SimulatedProcess(cluster)) {
      cluster.replicas.forEach(replica -> replica.isSyncing = true);
      var submission = process.openClient(active).listOpenSubmissions().getFirst();
      cluster.replicas.forEach(replica -> replica.isSyncing = false);

      assertThatThrownBy(() -> process.awaitFinal(submission))
          .hasCauseInstanceOf(SequenceConflictException.class);
    }
    assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(2));
  }

  @Test
  void recordsNoCancelAfterClosing() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      client.submit("first", ORDER);
      client.cancel(client.submit("second", createTransfer(2)));
      // The loop runs the queued tasks while close() waits for the journal's writer.
      client.findSubmission("first").getFinal().whenComplete((_, _) -> process.runFor(100));
    }

    try (var process = new SimulatedProcess(cluster)) {
      assertThat(process.openClient(active).listOpenSubmissions()).isEmpty();
    }
    assertThat(cluster.chain.listOperations()).isEmpty();
  }

  @Test
  void paysOnceWhileTwoHostsSendAtTheSameTime() {
    try (var process = new SimulatedProcess(cluster)) {
      var first = process.openClient(active);
      var second = process.openClient(standby);

      List.of(
              first.submit("order", ORDER),
              second.submit("other", createTransfer(2)),
              second.submit("order", ORDER))
          .forEach(process::awaitFinal);
    }
    assertOrderIsPaidOnce();
  }

  /** A replica that was cut off has the active host's entry with number 1. */
  @Test
  void paysOnceIfAnEntryOfTheStoppedHostArrivesAfterTheFailover() {
    var delayed = new ArrayList<Entry>();
    cluster.replicas.forEach(replica -> replica.onEntry = delayed::add);
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      client.submit("other", createTransfer(2));
      client.submit("order", ORDER);
      process.runUntil(() -> delayed.size() >= 2);
    }
    cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
    cluster.replicas.forEach(replica -> replica.onEntry = _ -> {});

    submitOrder(standby, "order", ORDER);
    delayed.forEach(cluster.chain::executeEntry);

    assertOrderIsPaidOnce();
  }

  @Test
  void paysOnceIfTheJournalIsLostDuringAFork() {
    MockChain displacedBranch = cluster.chain.copyBranch();
    cluster.replicas.forEach(replica -> replica.chain = displacedBranch);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      client.submit("other", createTransfer(2));
      process.awaitSaved(client.submit("order", ORDER));
    }
    cluster.replicas.forEach(replica -> replica.chain = cluster.chain);

    submitOrder(standby, "order", ORDER);
    cluster.chain.replayBranch(displacedBranch);

    assertOrderIsPaidOnce();
  }

  @Test
  void paysAfterARestartWithoutAQuorumInReach() {
    submitOrder(active, "other", createTransfer(2));
    cluster.shaper = (_, bank, _) -> bank < 2 ? 0 : LinkShaper.CUT;

    assertThat(submitOrder(active, "order", ORDER)).isEqualTo(Kind.APPLIED);
  }

  /** {@code firstSequence} exceeds every sequence number that the active host uses. */
  private GatewayClient openStandbyWithSequenceGap(SimulatedProcess process) {
    return process.openClient(
        builder -> builder.setJournalDirectory(standby).setFirstSequence(100));
  }

  private void payAboveSequenceGap() {
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFinal(openStandbyWithSequenceGap(process).submit("other", createTransfer(2)));
    }
  }

  private void executeUnfencedEntry(long sequence, Operation operation) {
    cluster.chain.executeEntry(cluster.chain.signEntry(sequence, operation));
    cluster.chain.certifyCheckpoint();
  }

  private void assertOrderIsPaidOnce() {
    assertThat(cluster.chain.listPayments()).as("payments of the order").containsOnlyOnce(ORDER);
  }

  private Kind submitOrder(Path journal, String key, Operation operation) {
    try (var process = new SimulatedProcess(cluster)) {
      return process.awaitFinal(process.openClient(journal).submit(key, operation)).getOutcome();
    }
  }

  private void cancelOrder(Path journal) {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(journal);
      assertThat(process.awaitFinal(client.cancel(client.submit("order", ORDER))).getOutcome())
          .isEqualTo(Kind.CANCELLED);
    }
  }

  private void leavePending(Path journal, String key, Operation operation) {
    cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);
    try (var process = new SimulatedProcess(cluster)) {
      process.openClient(journal).submit(key, operation);
      process.runFor(1_000);
    }
    cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);
  }
}
