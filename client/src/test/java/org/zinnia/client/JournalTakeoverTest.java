package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.testing.ExpectedFailure;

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
  @ExpectedFailure("outcome on the fenced host")
  void reportsACancelledKeyIfAReplicaReturnsTheLaterAttemptsReceipt() {
    assertThat(resolveKeyOnFencedHost(true))
        .as("outcome on the fenced host")
        .isEqualTo(Kind.CANCELLED);
  }

  /** The cancel has number 0, and the replicas omit its abort, which has number 1. */
  @Test
  @ExpectedFailure("sequence number 0 was cancelled, and the log does not say for which order")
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
