package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createTransfer;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** No result outlives a recovery that displaces it, and no closed epoch produces one. */
class SurvivingOutcomeTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  @Test
  void withdrawsASavedResultWhenItsEpochCloses() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      var submission = client.submit("order", createTransfer(1), Instant.EPOCH);
      assertThat(process.awaitSaved(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);

      cluster.setBehavior(MockReplica.Behavior.SILENT, 2, 3);
      revertFirstTransfer();
      process.runUntil(() -> client.getStatus().epoch() == 1);
      assertThat(submission.getCurrentResult()).isEqualTo(SubmissionResult.UNKNOWN);

      cluster.setBehavior(MockReplica.Behavior.HONEST, 2, 3);
      assertThat(
              process
                  .awaitSaved(client.submit("order", createTransfer(1), Instant.EPOCH))
                  .getOutcome())
          .isEqualTo(SubmissionResult.Kind.REJECTED);
    }
  }

  @Test
  void reportsNoStoredReceiptThatWasDisplacedWhileTheGatewayWasDown() {
    Receipt stored;
    try (var process = new SimulatedProcess(cluster)) {
      stored =
          process
              .awaitSaved(process.openClient().submit("order", createTransfer(1), Instant.EPOCH))
              .receipt();
    }
    cluster.replicas.get(0).chain = cluster.chain.copyBranch();
    cluster.replicas.get(1).chain = cluster.chain.copyBranch();
    cluster.replicas.get(1).chain.certifyCheckpoint();
    revertFirstTransfer();

    try (var process = new SimulatedProcess(cluster)) {
      var result = process.awaitFinal(process.openClient().watchReceipt(stored));

      assertThat(result.getOutcome()).isEqualTo(SubmissionResult.Kind.REJECTED);
      assertThat(result.disposition()).isEqualTo(Disposition.REVERTED);
    }
  }

  @Test
  void reportsAConflictIfAnotherOperationTakesTheIdOfADisplacedOrder() {
    try (var process = new SimulatedProcess(cluster)) {
      var submission = process.openClient().submit("order", createTransfer(1), Instant.EPOCH);
      process.awaitSaved(submission);
      cluster.chain.recoverFromFork(0);
      cluster.chain.executeEntry(MockChain.createContent("order", createTransfer(2)));

      assertThatThrownBy(() -> process.awaitFinal(submission))
          .hasCauseInstanceOf(PaymentConflictException.class);

      assertThat(submission.getCurrentResult()).isEqualTo(SubmissionResult.UNKNOWN);
      assertThat(process.reversals)
          .map(ReversalProof::getDisposition)
          .containsExactly(Disposition.REVERTED);
      assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(2));
    }
  }

  @Test
  void takesNoDispositionFromTheDisplacedReceiptOfAnotherEntry() {
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitSaved(process.openClient().submit("order", createTransfer(1), Instant.EPOCH));
      var submission = process.openClient().submit("order", createTransfer(2), Instant.EPOCH);
      process.runFor(10_000);

      cluster.chain.recoverFromFork(0);
      cluster.chain.appendBlock(submission.getContent(), Outcome.APPLIED);
      var result = process.awaitFinal(submission);

      assertThat(result.disposition()).isNull();
      assertThat(result.previousOutcome()).isNull();
    }
  }

  @Test
  void givesTheListenerNoReceiptAfterAConflict() {
    List<Receipt> reported = new ArrayList<>();
    var listener =
        new GatewayListener() {
          @Override
          public void onReceipt(Submission submission, Receipt receipt, int bank) {
            reported.add(receipt);
          }

          @Override
          public void onFinal(Submission submission, Receipt receipt) {
            reported.add(receipt);
          }
        };
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFinal(process.openClient().submit("order", createTransfer(1), Instant.EPOCH));
      var submission =
          process
              .openClient(builder -> builder.setListener(listener))
              .submit("order", createTransfer(2), Instant.EPOCH);

      assertThatThrownBy(() -> process.awaitFinal(submission))
          .hasCauseInstanceOf(PaymentConflictException.class);
    }
    assertThat(reported).isEmpty();
  }

  @Test
  void reportsNoConflictThatARecoveryUndoes() {
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitSaved(process.openClient().submit("order", createTransfer(1), Instant.EPOCH));
      var submission = process.openClient().submit("order", createTransfer(2), Instant.EPOCH);
      process.runFor(10_000);
      assertThat(submission.getSaved()).isNotDone();

      cluster.chain.recoverFromFork(0);
      cluster.chain.appendBlock(submission.getContent(), Outcome.APPLIED);

      assertThat(process.awaitFinal(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
    }
  }

  @Test
  void provesTheReversalOfAFinalReceipt() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      var submission = client.submit("order", createTransfer(1), Instant.EPOCH);
      process.awaitSaved(submission);
      process.awaitFinal(submission);
      cluster.replicas.forEach(replica -> replica.presentedReceipts.clear());
      process.runUntil(
          () ->
              cluster.replicas.stream()
                  .skip(1)
                  .noneMatch(replica -> replica.presentedReceipts.isEmpty()));
      assertThat(cluster.replicas.get(3).presentedReceipts)
          .noneMatch(receipt -> receipt.blockProof().isFinal());

      revertFirstTransfer();
      client.submit("next", createTransfer(2), Instant.EPOCH);
      process.runUntil(() -> !process.reversals.isEmpty());

      assertThat(process.reversals.getFirst().verify(cluster.chain.getHistory()))
          .isEqualTo(BankSet.of(0, 1));
      assertThat(process.awaitFinal(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.REJECTED);
      assertThat(submission.getCurrentResult().disposition()).isEqualTo(Disposition.REVERTED);
    }
  }

  @Test
  void provesTheReversalOfAFinalReceiptOnceAfterARestart() {
    Receipt stored;
    try (var process = new SimulatedProcess(cluster)) {
      var submission = process.openClient().submit("order", createTransfer(1), Instant.EPOCH);
      process.awaitSaved(submission);
      stored = process.awaitFinal(submission).receipt();
    }
    revertFirstTransfer();

    try (var process = new SimulatedProcess(cluster)) {
      var result = process.awaitFinal(process.openClient().watchReceipt(stored));
      process.runFor(60_000);

      assertThat(result.disposition()).isEqualTo(Disposition.REVERTED);
      assertThat(process.reversals).hasSize(1);
      assertThat(process.reversals.getFirst().verify(cluster.chain.getHistory()))
          .isEqualTo(BankSet.of(0, 1));
    }
  }

  @Test
  void provesTheReversalOfAReceiptThatWasNeverSaved() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      var submission = submitWithFinalReceipt(process, client, 1);

      revertFirstTransfer();
      client.submit("next", createTransfer(2), Instant.EPOCH);
      process.runUntil(() -> !process.reversals.isEmpty());

      var reversal = process.reversals.getFirst();
      assertThat(reversal.displacedReceipt().blockProof().isFinal()).isTrue();
      assertThat(reversal.verify(cluster.chain.getHistory())).isEqualTo(BankSet.of(0, 1));
      assertThat(process.awaitFinal(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.REJECTED);
    }
  }

  @Test
  void presentsTheCommitCertificateBelowADisplacedReceiptThatWasNeverSaved() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      var first = client.submit("first", createTransfer(1), Instant.EPOCH);
      process.awaitSaved(first);
      process.awaitFinal(first);
      submitWithFinalReceipt(process, client, 2);

      revertFirstTransfer();
      cluster.replicas.forEach(replica -> replica.presentedReceipts.clear());
      client.submit("next", createTransfer(3), Instant.EPOCH);
      process.runUntil(() -> process.reversals.size() == 2);

      assertThat(cluster.replicas.subList(2, 4))
          .allSatisfy(
              replica ->
                  assertThat(replica.presentedReceipts)
                      .anyMatch(
                          receipt -> receipt.getEpoch() == 0 && !receipt.blockProof().isFinal()));
    }
  }

  @Test
  void provesTheReversalOfAFinalCancel() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);
      var submission = client.submit("order", createTransfer(1), Instant.EPOCH);
      process.runFor(1_000);
      client.cancel(submission);
      cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);
      assertThat(process.awaitFinal(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.CANCELLED);

      cluster.chain.recoverFromFork(0);
      cluster.chain.appendBlock(submission.getContent(), Outcome.APPLIED);
      client.submit("next", createTransfer(2), Instant.EPOCH);
      process.runUntil(() -> !process.reversals.isEmpty());

      assertThat(process.awaitFinal(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
    }
  }

  @Test
  void trustsNoClosedEpochAfterARestartFromTheGenesis() {
    MockChain closedBranch = cluster.chain.copyBranch();
    cluster.chain.recoverFromFork(0);
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFinal(
          process.openClient(directory).submit("first", createTransfer(1), Instant.EPOCH));
    }
    cluster.replicas.forEach(replica -> replica.chain = closedBranch);

    try (var process = new SimulatedProcess(cluster)) {
      var submission =
          process.openClient(directory).submit("second", createTransfer(2), Instant.EPOCH);
      process.runFor(30_000);

      assertThat(process.runtime.getHistory().getEpoch()).isEqualTo(1);
      assertThat(submission.getSaved()).isNotDone();
    }
  }

  @Test
  void stopsAtTwoSuccessorsUntilAnAnchorClosesTheEpoch() {
    MockChain conflicting = cluster.chain;
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitSaved(
          process
              .openClient()
              .submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH));
    }
    cluster.resetChain();
    cluster.chain.recoverFromFork(0);
    conflicting.recoverFromFork(1);

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      var submission = client.submit("order", createTransfer(2), Instant.EPOCH);
      process.awaitSaved(submission);
      cluster.replicas.get(5 - client.getStatus().bank()).chain = conflicting;
      process.runUntil(() -> submission.getFinal().isDone());

      assertThatThrownBy(submission.getFinal()::join).hasMessageContaining("two successors");
      assertThat(client.getStatus().lastError()).contains("two successors");
    }
    cluster.replicas.forEach(replica -> replica.chain = cluster.chain);
    try (var process = new SimulatedProcess(cluster)) {
      assertThatThrownBy(() -> process.openClient(directory))
          .hasMessageContaining("two successors");
    }
    try (var process = new SimulatedProcess(cluster, cluster.chain.getHistory())) {
      var result =
          process.awaitFinal(
              process.openClient(directory).submit("order", createTransfer(2), Instant.EPOCH));
      assertThat(result.getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
    }
  }

  /** The replica finalizes the block before it answers. */
  private Submission submitWithFinalReceipt(
      SimulatedProcess process, GatewayClient client, long amount) {
    var replica = cluster.replicas.get(client.getStatus().bank());
    replica.onEntry =
        entry -> {
          cluster.chain.executeEntry(entry);
          cluster.chain.certifyCheckpoint();
        };
    var submission =
        client.submit(MockChain.createIdempotencyKey(), createTransfer(amount), Instant.EPOCH);
    assertThat(process.awaitSaved(submission).receipt().blockProof().isFinal()).isTrue();
    replica.onEntry = _ -> {};
    return submission;
  }

  private void revertFirstTransfer() {
    var entry = cluster.chain.listExecutions().getFirst().content();
    cluster.chain.recoverFromFork(0);
    cluster.chain.appendBlock(entry, Outcome.REJECTED_INSUFFICIENT_FUNDS);
  }
}
