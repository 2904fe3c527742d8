package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createTransfer;
import static org.zinnia.client.MockCluster.waitUntil;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.client.MockReplica.Behavior;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

@Timeout(90)
class GatewayClientTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  @Test
  void upgradesSavedReceiptsToFinalAndPresentsOneToAnotherBank() throws Exception {
    var client = cluster.openClient();
    var applied = client.submit("first", createTransfer(1), Instant.EPOCH);
    var rejected = client.submit("second", createTransfer(MockChain.BALANCE + 1), Instant.EPOCH);

    assertThat(applied.getSaved().get().getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
    assertThat(rejected.getSaved().get().getOutcome()).isEqualTo(SubmissionResult.Kind.REJECTED);
    assertThat(rejected.getSaved().get().getFinality()).isEqualTo(SubmissionResult.Finality.SAVED);
    waitUntil(
        () ->
            cluster.replicas.stream()
                .skip(1)
                .anyMatch(replica -> !replica.presentedReceipts.isEmpty()));
    assertThat(applied.getFinal()).isNotDone();

    cluster.chain.certifyCheckpoint();
    for (var submission : List.of(applied, rejected)) {
      assertThat(submission.getFinal().get().getFinality())
          .isEqualTo(SubmissionResult.Finality.FINAL);
      submission.getFinal().get().receipt().verify(cluster.chain.getHistory());
    }
    assertThat(client.listOpenSubmissions()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(
      names = {"HONEST", "FORGE_FINALITY", "FORGE_DISPLACEMENT"},
      mode = EnumSource.Mode.EXCLUDE)
  void appliesOnceThroughTheOnlyHonestReplica(Behavior lie) throws Exception {
    cluster.setBehavior(lie, 0, 1, 2);
    var client =
        cluster.openClient(
            builder ->
                builder
                    .setReceiptTimeout(Duration.ofMillis(500))
                    .setFailoverOrder(List.of(0, 1, 2, 3)));

    var result =
        client
            .submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH)
            .getSaved()
            .get();

    assertThat(result.getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
    result.receipt().verify(cluster.chain.getHistory());
    assertThat(cluster.receiptBanks).containsExactly(3);
    assertThat(cluster.chain.listOperations()).containsExactly(createTransfer(1));
    assertThat(cluster.runtime.getHistory().getEpoch()).isZero();
  }

  @Test
  void takesAPushedFinalProofWhileNoReplicaResolvesItsBlock() throws Exception {
    cluster.replicas.forEach(replica -> replica.answersResolutions = false);
    var client = cluster.openClient();
    var submission =
        client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
    BlockProof saved = submission.getSaved().get().receipt().blockProof();
    waitUntil(() -> client.getStatus().isFinalityDelayed());
    cluster.chain.certifyCheckpoint();
    BlockProof confirmed = cluster.chain.findReceipt(submission.getContent().getKey()).blockProof();

    cluster.replicas.get(client.getStatus().bank()).sendFinalProof(confirmed);

    assertThat(submission.getFinal().get().receipt().blockProof())
        .isEqualTo(confirmed)
        .isNotEqualTo(saved);
    waitUntil(() -> !client.getStatus().isFinalityDelayed());
  }

  @Test
  void leavesAReplicaThatPushesASavedProofAsFinal() throws Exception {
    var client = cluster.openClient();
    var submission =
        client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
    BlockProof saved = submission.getSaved().get().receipt().blockProof();
    waitUntil(() -> client.getStatus().bank() >= 0);

    cluster.replicas.get(client.getStatus().bank()).sendFinalProof(saved);

    waitUntil(() -> client.getStatus().lastError().contains("is not final"));
    assertThat(submission.getFinal()).isNotDone();
  }

  @ParameterizedTest
  @EnumSource(names = {"FORGE_FINALITY", "FORGE_DISPLACEMENT"})
  void ignoresForgedResolutions(Behavior lie) throws Exception {
    cluster.setBehavior(lie, 0, 1, 2, 3);
    var submission =
        cluster
            .openClient()
            .submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
    waitUntil(
        () -> cluster.replicas.stream().mapToInt(replica -> replica.queryCount.get()).sum() >= 3);
    assertThat(submission.getFinal()).isNotDone();

    cluster.setBehavior(Behavior.HONEST, 3);
    cluster.chain.certifyCheckpoint();

    assertThat(submission.getFinal().get().disposition()).isNull();
    assertThat(cluster.reversals).isEmpty();
  }

  @Test
  void reportsUnknownDuringAnOutageAndSendsTheBacklogOnlyAfterwards() throws Exception {
    cluster.setBehavior(Behavior.CLAIM_CONFLICT, 0, 1, 2, 3);
    var client = cluster.openClient();
    waitUntil(() -> client.getStatus().state() == Wire.ReplicaState.REPLICA_STATE_CONFLICT);
    var backlog =
        IntStream.rangeClosed(1, 300)
            .mapToObj(
                amount ->
                    client.submit(
                        MockChain.createIdempotencyKey(), createTransfer(amount), Instant.EPOCH))
            .toList();

    assertThat(backlog.getFirst().awaitSaved(Duration.ofSeconds(2)))
        .isEqualTo(SubmissionResult.UNKNOWN);
    assertThat(client.getStatus().lastError()).contains("CONFLICT");
    assertThat(cluster.replicas).allMatch(replica -> replica.entryCount.get() == 0);

    cluster.setBehavior(Behavior.HONEST, 2);
    for (var submission : backlog) {
      assertThat(submission.getSaved().get().getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
    }
    assertThat(cluster.chain.listOperations()).hasSize(300).doesNotHaveDuplicates();
  }

  @Test
  void reportsTheNewestStateOfAReplicaThatStaysUnwritable() throws Exception {
    var client = cluster.openClient();
    client
        .submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH)
        .getSaved()
        .get();
    waitUntil(() -> client.getStatus().bank() >= 0);
    var replica = cluster.replicas.get(client.getStatus().bank());
    cluster.setBehavior(Behavior.CLAIM_CONFLICT, 0, 1, 2, 3);

    replica.sendState(Wire.ReplicaState.REPLICA_STATE_NO_QUORUM);
    replica.sendState(Wire.ReplicaState.REPLICA_STATE_RECOVERING);

    waitUntil(() -> client.getStatus().lastError().contains("RECOVERING"));
  }

  @Test
  void leavesAnUnreachableHomeAndReturnsToIt() throws Exception {
    cluster.shaper =
        (_, bank, _) -> bank == 0 ? LinkShaper.CUT : ThreadLocalRandom.current().nextInt(20);
    var client = cluster.openClient();
    client
        .submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH)
        .getSaved()
        .get();
    assertThat(cluster.replicas.get(0).entryCount).hasValue(0);

    cluster.shaper = LinkShaper.NONE;

    waitUntil(() -> client.getStatus().bank() == 0);
  }

  @Test
  void keepsDelayedMessagesInOrder() throws Exception {
    cluster.shaper = (_, _, _) -> ThreadLocalRandom.current().nextInt(30);
    var client = cluster.openClient(builder -> builder.setReceiptTimeout(Duration.ofMinutes(1)));
    var submissions = new ArrayList<Submission>();
    for (int amount = 1; amount <= 50; amount++) {
      submissions.add(
          client.submit(MockChain.createIdempotencyKey(), createTransfer(amount), Instant.EPOCH));
      Thread.sleep(1);
    }
    submissions.forEach(submission -> submission.getSaved().join());

    assertThat(cluster.chain.listExecutions())
        .extracting(execution -> ((Operation.Transfer) execution.content().operation()).amount())
        .hasSize(50)
        .isSorted();
  }

  @Test
  void cancelsAPendingTransferButNotAnExecutedOne() throws Exception {
    cluster.setBehavior(Behavior.WITHHOLD_RECEIPT, 0, 1, 2, 3);
    var client = cluster.openClient(builder -> builder.setReceiptTimeout(Duration.ofMillis(500)));
    var executed =
        client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
    waitUntil(() -> !cluster.chain.listOperations().isEmpty());
    cluster.shaper = (_, _, _) -> LinkShaper.CUT;
    var pending = client.submit(MockChain.createIdempotencyKey(), createTransfer(2), Instant.EPOCH);
    client.cancel(executed);
    client.cancel(pending);
    CompletableFuture.runAsync(() -> {}, client.getExecutor()).get();

    cluster.setBehavior(Behavior.HONEST, 0, 1, 2, 3);
    cluster.shaper = LinkShaper.NONE;

    assertThat(executed.getSaved().get().getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
    assertThat(pending.getSaved().get().getOutcome()).isEqualTo(SubmissionResult.Kind.CANCELLED);
  }

  @Test
  void accountsForEveryReceiptAfterARecovery() throws Exception {
    var client = cluster.openClient(builder -> builder.setReceiptTimeout(Duration.ofMinutes(1)));
    var submissions =
        Stream.of(1L, 2L, 3L, 4L, MockChain.BALANCE + 1)
            .map(
                amount ->
                    client.submit(
                        MockChain.createIdempotencyKey(), createTransfer(amount), Instant.EPOCH))
            .toList();
    submissions.forEach(submission -> submission.getSaved().join());
    cluster.setBehavior(Behavior.SILENT, 0, 1);
    var pending = client.submit(MockChain.createIdempotencyKey(), createTransfer(6), Instant.EPOCH);
    waitUntil(() -> cluster.replicas.get(0).entryCount.get() == 6);

    // The first block survives, the next two are replayed, and the recovery misses the last two.
    var chain = cluster.chain;
    synchronized (chain) {
      var executions = cluster.chain.listExecutions();
      cluster.chain.recoverFromFork(1);
      cluster.chain.appendBlock(executions.get(1).content(), Outcome.APPLIED);
      cluster.chain.appendBlock(executions.get(2).content(), Outcome.REJECTED_INSUFFICIENT_FUNDS);
    }
    assertThat(pending.getSaved().get().receipt().getEpoch()).isEqualTo(1);
    waitUntil(() -> cluster.reversals.size() == 4);
    cluster.chain.certifyCheckpoint();

    assertThat(
            submissions.stream()
                .map(submission -> submission.getFinal().join())
                .map(
                    result ->
                        result.getOutcome()
                            + " "
                            + result.disposition()
                            + " "
                            + result.previousOutcome()))
        .containsExactly(
            "APPLIED null null",
            "APPLIED REPLAYED APPLIED",
            "REJECTED REVERTED APPLIED",
            "APPLIED REPLAYED APPLIED",
            "CANCELLED REVERTED REJECTED_INSUFFICIENT_FUNDS");
    assertThat(cluster.reversals)
        .allMatch(proof -> proof.verify(cluster.chain.getHistory()).equals(BankSet.of(0, 1)));
    assertThat(cluster.chain.listExecutions()).hasSize(6);
    waitUntil(
        () ->
            client.getStatus().unaccountedCount() == 0 && client.getStatus().nonFinalCount() == 0);
  }

  @Test
  void failsABlockingCallOnTheEventLoopAtOnce() {
    var queries = new QueryClient(cluster.runtime, MockChain.createCredentials());

    var status =
        CompletableFuture.supplyAsync(queries::getStatus, cluster.openClient().getExecutor());

    assertThatThrownBy(status::join)
        .hasCauseInstanceOf(IllegalStateException.class)
        .hasMessageContaining("event loop");
  }

  @Test
  void failsOpenSubmissionsWhenClosed() {
    cluster.setBehavior(Behavior.SILENT, 0, 1, 2, 3);
    var client = cluster.openClient();
    var submission =
        client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);

    client.close();

    assertThatThrownBy(submission.getSaved()::join).hasMessageContaining("the outcome is unknown");
    assertThatThrownBy(
            () -> client.submit(MockChain.createIdempotencyKey(), createTransfer(2), Instant.EPOCH))
        .isInstanceOf(RejectedExecutionException.class);
  }

  @Test
  void cancelsALateTransferBehindAWindowOfSuspendedOnes() throws Exception {
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    var client = cluster.openClient();
    var held =
        IntStream.range(0, 100)
            .mapToObj(
                index ->
                    client.submit(
                        MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH))
            .toList();
    var late =
        client.submit(
            MockChain.createIdempotencyKey(),
            createTransfer(2).withDeadline(Instant.now()),
            Instant.EPOCH);

    assertThat(late.getSaved().get().getOutcome()).isEqualTo(SubmissionResult.Kind.CANCELLED);
    cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
    for (Submission submission : held) {
      assertThat(submission.getSaved().get().getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
    }
  }
}
