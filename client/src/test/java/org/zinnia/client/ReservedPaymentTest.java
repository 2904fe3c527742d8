package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.protocol.entry.Operation;

/** Another journal's payment answers only the key for which its reference is reserved. */
class ReservedPaymentTest {
  private static final Operation.Transfer TRANSFER = MockChain.createTransfer(1);
  private static final UUID OTHER_REFERENCE = new UUID(7, 7);

  /** The state of the key "first" in the active journal. */
  enum KeyState {
    NEW,
    RESERVED,
    PENDING,
    PENDING_WITH_THE_SEQUENCE_OF_THE_PAYMENT,
    CANCEL_PENDING,
    DISPLACED
  }

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path active;
  @TempDir Path standby;

  @ParameterizedTest
  @EnumSource
  void refusesAKeyIfThePaymentIsReservedForAnother(KeyState state) {
    prepareKey(state);
    reserveAndPay("second");

    for (int runIndex = 0; runIndex < 2; runIndex++) {
      assertThatThrownBy(() -> submitTransfer(active, "first"))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("paid under another key");
    }
    assertThat(submitTransfer(active, "second")).isEqualTo(Kind.APPLIED);
    assertThat(cluster.chain.listPayments()).containsExactly(TRANSFER);
  }

  @ParameterizedTest
  @EnumSource
  void answersAKeyWithThePaymentThatIsReservedForIt(KeyState state) {
    prepareKey(state);
    reserveAndPay("first");

    assertThat(submitTransfer(active, "first")).isEqualTo(Kind.APPLIED);
    assertThat(cluster.chain.listPayments()).containsExactly(TRANSFER);
  }

  @ParameterizedTest
  @EnumSource
  void answersAKeyWithAPaymentThatHasNoReservation(KeyState state) {
    prepareKey(state);
    submitTransfer(standby, "first");

    assertThat(submitTransfer(active, "first")).isEqualTo(Kind.APPLIED);
    assertThat(cluster.chain.listPayments()).containsExactly(TRANSFER);
  }

