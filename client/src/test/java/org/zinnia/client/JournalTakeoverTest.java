package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;

/** A standby takes over while the active host has unfinished entries. */
class JournalTakeoverTest {
  private static final Operation.Transfer ORDER = createTransfer(1);

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path active;
  @TempDir Path standby;

  @Test
  void reportsACancelledKeyAlthoughALaterAttemptHasItsNumber() {
    assertThat(resolveKeyOnFencedHost(false)).isEqualTo(Kind.CANCELLED);
  }

  @Test
  void reportsACancelledKeyIfAReplicaReturnsTheLaterAttemptsReceipt() {
    assertThat(resolveKeyOnFencedHost(true))
        .as("outcome on the fenced host")
        .isEqualTo(Kind.CANCELLED);
  }

  /** The cancel has number 0, and the replicas omit its abort, which has number 1. */
  @Test
  void paysOnAStandbyThatTakesOverBetweenACancelAndItsAbort() {
    cluster.replicas.forEach(replica -> replica.omittedSequence = 1);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      var submission = client.cancel(client.submit("cancelled", createTransfer(2)));
      assertThat(process.awaitSaved(submission).getOutcome()).isEqualTo(Kind.CANCELLED);
    }
    cluster.chain.certifyCheckpoint();
    cluster.replicas.forEach(replica -> replica.omittedSequence = -1);

    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFinal(process.openClient(standby).submit("order", ORDER));
    }
    assertThat(cluster.chain.listPayments()).containsExactly(ORDER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersAKeyFromItsCancelWithoutAnAbort(boolean hasOpenEntry) {
    if (hasOpenEntry) {
      cluster.writeJournal(standby, MockChain.createJournalEntry("attempt-1", 0, ORDER, false));
    }
    cancelWithoutAbort("attempt-1");

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      assertThat(process.awaitFinal(client.submit("attempt-1", ORDER)).getOutcome())
          .isEqualTo(Kind.CANCELLED);
      assertThat(process.awaitFinal(client.submit("attempt-2", ORDER)).getOutcome())
          .isEqualTo(Kind.APPLIED);
    }
    try (var process = new SimulatedProcess(cluster)) {
      assertThat(
              process
                  .awaitFinal(process.openClient(active).submit("attempt-1", ORDER))
                  .getOutcome())
          .isEqualTo(Kind.CANCELLED);
    }
    assertThat(cluster.chain.listPayments()).containsExactly(ORDER);
  }

  @Test
  void paysOnAStandbyAfterTheCancelOfASubmissionWithoutAKey() {
    cancelWithoutAbort(null);

    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFinal(process.openClient(standby).submit("order", ORDER));
    }
    assertThat(cluster.chain.listPayments()).containsExactly(ORDER);
  }

  /** Both journals have a cancel request under number 0, for different keys. */
  @Test
  void takesNoOtherKeysCancelForItsOwn() {
    var paid = createTransfer(2);
    var content = new EntryContent(MockChain.GATEWAY_ID, 0, paid);
    cluster.writeJournal(
        standby, new JournalEntry("paid", content, true, null, null, null, JournalEntry.NOT_FINAL));
    cancelWithoutAbort("attempt-1");
    cluster.chain.executeEntry(cluster.chain.signEntry(1, paid));

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(standby);
      assertThat(process.awaitFinal(client.submit("paid", paid)).getOutcome())
          .isEqualTo(Kind.APPLIED);
      assertThat(process.awaitFinal(client.submit("attempt-1", ORDER)).getOutcome())
          .isEqualTo(Kind.CANCELLED);
    }
    assertThat(cluster.chain.listPayments()).containsExactly(paid);
  }

  @Test
  void reportsNoSavedResultWhileALowerUsedNumberLacksItsReceipt() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      process.awaitFinal(client.submit("other-0", createTransfer(2)));
      cluster.chain.executeEntry(
          cluster.chain.signEntry(1, ClientJournal.createCancel("attempt-1")));
      cluster.replicas.get(client.getStatus().bank()).omittedSequence = 1;

      client.submit("other-1", createTransfer(3));
      var submission = client.submit("attempt-1", ORDER);
      process.runFor(2_500);

      assertThat(cluster.chain.listPayments()).contains(ORDER);
      assertThat(submission.getSaved()).isNotDone();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAPaymentAboveAnUnusedNumber(boolean isHeld) {
    cluster.writeJournal(
        active, MockChain.createJournalEntry("other", 0, createTransfer(2), false));
    cluster.replicas.forEach(replica -> replica.omittedSequence = 0);
    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(
              builder -> builder.setJournalDirectory(active).setResumePending(!isHeld));

      assertThat(process.awaitFinal(client.submit("order", ORDER)).getOutcome())
          .isEqualTo(Kind.APPLIED);
    }
    assertThat(cluster.chain.listPayments()).containsExactly(ORDER);
  }

  /** Number 1 has a saved receipt of another branch, and the final one has the key's cancel. */
  @Test
  void reportsNoFinalResultWhileALowerNumbersReceiptIsNotFinal() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      process.awaitFinal(client.submit("other-0", createTransfer(2)));
      MockChain otherBranch = cluster.chain.copyBranch();
      cluster.replicas.forEach(replica -> replica.chain = otherBranch);
      process.awaitSaved(client.submit("other-1", createTransfer(3)));
      cluster.replicas.forEach(replica -> replica.answersResolutions = false);
      cluster.replicas.forEach(replica -> replica.chain = cluster.chain);
      cluster.chain.executeEntry(
          cluster.chain.signEntry(1, ClientJournal.createCancel("attempt-1")));
      cluster.chain.executeEntry(cluster.chain.signEntry(2, ORDER));
      cluster.chain.certifyCheckpoint();

      var submission = client.submit("attempt-1", ORDER);
      process.runFor(2_500);

      assertThat(submission.result.receipt().blockProof().isFinal()).isTrue();
      assertThat(submission.getFinal()).isNotDone();
    }
  }

  private void cancelWithoutAbort(String key) {
    cluster.replicas.forEach(replica -> replica.omittedSequence = 1);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      process.awaitSaved(
          client.cancel(key == null ? client.submit(ORDER) : client.submit(key, ORDER)));
    }
    cluster.chain.certifyCheckpoint();
    cluster.replicas.forEach(replica -> replica.omittedSequence = -1);
  }

  /**
   * The standby's cancel and abort use numbers 1 and 2, so both attempts have number 3. The fenced
   * host submits within 2 s of its last receipt, and therefore without a survey.
   *
   * @param isReplicaFaulty whether the fenced host's replica returns the receipt of number 3 and
   *     ignores numbers 1 and 2, instead of refusing all three
   */
  private Kind resolveKeyOnFencedHost(boolean isReplicaFaulty) {
    try (var fencedProcess = new SimulatedProcess(cluster)) {
      var fencedClient = fencedProcess.openClient(active);
      fencedProcess.awaitFinal(fencedClient.submit("other-0", createTransfer(2)));
      try (var process = new SimulatedProcess(cluster)) {
        var client = process.openClient(standby);
        var cancellation = client.cancel(client.submit("attempt-1", ORDER));
        assertThat(process.awaitFinal(cancellation).getOutcome()).isEqualTo(Kind.CANCELLED);
        var receipt = process.awaitFinal(client.submit("attempt-2", ORDER)).receipt();
        assertThat(receipt.content().sequence()).isEqualTo(3);
      }
      if (isReplicaFaulty) {
        var replica = cluster.replicas.get(fencedClient.getStatus().bank());
        replica.answersFencedEntries = true;
        replica.onEntry =
            entry -> replica.omittedSequence = Math.min(entry.content().sequence(), 2);
      }

      fencedClient.submit("other-1", createTransfer(3));
      fencedClient.submit("other-2", createTransfer(4));
      Kind outcome = fencedProcess.awaitFinal(fencedClient.submit("attempt-1", ORDER)).getOutcome();
      assertThat(cluster.chain.listPayments()).containsOnlyOnce(ORDER);
      return outcome;
    }
  }
}
