package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.client.grpc.Limits;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/** No backlog or failed callback leaves a future incomplete. */
class SubmissionProgressTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  @Test
  void cancelsATransferBehindTheBacklogOfASuspendedBank() {
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      var backlog =
          LongStream.rangeClosed(2, 102)
              .mapToObj(
                  amount -> client.submit("order-" + amount, createTransfer(amount), Instant.EPOCH))
              .toList();
      process.runFor(10_000);
      assertThat(process.awaitFinal(client.cancel(backlog.get(99))).getOutcome())
          .isEqualTo(Kind.CANCELLED);

      cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
      assertThat(process.awaitFinal(backlog.getLast()).getOutcome()).isEqualTo(Kind.APPLIED);
      assertThat(cluster.chain.listPayments())
          .map(Operation.Transfer::amount)
          .hasSize(100)
          .isSorted();
    }
  }

  @Test
  void cancelsATransferBehindAWindowOfDeferredOnes() {
    cluster.replicas.forEach(replica -> replica.defersTransfers = true);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      var backlog =
          LongStream.rangeClosed(1, 100)
              .mapToObj(
                  amount -> client.submit("order-" + amount, createTransfer(amount), Instant.EPOCH))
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
      var client = process.openClient();
      LongStream.range(3, 3 + Limits.MAXIMUM_REQUEST_ENTRY_COUNT)
          .forEach(
              amount -> client.submit("order-" + amount, createTransfer(amount), Instant.EPOCH));
      client.submit("order-2", createTransfer(2), Instant.EPOCH);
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
          LongStream.of(1, 2)
              .mapToObj(
                  amount ->
                      client.submit(
                          MockChain.createIdempotencyKey(), createTransfer(amount), Instant.EPOCH))
              .toList();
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
      var client = process.openClient();
      var submission = client.submit("order", createTransfer(1), Instant.EPOCH);
      submission.getSaved().cancel(false);
      submission.getFinal().completeExceptionally(new TimeoutException());

      var repeated = client.submit("order", createTransfer(1), Instant.EPOCH);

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
      var client = process.openClient();
      LongStream.range(21, 21 + deferredCount)
          .forEach(
              amount -> client.submit("order-" + amount, createTransfer(amount), Instant.EPOCH));
      process.runFor(1_000);
      var permitted = LongStream.rangeClosed(1, 20).mapToObj(MockChain::createTransfer).toList();

      permitted.forEach(
          transfer -> client.submit("order-" + transfer.amount(), transfer, Instant.EPOCH));
      process.runFor(5_000);

      assertThat(cluster.chain.listPayments())
          .as("payments within transferLimit")
          .containsExactlyElementsOf(permitted);
    }
  }
}
