package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.adversary.Messages;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;

class PacemakerTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final long HOUR_MILLIS = 3_600_000;

  /**
   * A malicious leader's block gets two prepare votes fewer than a certificate needs. The missing
   * ones reach one honest replica after every replica has sent its new-view message.
   */
  @ParameterizedTest
  @EnumSource
  void commitsInTheViewAfterACertificateIsCompletedLate(Instance instance) {
    BankSet malicious = BankSet.of(LEADERS[0], LEADERS[2]);
    BankSet uninformed =
        instance == Instance.MAIN ? BankSet.of(LEADERS[1], LEADERS[3]) : BankSet.of(LEADERS[1]);
    var script = new ScriptedCluster(7, malicious);
    Map<Long, Statement> withheldStatements = new HashMap<>();
    Map<Long, BankSet> newViewSenders = new HashMap<>();
    List<Long> attackedViews = new ArrayList<>();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (message instanceof OrderingMessage.NewView newView
              && newView.viewEntry().statement().instance() == instance) {
            long view = newView.viewEntry().getRank().view();
            BankSet senders =
                newViewSenders.merge(view, BankSet.of(sender.getBank()), BankSet::union);
            Statement withheld = withheldStatements.get(view);
            if (withheld != null
                && senders.equals(script.getBanks())
                && !attackedViews.contains(view)) {
              attackedViews.add(view);
              sendVotes(script, withheld, BankSet.of(LEADERS[6]));
            }
          }
          if (message instanceof OrderingMessage.ProposalResponse(Block block)) {
            return withheldStatements.containsKey(block.header().view());
          }
          Vote vote = Messages.findVote(message);
          if (vote == null
              || vote.statement().instance() != instance
              || !vote.statement().kind().isBlockVote()) {
            return false;
          }
          Statement statement = vote.statement();
          if (sender.isMalicious() && message instanceof OrderingMessage.Proposal) {
            return !withheldStatements
                    .computeIfAbsent(statement.getView(), _ -> statement)
                    .equals(statement)
                || uninformed.contains(receiver.getBank());
          }
          // An epoch change needs one of the two, so they withhold only in their own views there.
          return sender.isMalicious()
              ? instance == Instance.MAIN || withheldStatements.containsKey(statement.getView())
              : receiver.isMalicious() && withheldStatements.containsKey(statement.getView());
        });
    script.startInstance(instance);
    script.cluster.setTransferRate(2);
    BankSet honest = script.cluster.getHonestBanks();
    script.runUntilAll(honest, status -> status.view() > 9 || status.epoch() > 0);
    for (int round = 0; instance == Instance.MAIN && round < 3; round++) {
      script.simulation.moveLeadTo(LEADERS[round % 2 == 0 ? 2 : 0]);
      long view = script.getStatus(LEADERS[6]).view();
      script.runUntilAll(honest, status -> status.view() > view + 8);
    }

    assertThat(attackedViews).startsWith(1L).hasSize(instance == Instance.MAIN ? 4 : 1);
    Predicate<Statement> isCommit =
        vote ->
            vote.instance() == instance && vote.epoch() == 0 && vote.kind() == StatementKind.COMMIT;
    for (long view : attackedViews) {
      assertThat(script.listHonestVotes(isCommit.and(vote -> vote.getView() == view))).isEmpty();
      assertThat(
              script.listVotes(
                  BankSet.of(LEADERS[6]), isCommit.and(vote -> vote.getView() == view + 8)))
          .isNotEmpty();
    }
    script.assertNothingIsDisplaced();
  }

  @ParameterizedTest
  @CsvSource({"7,1", "31,10"})
  void keepsHonestViewsWhenBatchesAreWithheldFromTheLeader(int replicaCount, int maliciousCount) {
    int[] malicious =
        Arrays.copyOfRange(
            ScriptedCluster.listLeaders(replicaCount, 0),
            replicaCount - maliciousCount,
            replicaCount);
    int origin = malicious[0];
    var options = ScriptedCluster.createOptions(replicaCount, BankSet.of(malicious));
    var script =
        new ScriptedCluster(
            options.withConfig(
                Records.replaceComponent(options.config(), "viewDurationMillis", 5_000L)));
    script.hideDistances();
    script.simulation.runUntilCommitted(1);
    var withheldCount = new AtomicInteger();
    // The malicious replicas repeat each acknowledgement, so that theirs arrive last.
    script.dropMessages(
        (sender, receiver, message) -> {
          if (!sender.isMalicious()
              && message instanceof Heartbeat heartbeat
              && !heartbeat.acknowledgements().isEmpty()
              && script.getStatus(origin).leader() == receiver.getBank()) {
            script
                .cluster
                .getScheduler()
                .scheduleAfter(
                    40,
                    () ->
                        Arrays.stream(malicious)
                            .forEach(
                                bank ->
                                    script.injectMessage(
                                        bank, BankSet.of(receiver.getBank()), message)));
          }
          return false;
        });
    script.dropMessages(
        (sender, receiver, message) ->
            sender.isMalicious()
                && message instanceof DisseminationMessage.BatchMessage
                && script.getStatus(origin).leader() == receiver.getBank()
                && withheldCount.incrementAndGet() > 0);
    Host host = script.getHost(origin);
    int entryCount = 0;
    while (script.getStatus(origin).view() < 1 + 3L * replicaCount) {
      var content =
          Entries.createContent(Ids.createGatewayId(0, 1), entryCount++, new Operation.Cancel());
      Entries.submitEntries(host, List.of(Entries.signEntry(host, 0, content)));
      script.simulation.runFor(200);
    }

    assertThat(withheldCount).hasValueGreaterThanOrEqualTo(entryCount);
    assertThat(script.listHonestVotes(vote -> vote.kind() == StatementKind.TIMEOUT)).isEmpty();
    assertThat(script.getStatus(origin).entryCount()).isGreaterThan(entryCount / 2);
  }

  /**
   * The origin sends its batches to f + 1 honest replicas, and the malicious replicas acknowledge
   * them to all but the leader. With {@code hasBacklog}, the other honest replicas have older
   * batches of that origin, which fill their acknowledgements.
   */
  @ParameterizedTest
  @CsvSource({"7,2,false", "7,2,true", "31,10,false"})
  void keepsHonestViewsWhenAcknowledgementsAreWithheldFromTheLeader(
      int replicaCount, int maliciousCount, boolean hasBacklog) {
    int[] leaders = ScriptedCluster.listLeaders(replicaCount, 0);
    int honestCount = replicaCount - maliciousCount;
    BankSet malicious = BankSet.of(Arrays.copyOfRange(leaders, honestCount, replicaCount));
    BankSet holders = BankSet.of(Arrays.copyOfRange(leaders, maliciousCount, honestCount));
    int origin = leaders[replicaCount - 1];
    var options = ScriptedCluster.createOptions(replicaCount, malicious);
    var script =
        new ScriptedCluster(
            options.withConfig(
                Records.replaceComponent(options.config(), "viewDurationMillis", 8_000L)));
    script.hideDistances();
    script.simulation.runUntilCommitted(1);
    Host host = script.getHost(origin);
    for (int index = 0; hasBacklog && index < 200; index++) {
      var content = Entries.createContent(Ids.createGatewayId(1, 1), index, new Operation.Cancel());
      Batch batch = Batch.of(0, origin, List.of(Entries.signEntry(host, 0, content)));
      script.injectMessage(
          origin, BankSet.of(leaders[1]), new DisseminationMessage.BatchMessage(batch));
    }
    script.dropMessages(
        (sender, receiver, message) ->
            sender.isMalicious()
                && message.isBulk()
                && !holders.union(malicious).contains(receiver.getBank()));

    var content = Entries.createContent(Ids.createGatewayId(0, 1), 0, new Operation.Cancel());
    Entries.submitEntries(host, List.of(Entries.signEntry(host, 0, content)));
    script.runUntilAll(holders, status -> status.view() > 1);

    assertThat(script.listHonestVotes(vote -> vote.kind() == StatementKind.TIMEOUT)).isEmpty();
    assertThat(script.getStatus(origin).entryCount()).isEqualTo(1);
  }

  @Test
  void fetchesNoBatchOfItsOwnAbandonedBlocksAfterAFailedView() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    script.runUnderLoad(5);
    long failedView = script.getStatus(0).view();
    Set<Digest> abandonedDigests = new HashSet<>();
    Set<Digest> requestedDigests = new HashSet<>();
    script.dropMessages(
        (sender, _, message) -> {
          if (message instanceof OrderingMessage.Proposal(Block block, _)
              && block.header().view() == failedView) {
            abandonedDigests.addAll(block.getEntryPayload().batchDigests());
          } else if (message instanceof DisseminationMessage.BatchRequest(List<Digest> digests, _)
              && sender.getReplica().getStatus().view() > failedView) {
            requestedDigests.addAll(digests);
          }
          return message instanceof OrderingMessage.VoteMessage
              && ScriptedCluster.hasVote(
                  message, vote -> vote.kind().isBlockVote() && vote.rank().view() == failedView);
        });
    script.runUntilAll(script.getBanks(), status -> status.view() > failedView + 7 + 1);

    assertThat(script.listHonestVotes(vote -> vote.kind() == StatementKind.TIMEOUT)).isNotEmpty();
    assertThat(abandonedDigests).isNotEmpty();
    assertThat(requestedDigests).doesNotContainAnyElementsOf(abandonedDigests);
  }

  @Test
  void fetchesTheBatchesOfAWaitingProposalAfterTheFirstAttemptsHaveFailed() {
    var options = ScriptedCluster.createOptions(7, BankSet.EMPTY);
    var script =
        new ScriptedCluster(
            options.withConfig(
                Records.replaceComponent(options.config(), "viewDurationMillis", 60_000L)));
    script.simulation.runUntilCommitted(5);
    BankSet delayed = BankSet.of(LEADERS[1], LEADERS[2], LEADERS[3]);
    long endMillis = script.simulation.getTimeMillis() + 40_000;
    script.dropMessages(
        (_, receiver, message) ->
            message instanceof OrderingMessage.Timeout
                || (message instanceof DisseminationMessage.BatchMessage
                    && delayed.contains(receiver.getBank())
                    && script.simulation.getTimeMillis() < endMillis));
    Host origin = script.getHost(LEADERS[6]);
    var content = Entries.createContent(Ids.createGatewayId(0, 1), 0, new Operation.Cancel());
    Entries.submitEntries(origin, List.of(Entries.signEntry(origin, 0, content)));
    script.simulation.runFor(39_000);
    assertThat(script.getStatus(LEADERS[6]).entryCount()).isZero();

    script.simulation.runFor(6_000);

    assertThat(script.getStatus(LEADERS[6]).entryCount()).isOne();
    assertThat(script.getStatus(LEADERS[6]).view()).isOne();
  }

  @Test
  void servesTheBatchesOfABlockThatIsAlreadyCommitted() {
    var script = new ScriptedCluster(7, BankSet.of(6));

    script.runUnderLoad(20);
    var disk = script.getHost(0).getDisk();
    var batch =
        LongStream.rangeClosed(1, script.getHeight(0))
            .mapToObj(disk::getCommittedBlock)
            .flatMap(block -> block.batches().stream())
            .findFirst()
            .orElseThrow();
    var answerCount = new AtomicInteger();
    script.dropMessages(
        (_, _, message) ->
            message instanceof DisseminationMessage.BatchMessage answer
                && answer.batch().getDigest().equals(batch.getDigest())
                && answerCount.incrementAndGet() > 0);

    script.injectMessage(
        6, BankSet.of(0), new DisseminationMessage.BatchRequest(List.of(batch.getDigest())));
    script.simulation.runFor(500);

    assertThat(answerCount).hasValue(1);
  }

  @Test
  void reportsNoQuorumWhileFourteenReplicasAreSilent() {
    var script = new ScriptedCluster(31, Clusters.FOURTEEN);
    BankSet honest = script.cluster.getHonestBanks();
    script.runUnderLoad(3);
    Clusters.setMode(script.simulation, MisbehaviorMode.SILENT);
    script.simulation.runFor(10_000);

    for (int bank : honest.toArray()) {
      ReplicaStatus status = script.getStatus(bank);
      assertThat(status.state()).isEqualTo(ReplicaState.NO_QUORUM);
      assertThat(status.unreachable()).isEqualTo(Clusters.FOURTEEN);
      assertThat(status.nextAction()).contains(Clusters.FOURTEEN.toString(), "fresh seats");
    }
    Clusters.setMode(script.simulation, MisbehaviorMode.NONE);
    script.assertNothingIsDisplaced();
    script.assertProvenBanks(BankSet.EMPTY);
  }

  @ParameterizedTest
  @CsvSource({"11,14", "14,12"})
  void needsExactlyTheQuorumOfTheSmallerCommittee(int culpritCount, int quorum) {
    BankSet culprits = ScriptedCluster.createRange(31 - culpritCount, 31);
    var script = new ScriptedCluster(31, culprits);
    script.runUnderLoad(2);
    script.proveEquivocation(culprits, 0);
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);
    assertThat(script.getStatus(0).committee().getSize()).isEqualTo(31 - culpritCount);

    script
        .cluster
        .getHosts(ScriptedCluster.createRange(quorum - 1, 31))
        .forEach(Host::crashReplica);
    script.simulation.runFor(1_000);
    ReplicaStatus stalled = script.getStatus(0);
    script.simulation.runFor(5_000);
    assertThat(script.getStatus(0).committedTip()).isEqualTo(stalled.committedTip());
    assertThat(script.getStatus(0).view()).isEqualTo(stalled.view());

    script.getHost(quorum - 1).startReplica();
    script.simulation.runUntilCommitted(5);
    assertThat(script.getStatus(0).view()).isGreaterThan(stalled.view());
  }

  @Test
  void keepsItsMessageRateAndResumesAfterADayWithoutAQuorum() {
    var config = new ReplicaConfig(150, 400, 1_500, 5_000, 2_000, 4_000, 4_096, 1 << 20);
    var script =
        new ScriptedCluster(ScriptedCluster.createOptions(4, BankSet.EMPTY).withConfig(config));
    script.simulation.runUntilCommitted(3);
    List<Host> stopped = script.cluster.getHosts(BankSet.of(2, 3));
    stopped.forEach(Host::crashReplica);
    script.cluster.getGateways().forEach(gateway -> gateway.setReachableHosts(stopped));
    var messageCount = new AtomicLong();
    script.dropMessages((_, _, _) -> messageCount.incrementAndGet() < 0);

    script.simulation.runFor(HOUR_MILLIS);
    long firstHourCount = messageCount.get();
    script.simulation.runFor(22 * HOUR_MILLIS);
    messageCount.set(0);
    script.simulation.runFor(HOUR_MILLIS);
    assertThat(messageCount.get()).isBetween(firstHourCount * 9 / 10, firstHourCount * 11 / 10);

    long height = script.getHeight(0);
    script.getHost(2).startReplica();
    script.simulation.runUntil(() -> script.getHeight(0) > height, 24_000);
    script.assertNothingIsDisplaced();
  }

  @ParameterizedTest
  @EnumSource
  void capsTheTimeoutOverAHundredFailedViews(Instance instance) {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.dropMessages(
        (_, _, message) ->
            message instanceof OrderingMessage.Proposal proposal
                && proposal.block().header().instance() == instance);
    script.startInstance(instance);
    script.runUntil(() -> script.getStatus(0).isStale() == (instance == Instance.EPOCH_CHANGE));
    script.cluster.setTransferRate(instance == Instance.MAIN ? 0.2 : 0);
    Timeouts longest =
        Timeouts.of(ClusterOptions.DEFAULT_CONFIG, 0).withBackoff(Timeouts.MAXIMUM_BACKOFF);
    List<Long> durationsMillis = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      long startMillis = script.simulation.getTimeMillis();
      long view = script.getStatus(0).view();
      script.runUntilAll(BankSet.of(0), status -> status.view() > view);
      durationsMillis.add(script.simulation.getTimeMillis() - startMillis);
    }

    // A view of the main chain in which no batch is due has no deadline.
    long limitMillis =
        instance == Instance.MAIN ? longest.getViewLimitMillis() : longest.getDeadlineMillis(0);
    assertThat(durationsMillis)
        .allMatch(millis -> millis >= 750 && millis <= limitMillis + 1_000)
        .anyMatch(millis -> millis >= longest.getDeadlineMillis(0));
    script.assertNothingIsDisplaced();
  }

  private static void sendVotes(ScriptedCluster script, Statement statement, BankSet receivers) {
    for (int bank : script.cluster.getOptions().malicious().toArray()) {
      script.injectMessage(
          bank,
          receivers,
          new OrderingMessage.VoteMessage(script.simulation.signVote(bank, statement)));
    }
  }
}
