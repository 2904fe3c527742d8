package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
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
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.LegacyJournalWriter;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.testing.ExpectedFailure;

/** Journals that version 0.1.0 wrote while the gateway had another journal. */
class JournalUpgradeTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  @Test
  void importsSkippedSequences() throws IOException {
    executeTransfers(1, 2, 3);
    convertJournal(1, createEntry(2, 3, 0), createEntry(3, 2, JournalEntry.NOT_FINAL));

    for (int round = 0; round < 2; round++) {
      try (var process = new SimulatedProcess(cluster)) {
        var client = process.openClient(directory);
        assertThat(submitOrder(process, client, 1)).isZero();
        assertThat(submitOrder(process, client, 2)).isOne();
        assertThat(submitOrder(process, client, 3)).isEqualTo(2);
      }
    }
    assertThat(cluster.chain.listOperations())
        .containsOnlyOnce(createTransfer(1), createTransfer(2), createTransfer(3));
  }

  @Test
  void supersedesEntriesWithSequenceConflicts() throws IOException {
    executeTransfers(1, 2);
    convertJournal(1, createEntry(0, 3, 0), createEntry(1, 1, 0));

    for (int round = 0; round < 2; round++) {
      try (var process = new SimulatedProcess(cluster)) {
        var client = process.openClient(directory);
        assertThat(submitOrder(process, client, 2)).isOne();
        assertThat(submitOrder(process, client, 1)).isZero();
        assertThatThrownBy(() -> client.cancel(0)).hasMessageContaining("nothing was cancelled");
        var unpaid = client.findSubmissionByReference(createTransfer(3).reference());
        process.runUntil(unpaid::isDone);
        assertThat(unpaid.join()).isNull();
      }
    }
    assertThat(cluster.chain.listOperations())
        .containsExactly(createTransfer(1), createTransfer(2));
  }

  @Test
  void returnsThePaymentOfAConflictingKeyRepeatedBeforeTheComparison() throws IOException {
    executeTransfers(1, 2);
    convertJournal(1, createEntry(0, 3, 0), createEntry(1, 1, 0));

    try (var process = new SimulatedProcess(cluster)) {
      cluster.replicas.forEach(replica -> replica.isSyncing = true);
      var submission = process.openClient(directory).submit("order-1", createTransfer(1));
      cluster.replicas.forEach(replica -> replica.isSyncing = false);

      assertThatCode(() -> process.awaitFinal(submission)).doesNotThrowAnyException();
      assertThat(process.awaitFinal(submission).receipt().content().sequence()).isZero();
    }
  }

  @Test
  void decidesRetainedKeysThatAreRepeatedBeforeTheComparison() throws IOException {
    executeTransfers(1, 2, 3, 4);
    convertCompactedJournal(2, createEntry(1, 1, 0), createEntry(2, 3, 0), createEntry(3, 5, 0));

    try (var process = new SimulatedProcess(cluster)) {
      cluster.replicas.forEach(replica -> replica.isSyncing = true);
      var client = process.openClient(directory);
      var ambiguous = client.submit("order-1", createTransfer(1));
      var paid = client.submit("order-3", createTransfer(3));
      var unpaid = client.submit("order-5", createTransfer(5));
      assertThat(client.submit("order-1", createTransfer(1))).isSameAs(ambiguous);
      assertThat(client.listOpenSubmissions()).containsExactly(ambiguous, paid, unpaid);
      cluster.replicas.forEach(replica -> replica.isSyncing = false);

      assertThatThrownBy(() -> process.awaitFinal(ambiguous))
          .hasCauseInstanceOf(AmbiguousTransferException.class);
      assertThat(process.awaitFinal(paid).receipt().content().sequence()).isEqualTo(2);
      assertThatThrownBy(() -> process.awaitFinal(unpaid))
          .hasCauseInstanceOf(SequenceConflictException.class);
    }
    assertThat(cluster.chain.listPayments()).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void neitherReleasesNorImportsOwnEntries(int formatVersion) throws IOException {
    executeTransfers(1);
    convertJournal(formatVersion, createEntry(0, 1, 0), createEntry(1, 2, JournalEntry.NOT_FINAL));

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      assertThat(submitOrder(process, client, 2)).isOne();
      process.awaitFinal(client.submit("other key", createTransfer(1)));
    }
    assertThat(cluster.chain.listOperations())
        .containsExactly(createTransfer(1), createTransfer(2), createTransfer(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesANewKeyForAPossiblyExpiredTransfer(int formatVersion) throws IOException {
    executeTransfers(1, 2, 3);
    convertCompactedJournal(
        formatVersion, createEntry(2, 3, 0), createEntry(3, 4, JournalEntry.NOT_FINAL));

    for (int round = 0; round < 2; round++) {
      try (var process = new SimulatedProcess(cluster)) {
        var client = process.openClient(directory);
        assertThat(submitOrder(process, client, 2)).isOne();
        assertThatThrownBy(() -> client.submit("new key", createTransfer(1)))
            .hasMessageContaining("paid with sequence number 0, before the journal's upgrade");
        assertThat(submitOrder(process, client, 4)).isEqualTo(3);
      }
    }
    assertThat(cluster.chain.listOperations())
        .containsOnlyOnce(createTransfer(1), createTransfer(2));
  }

  @Test
  void answersTheKeyOfAPossiblyExpiredDerivedReference() throws IOException {
    var template = createTransfer(1);
    var transfer =
        new Operation.Transfer(
            template.debitAccount(),
            template.creditAccount(),
            1,
            GatewayClient.deriveReference(MockChain.GATEWAY_ID, "invoice"));
    executeOperation(0, transfer);
    executeOperation(1, createTransfer(2));
    cluster.chain.certifyCheckpoint();
    convertCompactedJournal(2, createEntry(1, 2, 0));

    try (var process = new SimulatedProcess(cluster)) {
      var result = process.awaitFinal(process.openClient(directory).submit("invoice", transfer));
      assertThat(result.receipt().content().sequence()).isZero();
    }
    assertThat(cluster.chain.listOperations()).containsOnlyOnce(transfer);
  }

  @Test
  void refusesANewKeyForATransferThatExpiredInTheConversion() throws IOException {
    executeTransfers(1, 2, 3);
    var chainId = cluster.chain.getHistory().getChainId();
    LegacyJournalWriter.writeJournal(
        directory,
        chainId,
        1,
        List.of(createEntry(0, 1, 0), createEntry(1, 2, 0), createEntry(2, 3, 0)));
    ClientJournal.open(directory, chainId, MockChain.GATEWAY_ID, new Retention(Duration.ZERO, 1))
        .close();
    openJournal().close();

    assertNewKeyIsRefused("paid with sequence number 0");
  }

  @Test
  void refusesANewKeyForAPossiblyExpiredRejection() throws IOException {
    cluster.chain.appendBlock(
        cluster.chain.signEntry(0, createTransfer(1)), Outcome.REJECTED_INSUFFICIENT_FUNDS);
    executeOperation(1, createTransfer(2));
    cluster.chain.certifyCheckpoint();
    convertCompactedJournal(2, createEntry(1, 2, 0));

    assertNewKeyIsRefused("rejected with sequence number 0");
  }

  @Test
  @ExpectedFailure("under an unknown key")
  void answersAnotherJournalsKeyWithAPossiblyExpiredPayment() throws IOException {
    executeTransfers(1, 2);
    convertCompactedJournal(2, createEntry(1, 2, 0));

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      submitOrder(process, client, 4);
      assertThatCode(() -> submitOrder(process, client, 1)).doesNotThrowAnyException();
    }
  }

  /** Sequence number 0 can be an expired order with equal values, so only a refusal is safe. */
  @Test
  void refusesAConflictingKeyWhosePaymentCanBeAnotherOrder() throws IOException {
    executeTransfers(1, 2);
    convertCompactedJournal(2, createEntry(1, 1, 0));

    for (int round = 0; round < 2; round++) {
      try (var process = new SimulatedProcess(cluster)) {
        var client = process.openClient(directory);
        assertThat(submitOrder(process, client, 2)).isOne();
        assertThat(catchThrowable(() -> submitOrder(process, client, 1)))
            .as("result of the conflicting key")
            .hasMessageContainingAll("paid with sequence number 0", "under an unknown key");
        assertThatThrownBy(
                () -> process.awaitFinal(client.cancel(client.findSubmission("order-1"))))
            .hasCauseInstanceOf(AmbiguousTransferException.class);
      }
    }
    assertThat(cluster.chain.listOperations())
        .containsExactly(createTransfer(1), createTransfer(2));
  }

  @Test
  void returnsTheOwnRejectionOfAnOpenKeyAfterAnExpiredOne() throws IOException {
    for (long sequence = 0; sequence < 2; sequence++) {
      cluster.chain.appendBlock(
          cluster.chain.signEntry(sequence, createTransfer(1)),
          Outcome.REJECTED_INSUFFICIENT_FUNDS);
    }
    cluster.chain.certifyCheckpoint();
    convertCompactedJournal(2, createEntry(1, 1, JournalEntry.NOT_FINAL));

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      assertThat(submitOrder(process, client, 1)).isOne();
      assertThat(client.isKeyAborted("order-1")).isTrue();
    }
  }

  private void assertNewKeyIsRefused(String expectedText) throws IOException {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      submitOrder(process, client, 4);
      assertThatThrownBy(() -> client.submit("new key", createTransfer(1)))
          .hasMessageContaining(expectedText);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void resumesAnInterruptedComparison(int formatVersion) throws IOException {
    executeTransfers(1, 2, 3);
    var chainId = cluster.chain.getHistory().getChainId();
    LegacyJournalWriter.writeJournal(
        directory, chainId, formatVersion, 0, List.of(createEntry(2, 3, 0)));
    try (var journal = openJournal()) {
      journal.markSequencesVerified(2);
    }
    try (var journal = openJournal()) {
      assertThat(journal.getUnverifiedEndSequence()).isEqualTo(2);
    }

    try (var process = new SimulatedProcess(cluster)) {
      assertThat(submitOrder(process, process.openClient(directory), 2)).isOne();
    }
    try (var journal = openJournal()) {
      assertThat(journal.getUnverifiedEndSequence()).isZero();
    }
  }

  @Test
  void paysATransferWithoutAReferenceOnceWithAnEmptyJournal() throws IOException {
    assertSinglePaymentWithoutReference(/* isAmbiguous= */ false, /* isDuringComparison= */ false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void paysATransferWithoutAReferenceOnceWithAConvertedJournal(boolean isDuringComparison)
      throws IOException {
    convertJournal(1, createEntry(1, 2, 0));

    assertSinglePaymentWithoutReference(/* isAmbiguous= */ true, isDuringComparison);
  }

  @Test
  void paysWithoutAnOldReceiptWithACurrentJournal() {
    cluster.writeJournal(directory, createEntry(0, 1, 0));

    assertPaymentWithoutOldReceipt();
  }

  @Test
  @ExpectedFailure("payments while the receipt of sequence number 0 is unavailable")
  void paysWithoutAnOldReceiptWithAConvertedJournal() throws IOException {
    convertJournal(2, createEntry(0, 1, 0));

    assertPaymentWithoutOldReceipt();
  }

  @Test
  void paysWithoutAnOldReceiptIfTheSecondFormatWasNeverCompacted() throws IOException {
    LegacyJournalWriter.writeJournal(
        directory, cluster.chain.getHistory().getChainId(), 2, 0, List.of(createEntry(0, 1, 0)));

    assertPaymentWithoutOldReceipt();
  }

  private void assertPaymentWithoutOldReceipt() {
    executeTransfers(1);
    for (MockReplica replica : cluster.replicas) {
      replica.refusesLookups = true;
      replica.omittedSequence = 0;
    }

    try (var process = new SimulatedProcess(cluster)) {
      process.openClient(directory).submit("order-2", createTransfer(2));
      process.runFor(30_000);
    }

    assertThat(cluster.chain.listOperations())
        .as("payments while the receipt of sequence number 0 is unavailable")
        .contains(createTransfer(2));
  }

  /** Another journal has paid the transfer under sequence number 0. */
  private void assertSinglePaymentWithoutReference(boolean isAmbiguous, boolean isDuringComparison)
      throws IOException {
    var template = createTransfer(1);
    var transfer =
        new Operation.Transfer(
            template.debitAccount(), template.creditAccount(), 1, new UUID(0, 0));
    executeOperation(0, transfer);
    executeOperation(1, createTransfer(2));
    cluster.chain.certifyCheckpoint();

    try (var process = new SimulatedProcess(cluster)) {
      cluster.replicas.forEach(replica -> replica.isSyncing = isDuringComparison);
      var client = process.openClient(directory);
      if (isDuringComparison) {
        var submission = client.submit("order-1", transfer);
        cluster.replicas.forEach(replica -> replica.isSyncing = false);
        assertThatThrownBy(() -> process.awaitFinal(submission))
            .hasCauseInstanceOf(AmbiguousTransferException.class);
      } else if (isAmbiguous) {
        submitOrder(process, client, 4);
        assertThatThrownBy(() -> client.submit("order-1", transfer))
            .isInstanceOf(AmbiguousTransferException.class);
      } else {
        process.awaitFinal(client.submit("order-1", transfer));
      }
    }

    assertThat(cluster.chain.listOperations())
        .as("payments of the transfer without a reference")
        .containsOnlyOnce(transfer);
  }

  /** Returns the sequence number of the final receipt. */
  private static long submitOrder(SimulatedProcess process, GatewayClient client, long amount) {
    return process
        .awaitFinal(client.submit("order-" + amount, createTransfer(amount)))
        .receipt()
        .content()
        .sequence();
  }

  private static JournalEntry createEntry(long sequence, long amount, long finalMillis) {
    var content = new EntryContent(MockChain.GATEWAY_ID, sequence, createTransfer(amount));
    return new JournalEntry("order-" + amount, content, false, null, null, null, finalMillis);
  }

  /** Closes the journal between its conversion and its comparison with the log. */
  private void convertJournal(int formatVersion, JournalEntry... entries) throws IOException {
    var chainId = cluster.chain.getHistory().getChainId();
    LegacyJournalWriter.writeJournal(directory, chainId, formatVersion, List.of(entries));
    openJournal().close();
  }

  /** The journal's last compaction can have dropped sequence number 0. */
  private void convertCompactedJournal(int formatVersion, JournalEntry... entries)
      throws IOException {
    var chainId = cluster.chain.getHistory().getChainId();
    LegacyJournalWriter.writeJournal(directory, chainId, formatVersion, 1, List.of(entries));
    openJournal().close();
  }

  private ClientJournal openJournal() {
    var chainId = cluster.chain.getHistory().getChainId();
    return ClientJournal.open(directory, chainId, MockChain.GATEWAY_ID, Retention.DEFAULT);
  }

  private void executeTransfers(long... amounts) {
    for (int sequence = 0; sequence < amounts.length; sequence++) {
      executeOperation(sequence, createTransfer(amounts[sequence]));
    }
    cluster.chain.certifyCheckpoint();
  }

  private void executeOperation(long sequence, Operation operation) {
    var content = new EntryContent(MockChain.GATEWAY_ID, sequence, operation);
    cluster.chain.executeEntry(
        Entry.sign(
            cluster.chain.getHistory().getChainId(), 0, content, MockChain.createKey("gateway")));
  }
}
