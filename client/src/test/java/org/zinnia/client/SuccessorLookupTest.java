package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** How a client gets the receipts of payments that have executed already. */
@Timeout(60)
class SuccessorLookupTest {
  /** More than the first window of a stream. */
  private static final int PAYMENT_COUNT = 100;

  @RegisterExtension final MockCluster cluster = new MockCluster();

  @Test
  void signsOnlyThePaymentThatTheReplayMissed() {
    try (var process = new SimulatedProcess(cluster)) {
      var submissions = displacePayments(process, process.openClient(), PAYMENT_COUNT - 1);

      process.runUntil(() -> process.reversals.size() == PAYMENT_COUNT);

      assertThat(process.reversals)
          .map(ReversalProof::getDisposition)
          .containsOnly(Disposition.REPLAYED);
      assertThat(countSignedEntries()).isOne();
      assertThat(cluster.chain.listExecutions()).hasSameSizeAs(submissions);
    }
  }

  @Test
  void leavesAReplicaThatOmitsLookupsWhileItSavesNewPayments() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      displacePayments(process, client, PAYMENT_COUNT);
      cluster.replicas.forEach(replica -> replica.omitsLookups = true);
      process.runUntil(() -> getReplica(client).lookupIdCount.get() > 0);
      MockReplica omitting = getReplica(client);
      cluster.replicas.forEach(replica -> replica.omitsLookups = replica == omitting);

      for (int second = 0; second < 55 && process.reversals.isEmpty(); second++) {
        process.awaitSaved(
            client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH));
        process.runFor(1_000);
      }

      assertThat(process.reversals).hasSize(PAYMENT_COUNT);
    }
  }

  @Test
  void looksThePaymentsUpAgainAfterAFaultyReplicaDeniedThem() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      displacePayments(process, client, PAYMENT_COUNT);
      for (MockReplica replica : cluster.replicas) {
        replica.deniesLookups = true;
        replica.isOmitted = _ -> true;
      }
      process.runUntil(() -> countSignedEntries() > 0);
      MockReplica honest =
          cluster.replicas.get(getReplica(client) == cluster.replicas.get(2) ? 3 : 2);
      honest.deniesLookups = false;

      process.runUntil(() -> process.reversals.size() == PAYMENT_COUNT);

      assertThat(honest.entryCount).hasValue(0);
    }
  }

  /** A replica refuses an entry whose receipt it has not found in time, also an executed one. */
  @Test
  void getsTheReceiptOfAnExecutedPaymentAfterEveryReplicaReportedItExpired() {
    try (var process = new SimulatedProcess(cluster)) {
      for (MockReplica replica : cluster.replicas) {
        replica.isCensored = _ -> true;
        replica.censorReason = Wire.Refusal.Reason.REASON_EXPIRED;
      }
      var submission = process.openClient().submit("order", createTransfer(1), Instant.EPOCH);
      cluster.chain.executeEntry(submission.getContent());
      process.runFor(120_000);
      assertThat(submission.isSavedResultDone()).isFalse();

      cluster.replicas.get(3).isCensored = _ -> false;

      assertThat(process.awaitSaved(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
      assertThat(cluster.chain.listExecutions()).hasSize(1);
    }
  }

  @Test
  void acceptsARejectionOfALaterRelease() {
    try (var process = new SimulatedProcess(cluster)) {
      cluster.chain.appendBlock(
          MockChain.createContent("order", createTransfer(1)), Outcome.REJECTED_RESERVED_31);

      var result =
          process.awaitFinal(
              process.openClient().submit("order", createTransfer(1), Instant.EPOCH));

      assertThat(result.getOutcome()).isEqualTo(SubmissionResult.Kind.REJECTED);
      assertThat(result.getReason()).isEqualTo("RESERVED_31");
      assertThat(ByteReader.decode(result.receipt().encode(), Receipt::read))
          .isEqualTo(result.receipt());
      assertThat(Outcome.isValidCode(Outcome.REJECTED_RESERVED_27.getCode())).isFalse();
    }
  }

  /** Saves the payments, displaces all of them, and replays the first {@code replayedCount}. */
  private List<EntryContent> displacePayments(
      SimulatedProcess process, GatewayClient client, int replayedCount) {
    var submissions =
        IntStream.range(0, PAYMENT_COUNT)
            .mapToObj(
                _ ->
                    client.submit(
                        MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH))
            .toList();
    submissions.forEach(process::awaitSaved);
    cluster.chain.recoverFromFork(0);
    var contents = submissions.stream().map(Submission::getContent).toList();
    contents
        .subList(0, replayedCount)
        .forEach(content -> cluster.chain.appendBlock(content, Outcome.APPLIED));
    cluster.replicas.forEach(replica -> replica.entryCount.set(0));
    return contents;
  }

  private int countSignedEntries() {
    return cluster.replicas.stream().mapToInt(replica -> replica.entryCount.get()).sum();
  }

  private MockReplica getReplica(GatewayClient client) {
    return cluster.replicas.get(Math.max(0, client.getStatus().bank()));
  }
}
