package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import com.google.common.collect.Lists;
import java.time.Instant;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.client.grpc.Limits;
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
  void verifiesANewReceiptBeforeTheSuccessorsThatPrecedeIt() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      var contents = keepPaymentsInOtherBlocks(process, client);
      MockReplica replica = getReplica(client);
      replica.isOmitted = _ -> true;
      var submission = client.submit("new", createTransfer(1), Instant.EPOCH);
      process.runUntil(() -> replica.entryCount.get() == 1);

      contents.forEach(content -> replica.sendReceipt(replica.chain.findReceipt(content.getKey())));
      replica.sendReceipt(replica.chain.executeEntry(submission.getContent()));

      process.awaitSaved(submission);
      assertThat(process.reversals).isEmpty();
      process.runFor(100);
      assertThat(process.reversals)
          .hasSize(PAYMENT_COUNT)
          .allMatch(reversal -> reversal.getDisposition() == Disposition.KEPT)
          .allSatisfy(reversal -> reversal.verify(process.runtime.getHistory()));
    }
  }

  @Test
  void leavesAReplicaThatForgesAQueuedSuccessor() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      var contents = keepPaymentsInOtherBlocks(process, client);
      MockReplica forging = getReplica(client);
      cluster.replicas.forEach(replica -> replica.omitsLookups = replica == forging);
      forging.behavior = MockReplica.Behavior.FORGE_OUTCOME;

      forging.sendReceipt(forging.chain.findReceipt(contents.getFirst().getKey()));
      process.runFor(1_000);

      assertThat(process.reversals)
          .hasSize(PAYMENT_COUNT)
          .allMatch(reversal -> reversal.current().outcome() == Outcome.APPLIED);
    }
  }

  /** The clients share their blocks, so each finds more of them resolved than it has asked for. */
  @Test
  void reportsTheReceiptsOfAClosedEpochInBoundedTasks() {
    try (var process = new SimulatedProcess(cluster)) {
      var keys = IntStream.range(0, 1_200).mapToObj(index -> "order-" + index).toList();
      var finalCount = new AtomicInteger();
      for (var client : List.of(process.openClient(), process.openClient())) {
        var submissions =
            keys.stream().map(key -> client.submit(key, createTransfer(1), Instant.EPOCH)).toList();
        submissions.forEach(process::awaitSaved);
        submissions.forEach(next -> next.getFinal().thenRun(finalCount::incrementAndGet));
      }
      cluster.chain.closeEpoch();
      process.runUntil(() -> process.runtime.getHistory().getEpoch() == 1);
      cluster.chain.executeEntry(MockChain.createContent("later", createTransfer(1)));
      cluster.chain.certifyCheckpoint();

      var counts = new TreeSet<Integer>();
      process.runUntil(
          () -> {
            counts.add(finalCount.get());
            return counts.last() == 2 * keys.size();
          });

      assertThat(counts.tailSet(1))
          .allMatch(count -> count - counts.lower(count) <= Limits.MAXIMUM_RESOLVE_COUNT);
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
  void staysForASweepThatFollowsAPauseAndOutlastsTheTimeout() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      var contents = keepPaymentsInOtherBlocks(process, client);
      MockReplica replica = getReplica(client);

      saveNewPayments(process, client, 30);
      sendSuccessors(process, client, replica, contents, 2, 1);

      assertThat(process.reversals).hasSize(PAYMENT_COUNT);
      assertThat(countLookupIds()).isEqualTo(PAYMENT_COUNT);
    }
  }

  @Test
  void leavesAReplicaThatSpreadsItsSuccessorsOverMinutes() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      var contents = keepPaymentsInOtherBlocks(process, client);
      MockReplica slow = getReplica(client);
      cluster.replicas.forEach(replica -> replica.omitsLookups = replica == slow);

      sendSuccessors(process, client, slow, contents.subList(0, 40), 1, 5);

      assertThat(process.reversals).hasSize(PAYMENT_COUNT);
    }
  }

  @Test
  void keepsItsLookupsAtAReplicaThatItHasLeftOnlyWhileThatAnswersThem() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      var contents = keepPaymentsInOtherBlocks(process, client);
      MockReplica degraded = getReplica(client);
      cluster.replicas.forEach(replica -> replica.omitsLookups = replica == degraded);
      sendSuccessors(process, client, degraded, contents.subList(0, 10), 2, 1);
      degraded.isDegraded = true;

      sendSuccessors(process, client, degraded, contents.subList(10, 50), 2, 1);

      assertThat(getReplica(client)).isNotSameAs(degraded);
      assertThat(process.reversals).hasSize(50);
      assertThat(countLookupIds()).isEqualTo(PAYMENT_COUNT);

      saveNewPayments(process, client, 10);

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
    var contents = savePayments(process, client);
    cluster.chain.recoverFromFork(0);
    contents
        .subList(0, replayedCount)
        .forEach(content -> cluster.chain.appendBlock(content, Outcome.APPLIED));
    cluster.replicas.forEach(replica -> replica.entryCount.set(0));
    return contents;
  }

  /** Returns once a replica that omits lookups has been asked for all of them. */
  private List<EntryContent> keepPaymentsInOtherBlocks(
      SimulatedProcess process, GatewayClient client) {
    MockChain winner = cluster.chain.copyBranch();
    var contents = savePayments(process, client);
    contents.reversed().forEach(content -> winner.appendBlock(content, Outcome.APPLIED));
    winner.recoverFromFork(PAYMENT_COUNT);
    winner.executeEntry(MockChain.createContent("later", createTransfer(1)));
    winner.certifyCheckpoint();
    for (MockReplica replica : cluster.replicas) {
      replica.chain = winner;
      replica.omitsLookups = true;
      replica.entryCount.set(0);
    }
    process.runUntil(() -> getReplica(client).lookupIdCount.get() >= PAYMENT_COUNT);
    return contents;
  }

  private static List<EntryContent> savePayments(SimulatedProcess process, GatewayClient client) {
    var submissions =
        IntStream.range(0, PAYMENT_COUNT)
            .mapToObj(
                _ ->
                    client.submit(
                        MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH))
            .toList();
    submissions.forEach(process::awaitSaved);
    return submissions.stream().map(Submission::getContent).toList();
  }

  /** Sends {@code partSize} successors every {@code intervalSeconds}, beside new receipts. */
  private static void sendSuccessors(
      SimulatedProcess process,
      GatewayClient client,
      MockReplica replica,
      List<EntryContent> contents,
      int partSize,
      int intervalSeconds) {
    for (List<EntryContent> part : Lists.partition(contents, partSize)) {
      part.forEach(content -> replica.sendReceipt(replica.chain.findReceipt(content.getKey())));
      saveNewPayments(process, client, intervalSeconds);
    }
  }

  private static void saveNewPayments(SimulatedProcess process, GatewayClient client, int seconds) {
    for (int second = 0; second < seconds; second++) {
      client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
      process.runFor(1_000);
    }
  }

  private int countLookupIds() {
    return cluster.replicas.stream().mapToInt(replica -> replica.lookupIdCount.get()).sum();
  }

  private int countSignedEntries() {
    return cluster.replicas.stream().mapToInt(replica -> replica.entryCount.get()).sum();
  }

  private MockReplica getReplica(GatewayClient client) {
    return cluster.replicas.get(Math.max(0, client.getStatus().bank()));
  }
}
