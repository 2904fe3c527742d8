package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.zinnia.client.MockChain.createJournalEntry;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.LegacyJournalWriter;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.testing.ExpectedFailure;

/** A restarted client refuses a pending key before any caller has its futures. */
class RefusedResumedKeyTest {
  private static final String KEY = "pending";
  private static final UUID NIL_REFERENCE = new UUID(0, 0);
  private static final UUID OTHER_REFERENCE = new UUID(7, 7);
  private static final Operation.Transfer ORDER = MockChain.createTransfer(1);

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;
  @TempDir Path standbyDirectory;

  @Test
  void retainsAKeyAfterAPaymentOfAnotherReference() {
    payOnStandby(OTHER_REFERENCE);

    assertResumedKeyIsRetained();
    assertThat(cluster.chain.listPayments()).containsOnlyOnce(ORDER);
  }

  @Test
  @ExpectedFailure("submission of the resumed key")
  void retainsAKeyWhoseReferenceIsPaidWithAnotherAmount() {
    payOnStandby(ORDER.reference());

    assertResumedKeyIsRetained();
  }

  @Test
  void retainsAKeyAfterAReservationOfAnotherReference() {
    reserveOnStandby(OTHER_REFERENCE);

    assertResumedKeyIsRetained();
    assertThat(cluster.chain.listPayments()).containsExactly(ORDER);
  }

  @Test
  @ExpectedFailure("submission of the resumed key")
  void retainsAKeyWhoseReferenceIsReservedForAnotherKey() {
    reserveOnStandby(ORDER.reference());

    assertResumedKeyIsRetained();
  }

  @Test
  void retainsACancelRequestIfASkippedPaymentHasAnotherAmount() throws IOException {
    assertCancelRequestPreventsPayment(ORDER.amount() + 1);
  }

  @Test
  @ExpectedFailure("payments after a cancel request")
  void retainsACancelRequestIfASkippedPaymentIsEqual() throws IOException {
    assertCancelRequestPreventsPayment(ORDER.amount());
  }

  private void payOnStandby(UUID reference) {
    try (var process = new SimulatedProcess(cluster)) {
      var standby = process.openClient(standbyDirectory);
      process.awaitFinal(standby.submit("other", createTransfer(ORDER.amount() + 1, reference)));
    }
  }

  private void reserveOnStandby(UUID reference) {
    try (var process = new SimulatedProcess(cluster)) {
      var standby = process.openClient(standbyDirectory);
      process.awaitFinal(
          standby.submit(
              standby.createReservation("other", reference, /* isOnlyAttempt= */ false)));
    }
  }

  private void assertResumedKeyIsRetained() {
    cluster.writeJournal(directory, createJournalEntry(KEY, 0, ORDER, false));
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      process.runFor(10_000);

      assertThat(client.findSubmission(KEY)).as("submission of the resumed key").isNotNull();
    }
  }

  /** A journal of format 1 has skipped sequence number 0, which paid {@code skippedAmount}. */
  private void assertCancelRequestPreventsPayment(long skippedAmount) throws IOException {
    var ownPayment = MockChain.createTransfer(3);
    cluster.chain.executeEntry(
        cluster.chain.signEntry(0, createTransfer(skippedAmount, NIL_REFERENCE)));
    cluster.chain.executeEntry(cluster.chain.signEntry(1, ownPayment));
    cluster.chain.certifyCheckpoint();
    var pendingTransfer = createTransfer(ORDER.amount(), NIL_REFERENCE);
    LegacyJournalWriter.writeJournal(
        directory,
        cluster.chain.getHistory().getChainId(),
        /* formatVersion= */ 1,
        List.of(
            createJournalEntry("other", 1, ownPayment, true),
            createJournalEntry(KEY, 2, pendingTransfer, false)
                .withFlag(JournalEntry.CANCEL_REQUESTED_FLAG)));
    var referencedTransfer =
        createTransfer(ORDER.amount(), GatewayClient.deriveReference(MockChain.GATEWAY_ID, KEY));

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      process.runFor(10_000);
      assertThatThrownBy(() -> process.awaitFinal(client.submit(KEY, pendingTransfer)))
          .hasMessageContaining("paid with sequence number 0");
      var _ = catchThrowable(() -> process.awaitFinal(client.submit(KEY, referencedTransfer)));
    }

    assertThat(cluster.chain.listPayments())
        .as("payments after a cancel request")
        .doesNotContain(referencedTransfer);
  }

  private static Operation.Transfer createTransfer(long amount, UUID reference) {
    return new Operation.Transfer(ORDER.debitAccount(), ORDER.creditAccount(), amount, reference);
  }
}
