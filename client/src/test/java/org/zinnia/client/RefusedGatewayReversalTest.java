package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.ReversalProof;

/** A gateway that the replicas refuse still learns what became of its displaced receipts. */
class RefusedGatewayReversalTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  @ParameterizedTest
  @CsvSource({"REJECTED_INSUFFICIENT_FUNDS, REVERTED", "APPLIED, REPLAYED"})
  void reportsTheOutcomeOfTheReplayToARevokedGateway(Outcome outcome, Disposition expected) {
    try (var process = new SimulatedProcess(cluster)) {
      process.awaitSaved(process.openClient().submit("order", createTransfer(1), Instant.EPOCH));
      var entry = cluster.chain.listExecutions().getFirst().content();

      cluster.replicas.forEach(replica -> replica.isKeyRevoked = true);
      cluster.replicas.forEach(replica -> replica.refusesCredentials = true);
      cluster.chain.recoverFromFork(0);
      cluster.chain.appendBlock(entry, outcome);
      process.runFor(30_000);

      assertThat(process.reversals).hasSize(1);
      var proof = process.reversals.getFirst();
      assertThat(proof.verify(cluster.chain.getHistory())).isEqualTo(BankSet.of(0, 1));
      assertThat(proof.getDisposition()).isEqualTo(expected);
      assertThat(proof.current().outcome()).isEqualTo(outcome);
    }
  }

  @Test
  void reportsASkippedTransferToASuspendedBankAndAgainWhenItExecutes() {
    try (var process = new SimulatedProcess(cluster)) {
      var submission = process.openClient().submit("order", createTransfer(1), Instant.EPOCH);
      process.awaitSaved(submission);

      cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
      cluster.chain.recoverFromFork(0);
      process.runFor(30_000);

      assertThat(process.reversals).hasSize(1);
      assertThat(process.reversals.getFirst().verify(cluster.chain.getHistory()))
          .isEqualTo(BankSet.of(0, 1));
      assertThat(submission.getCurrentResult()).isEqualTo(SubmissionResult.UNKNOWN);

      cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
      assertThat(process.awaitFinal(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
      assertThat(process.reversals)
          .map(ReversalProof::getDisposition)
          .containsExactly(Disposition.REVERTED, Disposition.REPLAYED);
    }
  }
}