  @Test
  void ignoresTheReservationOfAFailedKey() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      process.awaitFinal(submitReservation(client, "failed"));
      process.awaitFinal(client.submit("failed", createExcessiveAttempt()));
    }
    submitTransfer(standby, "first");

    assertThat(submitTransfer(active, "first")).isEqualTo(Kind.APPLIED);
  }

  @ParameterizedTest
  @EnumSource
  void sendsNoKeyWhoseReferenceIsReservedForAnother(KeyState state) {
    prepareKey(state);
    reserveReference("second", TRANSFER.reference());

    assertUnsent(state, "is reserved for another key");
    assertThat(submitTransfer(active, "second")).isEqualTo(Kind.APPLIED);
  }

  @ParameterizedTest
  @EnumSource
  void sendsNoKeyThatHasReservedAnotherReference(KeyState state) {
    prepareKey(state);
    reserveReference("first", OTHER_REFERENCE);

    assertUnsent(state, "has reserved the reference " + OTHER_REFERENCE);
  }

  @ParameterizedTest
  @EnumSource
  void refusesAKeyThatIsPaidWithItsReservedReference(KeyState state) {
    prepareKey(state);
    reserveReference("first", OTHER_REFERENCE);
    Operation.Transfer payment = payWithReference(OTHER_REFERENCE);

    assertThatThrownBy(() -> submitTransfer(active, "first"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("was paid with the reference " + OTHER_REFERENCE);
    assertThat(cluster.chain.listPayments()).containsExactly(payment);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancelsNoPaidKeyThroughAnUnsentReservation(boolean isDerived, @TempDir Path third) {
    int gatewayId;
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      process.runFor(500);
      cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);
      gatewayId = submitReservation(client, "first").getContent().gatewayId();
      process.runFor(100);
      client.cancelReservedKey("first");
      process.runFor(100);
    }
    cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);
    if (!isDerived) {
      reserveReference("first", OTHER_REFERENCE);
    }
    Operation.Transfer payment =
        payWithReference(
            isDerived ? GatewayClient.deriveReference(gatewayId, "first") : OTHER_REFERENCE);

    assertThatThrownBy(() -> submitTransfer(active, "first"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("was paid with the reference " + payment.reference());
    try (var process = new SimulatedProcess(cluster)) {
      Submission repeat = process.openClient(third).submit("first", payment);
      process.awaitFinal(repeat);
      assertThat(repeat.getCurrentResult().getOutcome()).isEqualTo(Kind.APPLIED);
    }
  }

  @Test
  void sendsNoKeyWhoseReferenceHasAnOpenReservationForAnother() {
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitSaved(submitReservation(process.openClient(active), "second"));
    }

    assertUnsent(KeyState.NEW, "is reserved for another key");
    assertThat(submitTransfer(active, "second")).isEqualTo(Kind.APPLIED);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2 * IdleCheck.IDLE_MILLIS})
  void paysAReferenceWhoseHolderFailedAfterTheJournalCheck(long idleMillis) {
    reserveReference("second", TRANSFER.reference());
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      process.runFor(500);
      assertThat(client.isHeldByOtherKey("first", TRANSFER.reference())).isTrue();
      try (var standbyProcess = new SimulatedProcess(cluster)) {
        standbyProcess.awaitFinal(standbyProcess.openClient(standby).cancelReservedKey("second"));
      }
      process.runFor(idleMillis);

      process.awaitFinal(client.submit("first", TRANSFER));
    }

    assertThat(cluster.chain.listPayments()).containsExactly(TRANSFER);
  }

  @ParameterizedTest
  @EnumSource(names = {"NEW", "PENDING", "CANCEL_PENDING"})
  void sendsNoKeyAfterTheOnlyAttemptOfAnotherHasFailed(KeyState state) {
    prepareKey(state);
    cancelOnlyAttempt("second");

    assertUnsent(state, "is reserved for another key");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sendsAfterAFailedOnlyAttemptOnlyWithAReplacingReservation(boolean isOnlyAttempt) {
    cancelOnlyAttempt("second");

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      process.runUntil(() -> client.isKeyAborted("second"));
      client.submit(client.createReservation("first", TRANSFER.reference(), isOnlyAttempt));
      process.runUntil(client.submit("first", TRANSFER)::isSavedResultDone);
    }

    assertThat(cluster.chain.listPayments()).hasSize(isOnlyAttempt ? 0 : 1);
  }

  private void cancelOnlyAttempt(String key) {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      process.awaitFinal(
          client.submit(
              client.createReservation(key, TRANSFER.reference(), /* isOnlyAttempt= */ true)));
      process.awaitFinal(client.cancelReservedKey(key));
    }
  }

  private void assertUnsent(KeyState state, String expectedMessage) {
    if (state == KeyState.CANCEL_PENDING) {
      assertThat(submitTransfer(active, "first")).isEqualTo(Kind.CANCELLED);
    } else {
      assertThatThrownBy(() -> submitTransfer(active, "first"))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining(expectedMessage);
    }
    assertThat(cluster.chain.listPayments()).isEmpty();
  }

  private void reserveReference(String key, UUID reference) {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      process.awaitFinal(
          client.submit(client.createReservation(key, reference, /* isOnlyAttempt= */ false)));
    }
  }

  private Operation.Transfer payWithReference(UUID reference) {
    var transfer =
        new Operation.Transfer(
            TRANSFER.debitAccount(), TRANSFER.creditAccount(), TRANSFER.amount(), reference);
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFinal(process.openClient(standby).submit("first", transfer));
    }
    return transfer;
  }

  private static Operation.Transfer createExcessiveAttempt() {
    return new Operation.Transfer(
        TRANSFER.debitAccount(),
        TRANSFER.creditAccount(),
        MockChain.BALANCE + 1,
        TRANSFER.reference());
  }

  private void prepareKey(KeyState state) {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      if (state == KeyState.RESERVED || state == KeyState.DISPLACED) {
        process.awaitSaved(submitReservation(client, "first"));
      } else {
        process.runFor(500);
        cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);
      }
      switch (state) {
        case NEW, RESERVED -> {}
        case PENDING -> client.submit("first", TRANSFER);
        case PENDING_WITH_THE_SEQUENCE_OF_THE_PAYMENT -> {
          client.submit("other", MockChain.createTransfer(MockChain.BALANCE + 1));
          assertThat(client.submit("first", TRANSFER).getSequence()).isOne();
        }
        case CANCEL_PENDING -> client.cancel(client.submit("first", TRANSFER));
        case DISPLACED -> process.awaitSaved(client.submit("first", TRANSFER));
      }
      process.runFor(100);
    }
    cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);
    if (state == KeyState.RESERVED || state == KeyState.DISPLACED) {
      cluster.chain.recoverFromFork(0);
    }
  }

  private void reserveAndPay(String key) {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      process.awaitFinal(submitReservation(client, key));
      process.awaitFinal(client.submit(key, TRANSFER));
    }
  }

  private static Submission submitReservation(GatewayClient client, String key) {
    return client.submit(
        client.createReservation(key, TRANSFER.reference(), /* isOnlyAttempt= */ false));
  }

  private Kind submitTransfer(Path journal, String key) {
    try (var process = new SimulatedProcess(cluster)) {
      var submission = process.openClient(journal).submit(key, TRANSFER);
      process.runUntil(
          () -> {
            cluster.chain.certifyCheckpoint();
            return submission.isFinalResultDone();
          });
      return submission.awaitFinal(Duration.ZERO).getOutcome();
    } catch (InterruptedException exception) {
      throw new AssertionError(exception);
    }
  }
}
