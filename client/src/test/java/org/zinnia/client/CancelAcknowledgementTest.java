package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.zinnia.client.MockChain.createJournalEntry;
import static org.zinnia.client.MockChain.createTransfer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.journal.LegacyJournalWriter;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.testing.ExpectedFailure;

/** Tests which cancels without a key hash stop a client with a journal. */
class CancelAcknowledgementTest {
  private static final Operation.Transfer ORDER = createTransfer(1);
  private static final Operation.Transfer OTHER_ORDER = createTransfer(2);
  private static final long FIRST_SEQUENCE = 5;

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  @Test
  void stopsAtAForeignCancelThatAnIdleClientRepeats() {
    assertForeignCancelPreventsPayment(IdleCheck.IDLE_MILLIS + 1);
  }

  @Test
  @ExpectedFailure("payments of the cancelled order")
  void stopsAtAForeignCancelThatAnActiveClientRepeats() {
    assertForeignCancelPreventsPayment(0);
  }

  @Test
  @ExpectedFailure("sequence number 2 was cancelled")
  void continuesAfterAnOwnCancelBeforeTheFirstOrder() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, FIRST_SEQUENCE, Retention.DEFAULT);
      process.awaitFinal(client.cancel(2));
      process.runFor(IdleCheck.IDLE_MILLIS + 1);

      process.awaitFinal(client.submit("order", ORDER));
    }

    assertThat(cluster.chain.listPayments()).containsExactly(ORDER);
  }

  @Test
  @ExpectedFailure("sequence number 0 was cancelled")
  void acceptsTheAdvisedFirstSequenceAfterASecondFailedCheck() {
    executeUnfencedEntry(0, new Operation.Cancel());
    long advisedSequence = runFailingCheck().getNextSequence();
    executeUnfencedEntry(advisedSequence, OTHER_ORDER);
    assertThat(runFailingCheck().getNextSequence()).isGreaterThan(advisedSequence);

    assertOrderIsPaid(advisedSequence, Retention.DEFAULT);
  }

  @Test
  void ignoresAnExpiredCancelWithoutAFirstSequence() throws IOException {
    importExpiredCancel();

    assertOrderIsPaid(0, new Retention(Duration.ZERO, 1));
  }

  @Test
  @ExpectedFailure("sequence number 0 was cancelled")
  void ignoresAnExpiredCancelBelowAConstantFirstSequence() throws IOException {
    importExpiredCancel();

    assertOrderIsPaid(1, new Retention(Duration.ZERO, 1));
  }

  /** Upgrades a compacted journal with the default retention, as the command does. */
  private void importExpiredCancel() throws IOException {
    executeUnfencedEntry(0, new Operation.Cancel());
    executeUnfencedEntry(1, OTHER_ORDER);
    LegacyJournalWriter.writeJournal(
        directory,
        cluster.chain.getHistory().getChainId(),
        1,
        2,
        List.of(createJournalEntry("other", 1, OTHER_ORDER, true)));
    assertThat(runFailingCheck().getNextSequence()).isEqualTo(2);
  }

  private void assertForeignCancelPreventsPayment(long cancelDelayMillis) {
    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, FIRST_SEQUENCE, Retention.DEFAULT);
      process.awaitFinal(client.submit("other", OTHER_ORDER));
      executeUnfencedEntry(1, new Operation.Cancel());
      process.runFor(cancelDelayMillis);
      process.awaitFinal(client.cancel(1));
      process.runFor(IdleCheck.IDLE_MILLIS + 1);

      var failure = catchThrowable(() -> process.awaitFinal(client.submit("order", ORDER)));

      assertThat(cluster.chain.listPayments())
          .as("payments of the cancelled order")
          .doesNotContain(ORDER);
      assertThat(failure).hasStackTraceContaining("sequence number 1 was cancelled");
    }
  }

  private void assertOrderIsPaid(long firstSequence, Retention retention) {
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFinal(openClient(process, firstSequence, retention).submit("order", ORDER));
    }
    assertThat(cluster.chain.listPayments()).containsExactly(OTHER_ORDER, ORDER);
  }

  private JournalBehindException runFailingCheck() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, 0, Retention.DEFAULT);
      process.runFor(10_000);
      return catchThrowableOfType(
          JournalBehindException.class, () -> client.awaitJournalCheck(Duration.ZERO));
    }
  }

  private GatewayClient openClient(
      SimulatedProcess process, long firstSequence, Retention retention) {
    return process.openClient(
        builder ->
            builder
                .setJournalDirectory(directory)
                .setFirstSequence(firstSequence)
                .setRetention(retention));
  }

  private void executeUnfencedEntry(long sequence, Operation operation) {
    cluster.chain.executeEntry(cluster.chain.signEntry(sequence, operation));
    cluster.chain.certifyCheckpoint();
  }
}
