package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.testing.ExpectedFailure;

class ReusedKeyTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  /** The bank's own replica is faulty, and answers as if the horizon had never moved. */
  @Test
  void takesNoForgottenReceiptForANewOrderUnderTheSameKey() {
    MockChain chain = cluster.chain;
    Receipt forgotten = forgetPaymentAtHonestReplicas();

    assertThat(submitLaterOrder().blockProof().header().height())
        .isGreaterThan(forgotten.blockProof().header().height());
    assertThat(chain.listPayments()).hasSize(2);
  }

  @Test
  void takesARetainedReceiptForARepeatWithALaterCreationTime() {
    Receipt retained = cluster.chain.executeEntry(createContent("payroll", createTransfer(5)));

    assertThat(submitLaterOrder().blockProof().header()).isEqualTo(retained.blockProof().header());
  }

  @Test
  void findsTheLaterUseOfAKeyAlthoughOneReplicaAnswersWithTheForgottenOne() {
    forgetPaymentAtHonestReplicas();
    Receipt later = cluster.chain.executeEntry(createContent("payroll", createTransfer(7)));
    var queries = new QueryClient(cluster.runtime, MockChain.createCredentials());

    assertThat(queries.findPayment("payroll").receipt().content()).isEqualTo(later.content());
    assertThat(queries.findPayment("payroll", Instant.now()).receipt().content())
        .isEqualTo(later.content());
    assertThat(queries.getTransfer(MockChain.GATEWAY_ID, later.content().id()).receipt().content())
        .isEqualTo(later.content());
  }

  @Test
  void takesNoForgottenReceiptOfOneReplicaForARetainedOne() {
    Receipt forgotten = forgetPaymentAtHonestReplicas();
    var queries = new QueryClient(cluster.runtime, MockChain.createCredentials());

    assertThat(queries.findPayment("payroll").receipt()).isNull();
    assertThat(queries.getTransfer(MockChain.GATEWAY_ID, forgotten.content().id())).isNull();
  }

  @Test
  void findsAForgottenReceiptOnlyForAnOrderOfItsTime() {
    Receipt forgotten = forgetPaymentAtHonestReplicas();
    cluster.replicas.forEach(replica -> replica.hasArchivedIndex = true);
    var queries = new QueryClient(cluster.runtime, MockChain.createCredentials());

    assertThat(queries.findPayment("payroll", Instant.EPOCH).receipt().content())
        .isEqualTo(forgotten.content());
    assertThat(queries.findPayment("payroll", Instant.now()).receipt()).isNull();
  }

  @Test
  void findsARetainedReceiptAlthoughOneReplicaCallsItForgotten() {
    Receipt retained = cluster.chain.executeEntry(createContent("payroll", createTransfer(5)));
    MockChain faulty = cluster.chain.copyBranch();
    faulty.moveHorizon(Instant.EPOCH);
    faulty.moveHorizon(Instant.EPOCH);
    cluster.replicas.get(1).chain = faulty;
    var queries = new QueryClient(cluster.runtime, MockChain.createCredentials());

    assertThat(queries.findPayment("payroll", Instant.now()).receipt().content())
        .isEqualTo(retained.content());
  }

  @Test
  void endsAnExpiredOrderAsTooOldIfOnlyAnEarlierUseOfItsKeyIsFound() {
    Instant createdAt = Instant.EPOCH.plus(Duration.ofMinutes(6));
    cluster.chain.executeEntry(createContent("payroll", createTransfer(5)));
    cluster.chain.moveHorizon(createdAt);
    cluster.chain.moveHorizon(createdAt);
    cluster.replicas.forEach(replica -> replica.hasArchivedIndex = true);
    try (var process = new SimulatedProcess(cluster)) {
      for (int minute = 0; minute < 8; minute++) {
        process.runFor(60_000);
      }

      process.awaitFailure(
          process.openClient().submit("payroll", createTransfer(5), createdAt),
          OrderTooOldException.class);
    }
  }

  @Test
  void givesAnExpiredOrderNoResultOfALaterUseOfItsKey() {
    cluster.chain.executeEntry(createContent("payroll", createTransfer(5)));
    cluster.chain.moveHorizon(Instant.EPOCH);
    cluster.chain.moveHorizon(Instant.EPOCH);
    cluster.chain.executeEntry(createContent("payroll", new Operation.Cancel()));
    cluster.chain.certifyCheckpoint();
    var queries = new QueryClient(cluster.runtime, MockChain.createCredentials());

    assertThat(queries.findPayment("payroll", Instant.EPOCH).receipt()).isNull();
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFailure(
          process.openClient().submit("payroll", createTransfer(5), Instant.EPOCH),
          OrderTooOldException.class);
    }
  }

  @Test
  void findsTheOldPaymentOfADuplicateAtOneReplica() {
    Operation.Transfer values = createTransfer(5);
    var transfer =
        new Operation.Transfer(
            values.debitAccount(), values.creditAccount(), values.amount(), new UUID(1, 2));
    Receipt payment = cluster.chain.executeEntry(createContent("first", transfer));
    cluster.replicas.stream().skip(1).forEach(replica -> replica.isSyncing = true);
    try (var process = new SimulatedProcess(cluster)) {
      for (int minute = 0; minute < 6; minute++) {
        process.runFor(60_000);
      }

      var result =
          process.awaitFinal(process.openClient().submit("second", transfer, Instant.EPOCH));

      assertThat(result.payingReceipt().content()).isEqualTo(payment.content());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void takesNoLaterResultFromAReplicaThatWithholdsTheHorizon(boolean isLaterOrderPaid) {
    Receipt payment = cluster.chain.executeEntry(createContent("payroll", createTransfer(5)));
    cluster.chain.moveHorizon(Instant.EPOCH);
    cluster.chain.moveHorizon(Instant.EPOCH);
    cluster.chain.executeEntry(
        createContent("payroll", isLaterOrderPaid ? createTransfer(5) : new Operation.Cancel()));
    cluster.replicas.getFirst().forgedHorizonProof = payment.blockProof();

    try (var process = new SimulatedProcess(cluster)) {
      assertThat(
              process.awaitFailure(
                  process.openClient().submit("payroll", createTransfer(5), Instant.EPOCH),
                  OrderTooOldException.class))
          .hasMessageContaining("a later order");
    }
  }

  /** The ledger executes an order until the move after the one that expires it. */
  @ParameterizedTest
  @CsvSource({"5, 0", "5, 1", "5, 37", "5000, 2"})
  void givesAnOrderThatExecutesAsItExpiresItsReceipt(long amount, int blockCountAfterMove) {
    MockChain chain = cluster.chain;
    Instant createdAt = Instant.ofEpochSecond(1);
    chain.executeEntry(createContent("filler", createTransfer(1)));
    chain.moveHorizon(Instant.EPOCH);
    cluster.replicas.getFirst().forgedHorizonProof = chain.findHorizonProof();
    chain.moveHorizon(createdAt);
    for (int index = 0; index < blockCountAfterMove; index++) {
      chain.executeEntry(createContent(index, createTransfer(1)));
    }

    try (var process = new SimulatedProcess(cluster)) {
      GatewayClient client = process.openClient();
      Receipt receipt =
          process.awaitFinal(client.submit("payroll", createTransfer(amount), createdAt)).receipt();
      chain.moveHorizon(createdAt);

      assertThat(receipt.blockProof().header().getHorizon().isExpired(1_000)).isTrue();
      assertThat(process.awaitFuture(client.findPayment("payroll", createdAt)).receipt().content())
          .isEqualTo(receipt.content());
    }
  }

  @Test
  void givesAnExpiredOrderNoResultOfALaterOneThatIsOpenInItsClient() {
    forgetPaymentAtHonestReplicas();
    cluster.replicas.getFirst().chain = cluster.chain;
    try (var process = new SimulatedProcess(cluster)) {
      for (int minute = 0; minute < 6; minute++) {
        process.runFor(60_000);
      }
      GatewayClient client = process.openClient();
      Submission later = client.submit("payroll", createTransfer(5), process.getNow());
      process.awaitSaved(later);

      process.awaitFailure(
          client.submit("payroll", createTransfer(5), Instant.EPOCH), OrderTooOldException.class);
      assertThat(process.awaitFinal(later).receipt().outcome()).isEqualTo(Outcome.APPLIED);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancelsNoLaterOrderWithTheCancelOfAnExpiredOne(boolean isCancelFirst) {
    forgetPaymentAtHonestReplicas();
    cluster.replicas.getFirst().chain = cluster.chain;
    try (var process = new SimulatedProcess(cluster)) {
      for (int minute = 0; minute < 6; minute++) {
        process.runFor(60_000);
      }
      GatewayClient client = process.openClient();

      Submission earlyCancel = isCancelFirst ? client.cancel("payroll", Instant.EPOCH) : null;
      Submission later = client.submit("payroll", createTransfer(7), process.getNow());
      Submission cancel = isCancelFirst ? earlyCancel : client.cancel("payroll", Instant.EPOCH);

      assertThat(process.awaitFinal(later).receipt().outcome()).isEqualTo(Outcome.APPLIED);
      process.awaitFailure(cancel, OrderTooOldException.class);
    }
  }

  @Test
  @ExpectedFailure("the later order")
  void cancelsNoLaterOrderIfItsReplicaWithholdsTheHorizon() {
    forgetPaymentAtHonestReplicas();
    cluster.replicas.getFirst().isOmitted = _ -> true;
    try (var process = new SimulatedProcess(cluster)) {
      for (int minute = 0; minute < 6; minute++) {
        process.runFor(60_000);
      }
      GatewayClient client = process.openClient();

      Submission later = client.submit("payroll", createTransfer(7), process.getNow());
      client.cancel("payroll", Instant.EPOCH);

      assertThat(process.awaitFinal(later).receipt().outcome())
          .as("the later order")
          .isEqualTo(Outcome.APPLIED);
    }
  }

  @Test
  void cancelsAnOpenOrderWithAnEarlierTimeThatHasNotExpired() {
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    try (var process = new SimulatedProcess(cluster)) {
      for (int minute = 0; minute < 6; minute++) {
        process.runFor(60_000);
      }
      GatewayClient client = process.openClient();
      Submission order = client.submit("payroll", createTransfer(7), process.getNow());

      Submission cancel = client.cancel("payroll", Instant.EPOCH);

      assertThat(process.awaitFinal(cancel).receipt().outcome()).isEqualTo(Outcome.CANCELLED);
      assertThat(process.awaitFinal(order).receipt().outcome()).isEqualTo(Outcome.CANCELLED);
    }
  }

  @Test
  void comparesADuplicateWithNoLaterPaymentOfItsReference() {
    UUID reference = new UUID(1, 2);
    cluster.chain.executeEntry(createContent("first", createTransfer(5, reference)));
    cluster.chain.moveHorizon(Instant.EPOCH);
    cluster.chain.executeEntry(createContent("second", createTransfer(5, reference)));
    cluster.chain.moveHorizon(Instant.EPOCH);
    Receipt later =
        cluster.chain.executeEntry(createContent("third", createTransfer(7, reference)));
    assertThat(later.outcome()).isEqualTo(Outcome.APPLIED);

    try (var process = new SimulatedProcess(cluster)) {
      for (int minute = 0; minute < 3; minute++) {
        process.runFor(60_000);
      }
      var result =
          process.awaitFinal(
              process
                  .openClient()
                  .submit("second", createTransfer(5, reference), process.getNow()));

      assertThat(result.getComparison()).isEqualTo(SubmissionResult.Comparison.NOT_COMPARED);
    }
  }

  private Receipt forgetPaymentAtHonestReplicas() {
    MockChain chain = cluster.chain;
    Receipt forgotten = chain.executeEntry(createContent("payroll", createTransfer(5)));
    MockChain faulty = chain.copyBranch();
    faulty.certifyCheckpoint();
    cluster.replicas.getFirst().chain = faulty;
    chain.moveHorizon(Instant.EPOCH);
    chain.moveHorizon(Instant.EPOCH);
    return forgotten;
  }

  /** The mock's blocks have the time 0. */
  private Receipt submitLaterOrder() {
    Duration age = Duration.ofMinutes(6);
    try (var process = new SimulatedProcess(cluster)) {
      for (int minute = 0; minute < age.toMinutes(); minute++) {
        process.runFor(60_000);
      }
      return process
          .awaitFinal(
              process.openClient().submit("payroll", createTransfer(5), Instant.EPOCH.plus(age)))
          .receipt();
    }
  }
}
