package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.zinnia.client.MockChain.createTransfer;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.testing.ExpectedFailure;

/** A sender without a claim uses sequence number 0, which is in a journal's sequence gap. */
class UnfencedSenderTest {
  private static final Operation.Transfer ORDER = createTransfer(1);
  private static final long FIRST_SEQUENCE = 100;

  /** Exceeds the documented delay of 30 s after an unfenced sender has stopped. */
  private static final long REPEAT_DELAY_MILLIS = 35_000;

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  @BeforeEach
  void payAboveSequenceGap() {
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFinal(openClient(process, FIRST_SEQUENCE).submit("other", createTransfer(2)));
    }
  }

  @Test
  void stopsAtALaterCancelWithoutAFirstSequence() {
    assertThatThrownBy(() -> repeatCancelledOrder(0))
        .hasMessageContaining("sequence number 0 was cancelled");

    assertOrderIsUnpaid();
  }

  @Test
  void stopsAtALaterCancelWithAnUnchangedFirstSequence() {
    var _ = catchThrowable(() -> repeatCancelledOrder(FIRST_SEQUENCE));

    assertOrderIsUnpaid();
  }

  @Test
  void paysOnceAfterAnIdleInterval() {
    repeatPaidOrderAfterLoad(IdleCheck.IDLE_MILLIS + 1);

    assertOrderIsPaidOnce();
  }

  @Test
  @ExpectedFailure("payments of the repeated order")
  void paysOnceWithoutAnIdleInterval() {
    repeatPaidOrderAfterLoad(0);

    assertOrderIsPaidOnce();
  }

  private void repeatCancelledOrder(long firstSequence) {
    executeUnfencedEntry(new Operation.Cancel());
    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, firstSequence);
      process.runFor(REPEAT_DELAY_MILLIS);
      process.awaitFinal(client.submit("order", ORDER));
    }
  }

  /** The repeat follows the last receipt of the load after {@code idleMillis}. */
  private void repeatPaidOrderAfterLoad(long idleMillis) {
    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, 0);
      process.awaitSaved(client.submit("first", createTransfer(3)));
      executeUnfencedEntry(ORDER);
      long endMillis = process.getNowMillis() + REPEAT_DELAY_MILLIS;
      for (long amount = 4; process.getNowMillis() < endMillis; amount++) {
        process.runFor(IdleCheck.IDLE_MILLIS / 2);
        process.awaitSaved(client.submit("load-" + amount, createTransfer(amount)));
      }
      process.runFor(idleMillis);
      process.awaitFinal(client.submit("order", ORDER));
    }
  }

  private GatewayClient openClient(SimulatedProcess process, long firstSequence) {
    return process.openClient(
        builder -> builder.setJournalDirectory(directory).setFirstSequence(firstSequence));
  }

  private void executeUnfencedEntry(Operation operation) {
    cluster.chain.executeEntry(cluster.chain.signEntry(0, operation));
    cluster.chain.certifyCheckpoint();
  }

  private void assertOrderIsUnpaid() {
    assertThat(cluster.chain.listPayments())
        .as("payments of the cancelled order")
        .doesNotContain(ORDER);
  }

  private void assertOrderIsPaidOnce() {
    assertThat(cluster.chain.listPayments())
        .as("payments of the repeated order")
        .containsOnlyOnce(ORDER);
  }
}
