package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.zinnia.client.MockChain.createJournalEntry;
import static org.zinnia.client.MockChain.createTransfer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.LegacyJournalWriter;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.testing.ExpectedFailure;

/** A journal has skipped the sequence numbers below {@link #FIRST_SEQUENCE}. */
class SequenceGapTest {
  private static final Operation.Transfer ORDER = createTransfer(1);
  private static final Operation.Transfer OTHER_ORDER = createTransfer(2);
  private static final long FIRST_SEQUENCE = 100;

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {0, FIRST_SEQUENCE + 3})
  void answersAHeldKeyWithAnUnfencedPayment(long unfencedSequence) {
    payOrder("other", OTHER_ORDER, FIRST_SEQUENCE);
    var chainId = cluster.chain.getHistory().getChainId();
    try (var journal =
        ClientJournal.open(directory, chainId, MockChain.GATEWAY_ID, Retention.DEFAULT)) {
      journal.appendEntry(createJournalEntry("order", FIRST_SEQUENCE + 1, ORDER, false), () -> {});
    }
    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(
              builder -> builder.setJournalDirectory(directory).setResumePending(false));
      process.awaitFinal(client.submit("later", createTransfer(3)));
      executeUnfencedEntry(unfencedSequence, ORDER);
      process.runFor(35_000);

      process.awaitFinal(client.submit("order", ORDER));
    }

    assertThat(cluster.chain.listPayments()).containsOnlyOnce(ORDER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAfterAnOwnCancelInTheGap(boolean submitsBeforeRestart) {
    payOrder("other", OTHER_ORDER, FIRST_SEQUENCE);
    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, 0);
      process.awaitFinal(client.cancel(2));
      process.runFor(IdleCheck.IDLE_MILLIS + 1);
      if (submitsBeforeRestart) {
        process.awaitFinal(client.submit("order", ORDER));
      }
    }

    payOrder("order", ORDER, 0);

    assertThat(cluster.chain.listPayments()).containsExactly(OTHER_ORDER, ORDER);
  }

  @Test
  void importsAPaymentInAnUpgradedGapBelowTheRetention() throws IOException {
    executeUnfencedEntry(FIRST_SEQUENCE, OTHER_ORDER);
    LegacyJournalWriter.writeJournal(
        directory,
        cluster.chain.getHistory().getChainId(),
        2,
        0,
        List.of(createJournalEntry("other", FIRST_SEQUENCE, OTHER_ORDER, true)));
    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(
              builder ->
                  builder
                      .setJournalDirectory(directory)
                      .setRetention(new Retention(Duration.ofDays(1), 10)));
      process.awaitFinal(client.submit("upgraded", createTransfer(3)));
    }
    executeUnfencedEntry(0, ORDER);

    payOrder("order", ORDER, 0);

    assertThat(cluster.chain.listPayments()).containsOnlyOnce(ORDER);
  }

  @Test
  void stopsAtEachCancelInTheGapUntilItIsAcknowledged() {
    long firstSequence = FIRST_SEQUENCE;
    for (long cancelledSequence = 0; cancelledSequence < 2; cancelledSequence++) {
      try (var process = new SimulatedProcess(cluster)) {
        var client = openClient(process, firstSequence);
        process.awaitFinal(
            client.submit("other-" + cancelledSequence, createTransfer(10 + cancelledSequence)));
        executeUnfencedEntry(cancelledSequence, new Operation.Cancel());
        process.runFor(35_000);
        var repeat =
            client.submit("order-" + cancelledSequence, createTransfer(20 + cancelledSequence));
        assertThat(catchThrowableOfType(RuntimeException.class, () -> process.awaitFinal(repeat)))
            .hasMessageContaining("sequence number %d was cancelled", cancelledSequence);
      }
      try (var process = new SimulatedProcess(cluster)) {
        var client = openClient(process, firstSequence);
        process.runFor(10_000);
        firstSequence =
            catchThrowableOfType(
                    JournalBehindException.class, () -> client.awaitJournalCheck(Duration.ZERO))
                .getNextSequence();
      }
    }

    payOrder("other", OTHER_ORDER, firstSequence);

    assertThat(cluster.chain.listPayments())
        .containsExactly(createTransfer(10), createTransfer(11), OTHER_ORDER);
  }

  @Test
  @ExpectedFailure("payments without a quorum")
  void paysThroughTwoReplicasAfterAnIdleInterval() {
    var isPartitioned = new AtomicBoolean();
    cluster.shaper = (_, bank, _) -> isPartitioned.get() && bank >= 2 ? LinkShaper.CUT : 0;
    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, FIRST_SEQUENCE);
      process.awaitFinal(client.submit("other", OTHER_ORDER));
      isPartitioned.set(true);
      process.runFor(IdleCheck.IDLE_MILLIS + 1);

      var _ = client.submit("order", ORDER);
      process.runFor(40_000);
    }

    assertThat(cluster.chain.listPayments()).as("payments without a quorum").contains(ORDER);
  }

  @Test
  void importsAPaymentFromBeforeTheUpgradeWithinTheRetention() throws IOException {
    executeUnfencedEntry(FIRST_SEQUENCE - 1, ORDER);
    upgradeJournal(/* hasQuorum= */ true);

    assertRepeatIsNotPaid();
  }

  @Test
  @ExpectedFailure("payments of the repeated order")
  void importsAPaymentFromBeforeTheUpgradeBelowTheRetention() throws IOException {
    executeUnfencedEntry(0, ORDER);
    upgradeJournal(/* hasQuorum= */ true);

    assertRepeatIsNotPaid();
  }

  @Test
  void importsAPaymentInTheGapAfterAnUpgradeWithAQuorum() throws IOException {
    upgradeJournal(/* hasQuorum= */ true);
    executeUnfencedEntry(0, ORDER);

    assertRepeatIsNotPaid();
  }

  @Test
  @ExpectedFailure("payments of the repeated order")
  void importsAPaymentInTheGapAfterAnUpgradeWithoutAQuorum() throws IOException {
    upgradeJournal(/* hasQuorum= */ false);
    executeUnfencedEntry(0, ORDER);

    assertRepeatIsNotPaid();
  }

  @Test
  void stopsAtALaterCancelBelowAUsedFirstSequence() {
    payOrder("other", OTHER_ORDER, FIRST_SEQUENCE);

    assertLaterCancelPreventsPayment();
  }

  @Test
  @ExpectedFailure("payments of the cancelled order")
  void stopsAtALaterCancelBelowAnUnusedFirstSequence() throws InterruptedException {
    try (var process = new SimulatedProcess(cluster)) {
      assertThat(openClient(process, FIRST_SEQUENCE).awaitJournalCheck(Duration.ZERO)).isTrue();
    }

    assertLaterCancelPreventsPayment();
  }

  /** Retains 10 orders. Unless {@code hasQuorum}, a claim replaces the comparison's survey. */
  private void upgradeJournal(boolean hasQuorum) throws IOException {
    executeUnfencedEntry(FIRST_SEQUENCE, OTHER_ORDER);
    LegacyJournalWriter.writeJournal(
        directory,
        cluster.chain.getHistory().getChainId(),
        2,
        0,
        List.of(createJournalEntry("other", FIRST_SEQUENCE, OTHER_ORDER, true)));
    cluster.shaper = (_, bank, _) -> !hasQuorum && bank >= 2 ? LinkShaper.CUT : 0;
    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(
              builder ->
                  builder
                      .setJournalDirectory(directory)
                      .setRetention(new Retention(Duration.ofDays(1), 10)));
      process.awaitFinal(client.submit("upgraded", createTransfer(3)));
    }
    cluster.shaper = LinkShaper.NONE;
  }

  private void assertRepeatIsNotPaid() {
    assertThat(cluster.chain.listPayments()).containsOnlyOnce(ORDER);

    payOrder("order", ORDER, 0);

    assertThat(cluster.chain.listPayments())
        .as("payments of the repeated order")
        .containsOnlyOnce(ORDER);
  }

  private void assertLaterCancelPreventsPayment() {
    executeUnfencedEntry(0, new Operation.Cancel());
    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, FIRST_SEQUENCE);
      process.runFor(35_000);

      var failure =
          catchThrowableOfType(
              RuntimeException.class, () -> process.awaitFinal(client.submit("order", ORDER)));

      assertThat(cluster.chain.listPayments())
          .as("payments of the cancelled order")
          .doesNotContain(ORDER);
      assertThat(failure).hasStackTraceContaining("sequence number 0 was cancelled");
    }
  }

  private void payOrder(String key, Operation.Transfer order, long firstSequence) {
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFinal(openClient(process, firstSequence).submit(key, order));
    }
  }

  private GatewayClient openClient(SimulatedProcess process, long firstSequence) {
    return process.openClient(
        builder -> builder.setJournalDirectory(directory).setFirstSequence(firstSequence));
  }

  private void executeUnfencedEntry(long sequence, Operation operation) {
    cluster.chain.executeEntry(cluster.chain.signEntry(sequence, operation));
    cluster.chain.certifyCheckpoint();
  }
}
