package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createTransfer;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.client.grpc.Limits;
import org.zinnia.protocol.receipt.Receipt;

/** No held submission, backlog or failed callback leaves a future incomplete. */
class SubmissionProgressTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  @Test
  void completesAHeldSubmissionWhoseEntryExecutesAfterTheJournalCheck() {
    writePendingOrder();
    try (var process = new SimulatedProcess(cluster)) {
      var submission =
          process
              .openClient(builder -> builder.setJournalDirectory(directory).setResumePending(false))
              .findSubmission("pending");
      cluster.chain.executeEntry(cluster.chain.signEntry(0, createTransfer(1)));

      assertThat(process.awaitFinal(submission).getOutcome()).isEqualTo(Kind.APPLIED);
    }
  }

  @Test
  void consumesTheNumberOfAHeldSubmissionBeforeTheGapBoundAndKeepsItsOrder() {
    writePendingOrder();
    cluster.replicas.forEach(
        replica ->
            replica.onEntry =
                _ ->
                    replica.omittedSequence =
                        cluster.chain.findReceipt(0) == null ? Outbox.GAP_BOUND : -1);
    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(
              builder ->
                  builder
                      .setJournalDirectory(directory)
                      .setResumePending(false)
                      .setFirstSequence(Outbox.GAP_BOUND));

      process.awaitFinal(client.submit("new", createTransfer(2)));
      process.runFor(10_000);
      assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(2));

      assertThat(process.awaitFinal(client.submit("pending", createTransfer(1))).getOutcome())
          .isEqualTo(Kind.APPLIED);
    }
  }

  @Test
  void keepsNumbersFreeForTheAbortsOfASuspendedBank() {
    writePendingOrder();
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(
              builder -> builder.setJournalDirectory(directory).setFirstSequence(32_668));
      var backlog =
          LongStream.rangeClosed(2, 102)
              .mapToObj(amount -> client.submit("order-" + amount, createTransfer(amount)))
              .toList();
      process.runFor(10_000);
      assertThat(backlog.subList(99, 101))
          .map(Submission::getSequence)
          .containsExactly(32_767L, -1L);

      assertThat(process.awaitFinal(client.cancel(backlog.get(99))).getOutcome())
          .isEqualTo(Kind.CANCELLED);

      cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
      assertThat(process.awaitFinal(backlog.getLast()).getOutcome()).isEqualTo(Kind.APPLIED);
    }
  }

  @Test
  void cancelsATransferOfASuspendedBankAfterAClaimHasReplacedASurvey() {
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      client.submit("pending", createTransfer(1));
      var cancelled = client.submit("cancelled", createTransfer(2));
      process.runFor(2 * IdleCheck.IDLE_MILLIS);
      cluster.replicas.subList(2, 4).forEach(replica -> replica.isSyncing = true);
      var last = client.submit("last", createTransfer(3));
      process.runUntil(() -> cluster.chain.listAppliedClaims().size() == 2);
      process.runFor(8_000);
      cluster.replicas.forEach(replica -> replica.isSyncing = false);

      assertThat(process.awaitFinal(client.cancel(cancelled)).getOutcome())
          .isEqualTo(Kind.CANCELLED);

      cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
      process.awaitFinal(last);
      assertThat(cluster.chain.listPayments())
          .containsExactly(createTransfer(1), createTransfer(3));
    }
  }

  @Test
  void cancelsATransferBehindAWindowOfDeferredOnes() {
    cluster.replicas.forEach(replica -> replica.defersTransfers = true);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      var backlog =
          LongStream.rangeClosed(1, 100)
              .mapToObj(amount -> client.submit("order-" + amount, createTransfer(amount)))
              .toList();
      process.runFor(1_000);

      assertThat(process.awaitFinal(client.cancel(backlog.getLast())).getOutcome())
          .isEqualTo(Kind.CANCELLED);

      cluster.replicas.forEach(replica -> replica.defersTransfers = false);
      assertThat(process.awaitFinal(backlog.get(98)).getOutcome()).isEqualTo(Kind.APPLIED);
    }
  }

  @Test
  void sendsPermittedTransfersInOrderBehindAWindowOfDeferredOnes() {
    assertPermittedTransfersExecute(100);
  }

  /** A request has at most 4,096 entries, and their refusal ends the round. */
  @Test
  void sendsPermittedTransfersBehindAFullRequestOfDeferredOnes() {
    assertPermittedTransfersExecute(Limits.MAXIMUM_REQUEST_ENTRY_COUNT);
  }

  @Test
  void retriesADeferredTransferBehindAFullRequestOfDeferredOnes() {
    for (MockReplica replica : cluster.replicas) {
      replica.defersTransfers = true;
      replica.transferLimit = 1;
    }
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      LongStream.range(3, 3 + Limits.MAXIMUM_REQUEST_ENTRY_COUNT)
          .forEach(amount -> client.submit("order-" + amount, createTransfer(amount)));
      client.submit("order-2", createTransfer(2));
      process.runFor(10_000);
      assertThat(cluster.chain.listPayments()).isEmpty();

      cluster.replicas.forEach(replica -> replica.transferLimit = 2);
      process.runFor(10_000);

      assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(2));
    }
  }

  @Test
  void completesEveryFutureAlthoughTheListenerThrowsAnError() {
    var listener =
        new GatewayListener() {
          @Override
          public void onFinal(Submission submission, Receipt receipt) {
            throw new AssertionError("onFinal failed");
          }
        };
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(builder -> builder.setListener(listener));
      var submissions =
          LongStream.of(1, 2).mapToObj(amount -> client.submit(createTransfer(amount))).toList();
      submissions.forEach(process::awaitSaved);

      assertThat(submissions)
          .map(process::awaitFinal)
          .map(SubmissionResult::getOutcome)
          .containsOnly(Kind.APPLIED);
    }
  }

  @Test
  void answersARepeatedKeyAfterACallerHasFailedItsOwnFutures() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      var submission = client.submit("order", createTransfer(1));
      submission.getSaved().cancel(false);
      submission.getFinal().completeExceptionally(new TimeoutException());

      var repeated = client.submit("order", createTransfer(1));

      assertThat(process.awaitSaved(repeated).getOutcome()).isEqualTo(Kind.APPLIED);
      assertThat(process.awaitFinal(repeated).getOutcome()).isEqualTo(Kind.APPLIED);
    }
  }

  @Test
  void refusesToCloseTheRuntimeOnItsEventLoop() {
    var runtime = new ClientRuntime(cluster.chain.getHistory());
    var client = GatewayClient.builder(runtime, MockChain.createCredentials()).open();

    var closing = CompletableFuture.runAsync(runtime::close, client.getExecutor());

    assertThatThrownBy(() -> closing.get(1, TimeUnit.MINUTES)).hasMessageContaining("event loop");
    client.close();
    runtime.close();
  }

  private void assertPermittedTransfersExecute(int deferredCount) {
    for (MockReplica replica : cluster.replicas) {
      replica.defersTransfers = true;
      replica.transferLimit = 20;
    }
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      LongStream.range(21, 21 + deferredCount)
          .forEach(amount -> client.submit("order-" + amount, createTransfer(amount)));
      process.runFor(1_000);
      var permitted = LongStream.rangeClosed(1, 20).mapToObj(MockChain::createTransfer).toList();

      permitted.forEach(transfer -> client.submit("order-" + transfer.amount(), transfer));
      process.runFor(5_000);

      assertThat(cluster.chain.listPayments())
          .as("payments within transferLimit")
          .containsExactlyElementsOf(permitted);
    }
  }

  private void writePendingOrder() {
    cluster.writeJournal(
        directory, MockChain.createJournalEntry("pending", 0, createTransfer(1), false));
  }
}
