package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.zinnia.client.MockChain.createJournalEntry;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.testing.ExpectedFailure;

/** Orders without a reference, after another journal has paid one under sequence number 0. */
class NilReferenceTest {
  private static final UUID NIL = new UUID(0, 0);
  private static final Operation.Transfer PAID = createTransfer(1, NIL);
  private static final Operation.Transfer PENDING = createTransfer(2, NIL);

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  @BeforeEach
  void executePayment() {
    cluster.chain.executeEntry(cluster.chain.signEntry(0, PAID));
    cluster.chain.certifyCheckpoint();
  }

  @Test
  void paysOnceIfAStandbyUsesTheAdvisedReference(@TempDir Path standbyDirectory) {
    cluster.writeJournal(
        directory,
        createJournalEntry("paid", 0, PAID, true),
        createJournalEntry("pending", 1, PENDING, false));
    UUID reference = GatewayClient.deriveReference(MockChain.GATEWAY_ID, "pending");
    try (var process = new SimulatedProcess(cluster)) {
      var standby = process.openClient(standbyDirectory);
      assertThatThrownBy(() -> process.awaitFinal(standby.submit("pending", PENDING)))
          .hasMessageContaining(reference.toString());
      process.awaitFinal(standby.submit("pending", createTransfer(2, reference)));
    }

    try (var process = new SimulatedProcess(cluster)) {
      process.openClient(directory);
      process.runFor(30_000);
    }

    assertThat(cluster.chain.listPayments()).containsExactly(PAID, createTransfer(2, reference));
  }

  @Test
  void keepsAResumedAmbiguousKeyOpenUntilItIsRepeated() {
    cluster.writeJournal(directory, createJournalEntry("pending", 0, PENDING, false));
    var referenced =
        createTransfer(2, GatewayClient.deriveReference(MockChain.GATEWAY_ID, "pending"));

    for (boolean isRepeated : new boolean[] {false, true}) {
      try (var process = new SimulatedProcess(cluster)) {
        var client = process.openClient(directory);
        process.runFor(10_000);
        assertThat(client.listOpenSubmissions())
            .map(Submission::getIdempotencyKey)
            .containsExactly("pending");
        if (isRepeated) {
          assertThatThrownBy(() -> process.awaitFinal(client.submit("pending", PENDING)))
              .hasCauseInstanceOf(AmbiguousTransferException.class);
          process.awaitFinal(client.submit("pending", referenced));
        }
      }
    }
    assertThat(cluster.chain.listPayments()).containsExactly(PAID, referenced);
  }

  @Test
  void keepsTheCancelRequestOfAnAmbiguousKey() {
    cluster.writeJournal(
        directory,
        createJournalEntry("pending", 0, PENDING, false)
            .withFlag(JournalEntry.CANCEL_REQUESTED_FLAG));

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      process.awaitFinal(client.submit("paid", PAID));
      process.awaitFinal(client.submit("pending", PENDING));
    }

    assertThat(cluster.chain.listPayments())
        .as("payments after a cancel request")
        .containsExactly(PAID);
  }

  @Test
  void refusesACancelInEveryProcessUntilTheImportedTransferHasAKey() {
    cluster.writeJournal(directory, createJournalEntry("pending", 0, PENDING, false));
    for (int round = 0; round < 2; round++) {
      try (var process = new SimulatedProcess(cluster)) {
        var client =
            process.openClient(
                builder -> builder.setJournalDirectory(directory).setResumePending(false));
        assertThat(client.listSubmissionsHeldAtOpen()).hasSize(1);
        var submission = client.cancel(client.findSubmission("pending"));
        assertThatThrownBy(() -> process.awaitFinal(submission))
            .hasCauseInstanceOf(AmbiguousTransferException.class)
            .hasMessageContaining("sequence number 0");
        assertThatThrownBy(() -> client.submit("pending", PENDING))
            .isInstanceOf(AmbiguousTransferException.class);
        process.runFor(1_000);
      }
    }

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      process.awaitFinal(client.submit("paid", PAID));
      assertThat(process.awaitFinal(client.submit("pending", PENDING)).getOutcome())
          .isEqualTo(SubmissionResult.Kind.CANCELLED);
    }
    assertThat(cluster.chain.listPayments()).containsExactly(PAID);
  }

  @ParameterizedTest
  @EnumSource(names = {"APPLIED", "CANCELLED"})
  void finishesARefusedCancelThatIsRepeatedWithOtherValues(SubmissionResult.Kind expectedOutcome) {
    cluster.writeJournal(
        directory,
        createJournalEntry("pending", 0, PENDING, false)
            .withFlag(JournalEntry.CANCEL_REQUESTED_FLAG));
    var repeated =
        expectedOutcome == SubmissionResult.Kind.APPLIED
            ? PAID
            : createTransfer(2, GatewayClient.deriveReference(MockChain.GATEWAY_ID, "pending"));

    for (int round = 0; round < 2; round++) {
      try (var process = new SimulatedProcess(cluster)) {
        var client = process.openClient(directory);
        process.runFor(10_000);
        assertThat(client.listOpenSubmissions()).isEmpty();
        assertThat(process.awaitFinal(client.submit("pending", repeated)).getOutcome())
            .isEqualTo(expectedOutcome);
        process.runFor(1_000);
      }
    }
    assertThat(cluster.chain.listPayments()).containsExactly(PAID);
  }

  /** The payment can be this order with other values, and nothing has shown that it is not. */
  @Test
  @ExpectedFailure("cancel after the payment has expired")
  void refusesACancelAfterTheImportedTransferHasExpired() {
    cluster.writeJournal(
        directory,
        createJournalEntry("pending", 0, PENDING, false)
            .withFlag(JournalEntry.CANCEL_REQUESTED_FLAG));
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      for (int amount = 3; amount < 6; amount++) {
        process.awaitFinal(client.submit("key" + amount, MockChain.createTransfer(amount)));
      }
    }

    try (var process = new SimulatedProcess(cluster)) {
      process.runFor(60_000);
      var client =
          process.openClient(
              builder ->
                  builder
                      .setJournalDirectory(directory)
                      .setRetention(new Retention(Duration.ZERO, 1)));
      assertThat(catchThrowable(() -> process.awaitFinal(client.submit("pending", PENDING))))
          .as("cancel after the payment has expired")
          .isNotNull();
    }
  }

  @Test
  @ExpectedFailure("entries that a new order reads")
  void readsNoAnsweredTransferWithOtherValues() throws IOException {
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFinal(process.openClient(directory).submit("paid", PAID));
    }

    try (var journal =
        ClientJournal.open(
            directory,
            cluster.chain.getHistory().getChainId(),
            MockChain.GATEWAY_ID,
            Retention.DEFAULT)) {
      assertThat(journal.findImportedEntries(PENDING))
          .as("entries that a new order reads")
          .isEmpty();
    }
  }

  private static Operation.Transfer createTransfer(long amount, UUID reference) {
    var transfer = MockChain.createTransfer(amount);
    return new Operation.Transfer(
        transfer.debitAccount(), transfer.creditAccount(), amount, reference);
  }
}
