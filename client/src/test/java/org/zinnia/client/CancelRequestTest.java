package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createTransfer;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** After a cancel request the client never sends the transfer, whatever receipt it had. */
class CancelRequestTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  @Test
  void cancelsAHeldTransferWhoseStoredReceiptIsDisplaced() {
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitSaved(process.openClient(directory).submit("order", createTransfer(1)));
    }
    cluster.chain.recoverFromFork(0);
    cluster.replicas.forEach(replica -> replica.answersResolutions = false);

    try (var process = new SimulatedProcess(cluster)) {
      var submission =
          process
              .openClient(builder -> builder.setJournalDirectory(directory).setResumePending(false))
              .cancel(0);
      cluster.replicas.forEach(replica -> replica.answersResolutions = true);

      assertThat(process.awaitFinal(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.CANCELLED);
    }
    assertThat(cluster.chain.listOperations()).doesNotContain(createTransfer(1));
  }

  @Test
  void keepsTheCancelRequestOfASavedTransferAcrossARestart() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      process.awaitSaved(client.submit("order", createTransfer(1)));
      client.cancel(0);
      process.runFor(100);
    }
    cluster.chain.recoverFromFork(0);

    try (var process = new SimulatedProcess(cluster)) {
      var submission = process.openClient(directory).findSubmission("order");

      assertThat(process.awaitFinal(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.CANCELLED);
    }
    assertThat(cluster.chain.listOperations()).doesNotContain(createTransfer(1));
  }

  @Test
  void refusesTheNextSequenceNumberOfAJournal() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      process.awaitFinal(client.submit("order", createTransfer(1)));

      assertThatThrownBy(() -> client.cancel(1)).hasMessageContaining("never assigned");
      process.runFor(5_000);
    }
    assertThat(cluster.chain.listOperations()).containsExactly(createTransfer(1));
  }

  @Test
  void cancelsAnOrderWhoseNumberHasAForeignReceipt() {
    try (var process = new SimulatedProcess(cluster)) {
      var standby = process.openClient(directory);
      process.awaitSaved(process.openClient(builder -> builder).submit(createTransfer(2)));
      var submission = standby.submit("order", createTransfer(1));
      process.runFor(5_000);

      assertThat(process.awaitFinal(standby.cancel(submission)).getOutcome())
          .isEqualTo(SubmissionResult.Kind.CANCELLED);
    }
    assertThat(cluster.chain.listOperations()).doesNotContain(createTransfer(1));
  }
}
