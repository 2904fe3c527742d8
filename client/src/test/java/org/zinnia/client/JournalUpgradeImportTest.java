package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.zinnia.client.MockChain.createJournalEntry;
import static org.zinnia.client.MockChain.createTransfer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.LegacyJournalWriter;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.testing.ExpectedFailure;

/** Other journals' entries below the highest number of a converted journal. */
class JournalUpgradeImportTest {
  private static final Operation CANCEL = new Operation.Cancel();

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {0, 2})
  void stopsAtACancelOfASkippedSequence(long compactionSequence) throws IOException {
    executeOperations(CANCEL, createTransfer(2));
    convertJournal(1, compactionSequence, createJournalEntry("paid", 1, createTransfer(2), true));

    assertStopUntilAcknowledged();
  }

  @Test
  void stopsAtAnUnrequestedCancelOfAnOwnSequence() throws IOException {
    executeOperations(CANCEL, createTransfer(2));
    convertJournal(
        1,
        0,
        createJournalEntry("conflict", 0, createTransfer(3), true),
        createJournalEntry("paid", 1, createTransfer(2), true));

    assertStopUntilAcknowledged();
  }

  @Test
  void stopsAtAnUnrequestedCancelOfAnOwnSequenceAfterTwoConversions() throws IOException {
    executeOperations(CANCEL, createTransfer(2));
    convertJournal(
        2,
        2,
        createJournalEntry("conflict", 0, createTransfer(3), true),
        createJournalEntry("paid", 1, createTransfer(2), true));

    assertStopUntilAcknowledged();
  }

  @Test
  void holdsAnUnfinishedKeyAfterAnAcknowledgedCancel() throws IOException {
    executeOperations(CANCEL);
    convertJournal(1, 0, createJournalEntry("open", 1, createTransfer(1), false));

    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, 1);
      process.awaitFinal(client.submit("new", createTransfer(4)));
      assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(4));

      process.awaitFinal(client.submit("open", createTransfer(1)));
    }
    assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(4), createTransfer(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void continuesAfterAnOwnCancel(int formatVersion) throws IOException {
    executeOperations(CANCEL, CANCEL);
    convertJournal(
        formatVersion,
        2,
        createJournalEntry("cancelled", 0, createTransfer(1), true)
            .withFlag(JournalEntry.CANCEL_REQUESTED_FLAG),
        createJournalEntry(null, 1, createTransfer(2), true)
            .withFlag(JournalEntry.CANCEL_REQUESTED_FLAG));

    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, 0);
      assertThat(submitOrder(process, client, "cancelled", createTransfer(1))).isZero();
      submitOrder(process, client, "new", createTransfer(4));
    }
    assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(4));
  }

  /** Version 0.2.0 cancelled the unused number 0 while it completed this journal. */
  @Test
  void stopsOnceAtAGapCancelOfTheSecondFormat() throws IOException {
    executeOperations(CANCEL, createTransfer(2));
    convertJournal(2, 2, createJournalEntry("paid", 1, createTransfer(2), true));

    assertStopUntilAcknowledged();
  }

  /** The log, the journal and the call equal those of the previous test. */
  @Test
  void sendsNoOrderThatWasCancelledBeforeAConversionToTheSecondFormat() throws IOException {
    assertThat(submitAfterAnUnrecordedCancel())
        .as("payments of the cancelled order")
        .doesNotContain(createTransfer(1));
  }

  /** Another journal cancelled the order as number 0 before this one sent an equal cancel. */
  @Test
  @ExpectedFailure("payments of the cancelled order")
  void sendsNoOrderWhoseSequenceBothJournalsCancelled() throws IOException {
    executeOperations(CANCEL);
    convertJournal(
        1,
        0,
        createJournalEntry("cancelled", 0, createTransfer(2), true)
            .withFlag(JournalEntry.CANCEL_REQUESTED_FLAG));

    assertThat(submitAndListPayments(createTransfer(1)))
        .as("payments of the cancelled order")
        .doesNotContain(createTransfer(1));
  }

  /** The cancel can have been for another journal's order, with the same log and journal. */
  @Test
  @ExpectedFailure("payments after an own cancel of an unassigned sequence number")
  void continuesAfterAnOwnCancelOfAnUnassignedSequence() throws IOException {
    executeOperations(CANCEL);
    convertJournal(
        1,
        0,
        createJournalEntry(null, 0, CANCEL, true).withFlag(JournalEntry.CANCEL_REQUESTED_FLAG));

    try (var process = new SimulatedProcess(cluster)) {
      var _ = catchThrowable(() -> openClient(process, 0).submit("new", createTransfer(1)));
      process.runFor(10_000);
    }
    assertThat(cluster.chain.listPayments())
        .as("payments after an own cancel of an unassigned sequence number")
        .contains(createTransfer(1));
  }

  @ParameterizedTest
  @CsvSource({"2, 1, true", "2, 2, false", "0, 1, false"})
  void ignoresOnlyAPossiblyExpiredCancelOutsideTheRetention(
      long compactionSequence, int retentionCount, boolean isIgnored) throws IOException {
    executeOperations(CANCEL, createTransfer(2));
    convertJournal(1, compactionSequence, createJournalEntry("paid", 1, createTransfer(2), true));
    try (var process = new SimulatedProcess(cluster)) {
      openClient(process, 0);
      process.runFor(10_000);
    }

    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(
              builder ->
                  builder
                      .setJournalDirectory(directory)
                      .setRetention(new Retention(Duration.ZERO, retentionCount)));
      var _ = catchThrowable(() -> client.submit("new", createTransfer(4)));
      process.runFor(10_000);
    }
    assertThat(cluster.chain.listPayments().contains(createTransfer(4))).isEqualTo(isIgnored);
  }

  @Test
  void holdsAnUnfinishedKeyAfterAnAcknowledgedCancelOutsideTheRetention() throws IOException {
    executeOperations(CANCEL, createTransfer(2));
    convertJournal(
        1,
        2,
        createJournalEntry("paid", 1, createTransfer(2), true),
        createJournalEntry("open", 2, createTransfer(1), false));
    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, 0);
      process.runFor(10_000);
      assertThatThrownBy(() -> client.awaitJournalCheck(Duration.ZERO))
          .isInstanceOf(JournalBehindException.class);
    }

    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(
              builder ->
                  builder
                      .setJournalDirectory(directory)
                      .setFirstSequence(2)
                      .setRetention(new Retention(Duration.ofDays(1), 2)));
      process.awaitFinal(client.submit("new", createTransfer(4)));
      process.runFor(10_000);
      assertThat(cluster.chain.listPayments())
          .containsExactly(createTransfer(2), createTransfer(4));

      process.awaitFinal(client.submit("open", createTransfer(1)));
    }
    assertThat(cluster.chain.listPayments()).containsOnlyOnce(createTransfer(1));
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 0", "2, 0, 0", "2, 2, 0", "1, 0, 1"})
  void sendsNoRepeatWithADeadlineOfASkippedTransferWithoutAReference(
      int formatVersion, long compactionSequence, long firstSequence) throws IOException {
    Operation.Transfer paid = createNilTransfer(1);
    var repeated =
        new Operation.Transfer(
            paid.debitAccount(), paid.creditAccount(), paid.amount(), paid.reference(), 1L << 47);
    executeOperations(paid, createTransfer(2));
    convertJournal(
        formatVersion, compactionSequence, createJournalEntry("paid", 1, createTransfer(2), true));

    assertThat(submitAndListPayments(repeated, firstSequence))
        .as("payments after a repeat with a deadline")
        .doesNotContain(repeated);
  }

  /** A new order after an expired own transfer has the same log, journal and call. */
  @Test
  void sendsNoRepeatWithAnotherAmountOfAPossiblyExpiredTransfer() throws IOException {
    executeOperations(createNilTransfer(1), createTransfer(2));
    convertJournal(2, 2, createJournalEntry("paid", 1, createTransfer(2), true));

    assertThat(submitAndListPayments(createNilTransfer(3)))
        .as("payments after a repeat with another amount")
        .doesNotContain(createNilTransfer(3));
  }

  @ParameterizedTest
  @CsvSource({"1, 1, true", "2, 1, true", "1, 2, false", "2, 2, false"})
  void paysOtherValuesOnlyIfAPossiblyExpiredTransferIsOutsideTheRetention(
      int formatVersion, int retentionCount, boolean isPaid) throws IOException {
    executeOperations(createNilTransfer(1), createTransfer(2));
    convertJournal(formatVersion, 2, createJournalEntry("paid", 1, createTransfer(2), true));
    try (var process = new SimulatedProcess(cluster)) {
      openClient(process, 0);
      process.runFor(10_000);
    }
    var chainId = cluster.chain.getHistory().getChainId();
    var retention = new Retention(Duration.ofDays(200 * 365), retentionCount);
    ClientJournal.open(directory, chainId, MockChain.GATEWAY_ID, retention).close();

    assertThat(submitAndListPayments(createNilTransfer(3)).contains(createNilTransfer(3)))
        .isEqualTo(isPaid);
  }

  @Test
  void sendsNoOrderThatWasCancelledInAGapOfAnUncompactedSecondFormat() throws IOException {
    executeOperations(CANCEL, createTransfer(2));
    convertJournal(2, 0, createJournalEntry("paid", 1, createTransfer(2), true));

    assertThat(submitAndListPayments(createTransfer(1)))
        .as("payments of the order that another journal cancelled")
        .doesNotContain(createTransfer(1));
  }

  @Test
  void stopsAtACancelInAGapOfTheSecondFormatUntilItIsAcknowledged() throws IOException {
    executeOperations(CANCEL, createTransfer(2));
    convertJournal(2, 0, createJournalEntry("paid", 1, createTransfer(2), true));

    assertStopUntilAcknowledged();
  }

  @Test
  void importsAnUnfencedPaymentInAGapAfterTheComparison() throws IOException {
    cluster.chain.executeEntry(cluster.chain.signEntry(100, createTransfer(2)));
    convertJournal(2, 0, createJournalEntry("paid", 100, createTransfer(2), true));
    try (var process = new SimulatedProcess(cluster)) {
      submitOrder(process, openClient(process, 0), "new", createTransfer(4));
    }
    executeOperations(createTransfer(1));

    assertThat(submitAndListPayments(createTransfer(1))).containsOnlyOnce(createTransfer(1));
  }

  @Test
  void continuesAfterTheRecordedCancelsOfASecondFormatWithAGap() throws IOException {
    executeOperations(createTransfer(5), CANCEL, CANCEL, CANCEL);
    var importedContent = new EntryContent(MockChain.GATEWAY_ID, 1, CANCEL);
    convertJournal(
        2,
        0,
        new JournalEntry(
            JournalEntry.NO_ID, null, importedContent, 0, null, null, null, 0, Outcome.CANCELLED),
        createJournalEntry(null, 2, CANCEL, true),
        createJournalEntry("cancelled", 3, createTransfer(2), true)
            .withFlag(JournalEntry.CANCEL_REQUESTED_FLAG));

    assertThat(submitAndListPayments(createTransfer(1)))
        .containsExactly(createTransfer(5), createTransfer(1));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2})
  void answersAKeyThatACancelInAGapNames(long compactionSequence) throws IOException {
    executeOperations(ClientJournal.createCancel("order"), createTransfer(2));
    convertJournal(2, compactionSequence, createJournalEntry("paid", 1, createTransfer(2), true));

    try (var process = new SimulatedProcess(cluster)) {
      assertThat(submitOrder(process, openClient(process, 0), "order", createTransfer(1))).isZero();
    }
    assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importsTheEntriesOfEveryClaimInAGap(boolean isComparedFirst, @TempDir Path otherDirectory)
      throws IOException {
    convertJournal(2, 0, createJournalEntry("open", 100, createTransfer(9), false));
    if (isComparedFirst) {
      try (var process = new SimulatedProcess(cluster)) {
        process.openClient(
            builder -> builder.setJournalDirectory(directory).setResumePending(false));
        process.runFor(1_000);
      }
    }
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(otherDirectory);
      submitOrder(process, client, "paid", createTransfer(1));
      process.awaitFinal(client.cancel(client.submit("cancelled", createTransfer(2))));
    }
    try (var process = new SimulatedProcess(cluster)) {
      submitOrder(process, process.openClient(otherDirectory), "later", createTransfer(3));
    }

    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, 0);
      assertThat(submitOrder(process, client, "paid", createTransfer(1))).isZero();
      assertThat(submitOrder(process, client, "cancelled", createTransfer(2))).isOne();
      submitOrder(process, client, "open", createTransfer(9));
    }
    assertThat(cluster.chain.listPayments())
        .containsExactly(createTransfer(1), createTransfer(3), createTransfer(9));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importsAMissingPaymentIntoAnUncompactedSecondFormat(boolean hasCancel) throws IOException {
    executeOperations(createTransfer(1), createTransfer(2));
    JournalEntry paid = createJournalEntry("paid", 1, createTransfer(2), true);
    if (hasCancel) {
      convertJournal(2, 0, createJournalEntry(null, 0, CANCEL, true), paid);
    } else {
      convertJournal(2, 0, paid);
    }

    try (var process = new SimulatedProcess(cluster)) {
      assertThat(submitOrder(process, openClient(process, 0), "order", createTransfer(1))).isZero();
    }
    assertThat(cluster.chain.listPayments()).containsOnlyOnce(createTransfer(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOtherValuesUntilASkippedTransferWithoutAReferenceIsAcknowledged(boolean isOpen)
      throws IOException {
    executeOperations(createNilTransfer(1), createTransfer(2));
    JournalEntry paid = createJournalEntry("paid", 1, createTransfer(2), true);
    if (isOpen) {
      convertJournal(1, 0, paid, createJournalEntry("order", 2, createNilTransfer(3), false));
    } else {
      convertJournal(1, 0, paid);
    }

    for (int round = 0; round < 2; round++) {
      try (var process = new SimulatedProcess(cluster)) {
        var client = openClient(process, 0);
        process.runFor(1_000);
        assertThatThrownBy(() -> submitOrder(process, client, "order", createNilTransfer(3)))
            .hasMessageContainingAll("was not sent", "paid with sequence number 0");
        submitOrder(process, client, "with a reference", createTransfer(4));
      }
    }
    assertThat(cluster.chain.listPayments()).doesNotContain(createNilTransfer(3));
    assertThat(submitAndListPayments(createNilTransfer(3), 1))
        .containsOnlyOnce(createNilTransfer(3));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void refusesOnlyTheValuesOfASkippedTransferWithoutAReference(long firstSequence)
      throws IOException {
    executeOperations(createNilTransfer(1), createTransfer(2));
    convertJournal(1, 0, createJournalEntry("paid", 1, createTransfer(2), true));

    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, firstSequence);
      assertThat(submitOrder(process, client, "other values", createNilTransfer(3))).isEqualTo(2);
      assertThatThrownBy(() -> client.submit("equal values", createNilTransfer(1)))
          .isInstanceOf(AmbiguousTransferException.class)
          .hasMessageContaining("paid with sequence number 0");
    }
    assertThat(cluster.chain.listPayments()).containsOnlyOnce(createNilTransfer(1));
  }

  @Test
  void paysAnOpenKeyWithoutAReferenceAndWithOtherValues() throws IOException {
    executeOperations(createNilTransfer(1));
    convertJournal(1, 0, createJournalEntry("open", 1, createNilTransfer(2), false));

    try (var process = new SimulatedProcess(cluster)) {
      assertThat(submitOrder(process, openClient(process, 1), "open", createNilTransfer(2)))
          .isOne();
    }
    assertThat(cluster.chain.listPayments()).containsOnlyOnce(createNilTransfer(2));
  }

  @Test
  void resumesNoOpenKeyWithoutAReferenceAndWithEqualValues() throws IOException {
    executeOperations(createNilTransfer(1));
    convertJournal(1, 0, createJournalEntry("open", 1, createNilTransfer(1), false));

    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, 0);
      process.runFor(10_000);
      assertThatThrownBy(() -> submitOrder(process, client, "open", createNilTransfer(1)))
          .hasMessageContaining("paid with sequence number 0");
    }
    assertThat(cluster.chain.listPayments()).containsExactly(createNilTransfer(1));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void keepsAHeldAmbiguousKeyOpenUntilItIsRepeated(long compactionSequence) throws IOException {
    executeOperations(createNilTransfer(1));
    convertJournal(
        1, compactionSequence, createJournalEntry("open", 1, createNilTransfer(1), false));

    for (boolean isRepeated : new boolean[] {false, true}) {
      try (var process = new SimulatedProcess(cluster)) {
        var client =
            process.openClient(
                builder -> builder.setJournalDirectory(directory).setResumePending(false));
        process.runFor(10_000);
        assertThat(client.listOpenSubmissions())
            .map(Submission::getIdempotencyKey)
            .contains("open");
        if (isRepeated) {
          assertThatThrownBy(() -> submitOrder(process, client, "open", createNilTransfer(1)))
              .hasCauseInstanceOf(AmbiguousTransferException.class);
        }
      }
    }
    assertThat(cluster.chain.listPayments()).containsExactly(createNilTransfer(1));
  }

  /** The transfer can also be this order, and have expired while the key was held. */
  @Test
  @ExpectedFailure("payments after the application has resumed")
  void resumesAHeldKeyWhoseEqualTransferIsOutsideTheRetention() throws IOException {
    executeOperations(createNilTransfer(1), createTransfer(2), createTransfer(3));
    convertJournal(2, 3, createJournalEntry("open", 3, createNilTransfer(1), false));
    try (var process = new SimulatedProcess(cluster)) {
      process.openClient(builder -> builder.setJournalDirectory(directory).setResumePending(false));
      process.runFor(10_000);
    }

    try (var process = new SimulatedProcess(cluster)) {
      process.openClient(
          builder ->
              builder.setJournalDirectory(directory).setRetention(new Retention(Duration.ZERO, 1)));
      process.runFor(10_000);
    }
    assertThat(cluster.chain.listPayments())
        .as("payments after the application has resumed")
        .hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsARefusedCancelOnlyIfAFirstSequenceCanEndTheRefusal(boolean hasEqualAmount)
      throws IOException {
    Operation.Transfer paid = createNilTransfer(1);
    var pending =
        new Operation.Transfer(
            paid.debitAccount(),
            paid.creditAccount(),
            hasEqualAmount ? 1 : 2,
            paid.reference(),
            4_000_000_000_000L);
    executeOperations(paid, createTransfer(3));
    convertJournal(
        2,
        0,
        createJournalEntry("other", 1, createTransfer(3), true),
        createJournalEntry("open", 2, pending, false).withFlag(JournalEntry.CANCEL_REQUESTED_FLAG));
    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, 0);
      process.runUntil(
          () -> {
            cluster.chain.certifyCheckpoint();
            return client.listOpenSubmissions().isEmpty();
          });
      process.runFor(1_000);
    }

    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, 1);
      assertThat(client.listOpenSubmissions()).hasSize(hasEqualAmount ? 0 : 1);
      if (hasEqualAmount) {
        assertThatThrownBy(() -> client.submit("open", pending))
            .isInstanceOf(AmbiguousTransferException.class);
      } else {
        assertThat(process.awaitFinal(client.submit("open", pending)).getOutcome())
            .isEqualTo(SubmissionResult.Kind.CANCELLED);
      }
    }
    assertThat(cluster.chain.listPayments()).containsExactly(paid, createTransfer(3));
  }

  @Test
  void answersARepeatedKeyWithoutAQuorum() throws IOException {
    executeOperations(createTransfer(1));
    convertJournal(1, 0, createJournalEntry("paid", 0, createTransfer(1), true));
    cluster.shaper = (_, bank, _) -> bank < 2 ? 0 : LinkShaper.CUT;

    try (var process = new SimulatedProcess(cluster)) {
      assertThat(submitOrder(process, openClient(process, 0), "paid", createTransfer(1))).isZero();
    }
    assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(1));
  }

  @Test
  void refusesAConflictingKeyWithoutAReferenceThatMayBePaid() throws IOException {
    executeOperations(createTransfer(2), createNilTransfer(1));
    convertJournal(1, 0, createJournalEntry("conflict", 0, createNilTransfer(1), true));

    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, 0);
      submitOrder(process, client, "new", createTransfer(4));
      assertThatThrownBy(() -> submitOrder(process, client, "conflict", createNilTransfer(1)))
          .hasCauseInstanceOf(AmbiguousTransferException.class)
          .hasMessageContaining("sequence number 1");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesOnlyTheValuesOfAPossiblyExpiredTransferWithoutAReference(int formatVersion)
      throws IOException {
    executeOperations(createNilTransfer(1), createNilTransfer(2));
    convertJournal(formatVersion, 2, createJournalEntry("paid", 1, createNilTransfer(2), true));

    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, 1);
      assertThat(submitOrder(process, client, "recurring", createNilTransfer(2))).isEqualTo(2);
      assertThatThrownBy(() -> client.submit("repeated", createNilTransfer(1)))
          .hasMessageContaining("paid with sequence number 0");
    }
    assertThat(cluster.chain.listPayments()).containsOnlyOnce(createNilTransfer(1));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "1, 100", "2, 100"})
  void refusesTheValuesOfAPossiblyExpiredTransferWithoutAFirstSequence(
      int formatVersion, int retentionCount) throws IOException {
    executeOperations(createNilTransfer(1), createNilTransfer(2));
    convertJournal(formatVersion, 2, createJournalEntry("paid", 1, createNilTransfer(2), true));
    try (var process = new SimulatedProcess(cluster)) {
      submitOrder(process, openClient(process, 0), "new", createTransfer(4));
    }

    var retention = new Retention(Duration.ofDays(200 * 365), retentionCount);
    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(
              builder -> builder.setJournalDirectory(directory).setRetention(retention));
      assertThatThrownBy(() -> submitOrder(process, client, "repeated", createNilTransfer(1)))
          .hasMessageContaining("paid with sequence number 0");
    }
    assertThat(cluster.chain.listPayments()).containsOnlyOnce(createNilTransfer(1));
  }

  @Test
  void refusesOtherValuesWithoutAReferenceUntilTheImportedTransferHasAKey() {
    executeOperations(createNilTransfer(1));

    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, 0);
      assertThat(submitOrder(process, client, "with a reference", createTransfer(3))).isOne();
      assertThatThrownBy(() -> client.submit("repeated", createNilTransfer(2)))
          .isInstanceOf(AmbiguousTransferException.class)
          .hasMessageContaining("sequence number 0");
      assertThat(submitOrder(process, client, "repeated", createNilTransfer(1))).isZero();
      assertThat(submitOrder(process, client, "new", createNilTransfer(2))).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 2", "2, 0", "2, 2"})
  void paysWithoutAReferenceAfterOwnTransfersWithoutAKey(int formatVersion, long compactedSequence)
      throws IOException {
    executeOperations(createNilTransfer(1), createNilTransfer(2));
    convertJournal(
        formatVersion,
        compactedSequence,
        createJournalEntry(null, 0, createNilTransfer(1), true),
        createJournalEntry(null, 1, createNilTransfer(2), true));

    try (var process = new SimulatedProcess(cluster)) {
      assertThat(submitOrder(process, openClient(process, 0), "new", createNilTransfer(3)))
          .isEqualTo(2);
    }
  }

  @Test
  void importsSkippedSequencesAfterTwoConversions() throws IOException {
    executeOperations(createOrder(1), createOrder(2), createOrder(3));
    convertJournal(
        2,
        4,
        createJournalEntry("order-3", 2, createOrder(3), true),
        createJournalEntry("order-2", 3, createOrder(2), false));

    for (int round = 0; round < 2; round++) {
      try (var process = new SimulatedProcess(cluster)) {
        var client = openClient(process, 0);
        for (long amount = 1; amount <= 3; amount++) {
          assertThat(submitOrder(process, client, "order-" + amount, createOrder(amount)))
              .isEqualTo(amount - 1);
        }
      }
    }
    assertThat(cluster.chain.listPayments())
        .containsExactly(createOrder(1), createOrder(2), createOrder(3));
  }

  @Test
  void supersedesEntriesWithSequenceConflictsAfterTwoConversions() throws IOException {
    executeOperations(createOrder(1), createOrder(2));
    convertJournal(
        2,
        2,
        createJournalEntry("order-3", 0, createOrder(3), true),
        createJournalEntry("order-1", 1, createOrder(1), true));

    for (int round = 0; round < 2; round++) {
      try (var process = new SimulatedProcess(cluster)) {
        var client = openClient(process, 0);
        assertThat(submitOrder(process, client, "order-2", createOrder(2))).isOne();
        assertThat(submitOrder(process, client, "order-1", createOrder(1))).isZero();
        assertThatThrownBy(() -> client.cancel(0)).hasMessageContaining("nothing was cancelled");
        var unpaid = client.findSubmissionByReference(createOrder(3).reference());
        process.runUntil(unpaid::isDone);
        assertThat(unpaid.join()).isNull();
      }
    }
    assertThat(cluster.chain.listOperations()).containsExactly(createOrder(1), createOrder(2));
  }

  private List<Operation.Transfer> submitAfterAnUnrecordedCancel() throws IOException {
    executeOperations(CANCEL, createTransfer(2));
    convertJournal(2, 2, createJournalEntry("paid", 1, createTransfer(2), true));
    return submitAndListPayments(createTransfer(1));
  }

  private List<Operation.Transfer> submitAndListPayments(Operation.Transfer transfer) {
    return submitAndListPayments(transfer, 0);
  }

  private List<Operation.Transfer> submitAndListPayments(
      Operation.Transfer transfer, long firstSequence) {
    try (var process = new SimulatedProcess(cluster)) {
      var client = openClient(process, firstSequence);
      var _ = catchThrowable(() -> submitOrder(process, client, "order", transfer));
    }
    return cluster.chain.listPayments();
  }

  private void assertStopUntilAcknowledged() {
    for (int round = 0; round < 2; round++) {
      try (var process = new SimulatedProcess(cluster)) {
        var client = openClient(process, 0);
        process.runFor(10_000);
        assertThatThrownBy(() -> client.awaitJournalCheck(Duration.ZERO))
            .hasMessageContaining("sequence number 0 was cancelled")
            .isInstanceOfSatisfying(
                JournalBehindException.class,
                exception -> assertThat(exception.getNextSequence()).isEqualTo(2));
        assertThatThrownBy(() -> client.submit("cancelled", createTransfer(1)))
            .hasMessageContaining("nothing was submitted");
      }
    }
    for (long firstSequence : new long[] {2, 0}) {
      try (var process = new SimulatedProcess(cluster)) {
        submitOrder(process, openClient(process, firstSequence), "new", createTransfer(4));
      }
    }
    assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(2), createTransfer(4));
  }

  private GatewayClient openClient(SimulatedProcess process, long firstSequence) {
    return process.openClient(
        builder -> builder.setJournalDirectory(directory).setFirstSequence(firstSequence));
  }

  /** Returns the sequence number of the final receipt. */
  private static long submitOrder(
      SimulatedProcess process, GatewayClient client, String key, Operation operation) {
    return process.awaitFinal(client.submit(key, operation)).receipt().content().sequence();
  }

  /** Its reference is derived from its key, so it answers that key even if it may have expired. */
  private static Operation.Transfer createOrder(long amount) {
    return createReferencedTransfer(
        amount, GatewayClient.deriveReference(MockChain.GATEWAY_ID, "order-" + amount));
  }

  private static Operation.Transfer createNilTransfer(long amount) {
    return createReferencedTransfer(amount, new UUID(0, 0));
  }

  private static Operation.Transfer createReferencedTransfer(long amount, UUID reference) {
    var template = createTransfer(amount);
    return new Operation.Transfer(
        template.debitAccount(), template.creditAccount(), amount, reference);
  }

  /** Closes the journal between its conversion and its comparison with the log. */
  private void convertJournal(int formatVersion, long compactionSequence, JournalEntry... entries)
      throws IOException {
    var chainId = cluster.chain.getHistory().getChainId();
    LegacyJournalWriter.writeJournal(
        directory, chainId, formatVersion, compactionSequence, List.of(entries));
    ClientJournal.open(directory, chainId, MockChain.GATEWAY_ID, Retention.DEFAULT).close();
  }

  private void executeOperations(Operation... operations) {
    for (int sequence = 0; sequence < operations.length; sequence++) {
      cluster.chain.executeEntry(cluster.chain.signEntry(sequence, operations[sequence]));
    }
    cluster.chain.certifyCheckpoint();
  }
}
