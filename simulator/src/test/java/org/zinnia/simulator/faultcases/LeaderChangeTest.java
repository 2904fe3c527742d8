package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.OriginLoad;
import org.zinnia.simulator.TimedAttack;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.AdversaryEvent;
import org.zinnia.simulator.adversary.Forgery;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

/** When the lead changes and when it stays, under the production configuration. */
class LeaderChangeTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final Timeouts TIMEOUTS = Timeouts.of(ReplicaConfig.DEFAULT, 0);
  private static final BankSet MALICIOUS = BankSet.of(LEADERS[3], LEADERS[4]);
  private static final int LEADER = LEADERS[0];
  private static final int WITNESS = LEADERS[6];

  private final ScriptedCluster script =
      new ScriptedCluster(
          ScriptedCluster.createOptions(7, MALICIOUS).withConfig(ReplicaConfig.DEFAULT));

  @Test
  void keepsTheLeaderFromViewToViewAndLetsAWipedReplicaRejoin() {
    script.hideDistances();
    script.runUnderLoad(5);
    script.restartWithDisk(WITNESS, new MemoryDisk(null));

    script.runUntilAll(BankSet.of(WITNESS), ReplicaStatus::isSigning);

    assertThat(script.loadSignerState(LEADER).main().view()).isEqualTo(1 + 2 * 7);
    assertNoHonestTimeout();
  }

  @Test
  void replacesAPausedLeaderWithinThreeUnits() {
    script.runUnderLoad(5);

    script.getHost(LEADER).pauseReplica(10_000);

    assertLeaderIsReplacedWithin(3 * TIMEOUTS.unitMillis());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesALeaderThatRunsAQuarterOfTheTimeUnlessAllDo(boolean areAllSlow) {
    script.hideDistances();
    script.runUnderLoad(5);

    for (int period = 0; period < 25; period++) {
      for (int bank : areAllSlow ? LEADERS : new int[] {LEADER}) {
        script.getHost(bank).pauseReplica(75);
      }
      script.simulation.runFor(100);
    }

    assertThat(script.simulation.getStatus(WITNESS).leader() == LEADER).isEqualTo(areAllSlow);
  }

  @Test
  void replacesALeaderThatChecksSignaturesLaterThanAQuorum() {
    script.hideDistances();
    List<OriginLoad> loads = new ArrayList<>();
    for (int bank : LEADERS) {
      loads.add(new OriginLoad(script.simulation, bank, 500, 1));
    }
    script.simulation.runFor(2_000);

    script.getHost(LEADER).setSignaturesPerSecond(400);

    assertLeaderIsReplacedWithin(2_500);
    assertThat(loads).allMatch(load -> load.listLatenciesMillis().getLast() < 1_500);
  }

  @Test
  void replacesALeaderWhoseDiskStopsWithinThreeUnits() {
    script.runUnderLoad(5);
    script.getHost(LEADER).getDisk().stallNextSync(10_000);
    script.runUntil(script.getHost(LEADER).getDisk()::isSyncing);

    assertLeaderIsReplacedWithin(3 * TIMEOUTS.unitMillis());
  }

  @Test
  void keepsALeaderThatPausesBrieflyAndBlamesNoLeaderForAnOwnPause() {
    script.runUnderLoad(5);

    script.getHost(LEADER).pauseReplica(200);
    script.simulation.runFor(1_000);
    script.getHost(WITNESS).pauseReplica(1_000);
    script.simulation.runFor(3_000);

    assertNoHonestTimeout();
  }

  /** With the faulty replicas' timeouts, this one would remove the leader. */
  @Test
  void blamesNoLeaderWhileCommittedBlocksAreStillToBeExecuted() {
    script.runUnderLoad(5);
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == WITNESS
                && (message instanceof OrderingMessage.Proposal
                    || message instanceof OrderingMessage.ProposalResponse
                    || message instanceof SyncMessage));

    script.simulation.runFor(2_500);

    assertThat(script.getHeight(LEADER) - script.getHeight(WITNESS)).isBetween(10L, 64L);
    assertNoHonestTimeout();
  }

  @Test
  void keepsTheLeaderWhenEverySyncTakes280Milliseconds() {
    script.hideDistances();
    script.runUnderLoad(5);
    Clusters.setMode(script.simulation, MisbehaviorMode.NO_VOTES);
    long height = script.getHeight(WITNESS);

    script.simulation.tryRunUntil(
        () -> {
          script.cluster.getHosts().forEach(host -> host.getDisk().stallNextSync(280));
          return false;
        },
        25_000);

    assertThat(script.getHeight(WITNESS)).isGreaterThan(height + 50);
    assertNoHonestTimeout();
  }

  /** The waits grow before most syncs have been slow, and later syncs outlast the unit. */
  @Test
  void keepsTheLeaderWhenEveryDiskBecomesSlowAtOnceUnderLoad() {
    script.hideDistances();
    script.delayMessages(140, (_, _, message) -> !(message instanceof OrderingMessage.Pong));
    script.runUnderLoad(5);
    script.cluster.setTransferRate(20);
    script.simulation.runFor(2_000);
    long endMillis = script.simulation.getTimeMillis() + 3_000;

    script.simulation.tryRunUntil(
        () -> {
          int syncMillis = script.simulation.getTimeMillis() < endMillis ? 280 : 350;
          script
              .cluster
              .getHosts()
              .forEach(
                  host ->
                      host.getDisk().stallNextSync(host.getBank() == LEADER ? syncMillis : 500));
          return false;
        },
        6_000);

    assertNoHonestTimeout();
  }

  /**
   * Every quorum needs one of the three slow disks. The other seats cannot tell them from two
   * faulty seats and one slow disk, so they replace the leader if its commits miss the deadline.
   */
  @ParameterizedTest
  @CsvSource({"280, true", "700, false"})
  void commitsWhileTheDisksOfMoreSeatsThanTheFaultBoundAreSlow(
      int syncMillis, boolean isLeaderKept) {
    script.hideDistances();
    script.runUnderLoad(5);
    long height = script.getHeight(WITNESS);
    List<Host> slowHosts = script.cluster.getHosts(BankSet.of(LEADERS[1], LEADERS[2], LEADERS[5]));

    script.simulation.tryRunUntil(
        () -> {
          slowHosts.forEach(host -> host.getDisk().stallNextSync(syncMillis));
          return false;
        },
        8_000);

    assertThat(script.getHeight(WITNESS)).isGreaterThan(height + 10);
    assertThat(script.listHonestVotes(vote -> vote.kind() == StatementKind.TIMEOUT).isEmpty())
        .isEqualTo(isLeaderKept);
  }

  /** With {@code syncMillis} above 0, one correct seat reports a slow disk too, and truthfully. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 60_000})
  void replacesALeaderWithinTheBoundAlthoughTheFaultySeatsReportStalledDisks(int syncMillis) {
    script.hideDistances();
    script.rewriteMessages(
        MALICIOUS,
        message -> message instanceof Heartbeat sent ? reportStalledDisk(sent) : message);
    script.runUnderLoad(5);
    script.cluster.setTransferRate(20);
    MemoryDisk slowDisk = script.getHost(LEADERS[5]).getDisk();
    script.simulation.tryRunUntil(
        () -> {
          slowDisk.stallNextSync(syncMillis);
          return false;
        },
        4_000);

    script.dropMessages(
        (sender, _, message) ->
            sender.getBank() == LEADER && message instanceof OrderingMessage.Proposal);

    assertLeaderIsReplacedWithin(TIMEOUTS.computeCommitBoundMillis(0));
  }

  @Test
  void commitsWithoutTimeoutsOnceRoundTripsOfThreeSecondsAreMeasured() {
    script.runUnderLoad(5);
    script.delayMessages(1_500, (_, _, _) -> true);
    script.simulation.runFor(30_000);
    ReplicaStatus before = script.getStatus(WITNESS);

    script.simulation.runFor(60_000);

    assertThat(script.getStatus(WITNESS).entryCount()).isGreaterThan(before.entryCount() + 500);
    assertThat(script.getStatus(WITNESS).view() - before.view()).isLessThan(8 * 8);
  }

  @Test
  void passesOnTheLeadOfADistantReplicaAtTheEndOfItsView() {
    script.delayMessages(100, (sender, _, _) -> sender.getBank() == LEADER);
    script.cluster.setTransferRate(2);

    script.simulation.runFor(TIMEOUTS.viewMillis() - 1_000);
    assertNoHonestTimeout();

    assertLeaderIsReplacedWithin(3_000);
  }

  /** Four seats reach a quorum in 20 ms, and the three others in 100 ms. */
  @Test
  void passesOnTheLeadIfMostSeatsAreNearerAlthoughNoQuorumIs() {
    setUnequalDistances();
    script.cluster.setTransferRate(2);
    script.simulation.runFor(TIMEOUTS.viewMillis() - 1_000);
    assertNoHonestTimeout();

    assertLeaderIsReplacedWithin(3_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsADistantLeaderWhileEveryQuorumHasASlowSeat(boolean isDiskSlow) {
    setUnequalDistances();
    script.cluster.setTransferRate(2);
    List<Host> slowHosts = script.cluster.getHosts(BankSet.of(LEADERS[1], LEADERS[2], LEADERS[5]));
    script.simulation.runFor(TIMEOUTS.viewMillis() - 2_000);

    for (int step = 0; step < 40; step++) {
      for (Host host : slowHosts) {
        if (isDiskSlow) {
          host.getDisk().stallNextSync(200);
        } else {
          host.pauseReplica(80);
        }
      }
      script.simulation.runFor(100);
    }

    assertNoHonestTimeout();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void declinesWithoutDatagramPathsOnlyIfAQuorumHasThem(boolean haveOthersPaths) {
    script.runUnderLoad(5);
    BankSet others = haveOthersPaths ? script.getBanks().subtract(BankSet.of(LEADER)) : MALICIOUS;
    for (Host host : script.cluster.getHosts(others)) {
      for (Host peer : script.cluster.getHosts()) {
        host.callReplica(
            replica ->
                replica.onDatagramPathChanged(peer.getTransportKey(), peer.getBank() != LEADER));
      }
    }

    script.simulation.runFor(2_000);

    assertThat(script.getStatus(WITNESS).leader()).isEqualTo(LEADERS[haveOthersPaths ? 1 : 0]);
  }

  /** Each view has too few timeouts, and the leader ends it before the others can join. */
  @Test
  void countsTheTimeoutsOfAllViewsOfALeader() {
    script.hideDistances();
    script.runUnderLoad(5);
    for (int index = 0; index < 3; index++) {
      assertNoHonestTimeout();
      long view = 1 + 7L * index;
      script.runUntilAll(script.getBanks(), status -> status.view() == view);
      int sender = LEADERS[3 + index];
      Vote timeout =
          script.simulation.signVote(sender, Statement.forTimeout(0, Instance.MAIN, view));
      script.injectMessage(sender, script.getBanks(), new OrderingMessage.Timeout(timeout, null));
    }

    assertLeaderIsReplacedWithin(TIMEOUTS.unitMillis());
  }

  @Test
  void doublesTheUnitAfterMoreFailuresThanTheFaultBoundAndHalvesItLater() {
    script.hideDistances();
    script.runUnderLoad(5);
    script.dropMessages((_, _, message) -> message instanceof OrderingMessage.Proposal);
    script.runUntilAll(script.getBanks(), status -> status.leader() == LEADERS[3]);
    script.simulation.runFor(TIMEOUTS.getDeadlineMillis(0) * 3 / 2);
    assertThat(script.getStatus(WITNESS).leader()).isEqualTo(LEADERS[3]);
    script.removeFilters();
    script.hideDistances();
    script.simulation.runFor(3 * TIMEOUTS.withBackoff(2).getBackoffDecayMillis());
    int leader = script.getStatus(WITNESS).leader();

    script.dropMessages((_, _, message) -> message instanceof OrderingMessage.Proposal);

    script.simulation.runUntil(
        () -> script.getStatus(WITNESS).leader() != leader, TIMEOUTS.computeCommitBoundMillis(0));
  }

  /** Replay blocks are in no batch, so only their own wait can end this view early. */
  @Test
  void replacesALeaderThatProposesNoReplayBlockWithinTheDeadline() {
    var forked =
        new ScriptedCluster(
            ScriptedCluster.createOptions(7, BankSet.of(4, 5, 6))
                .withConfig(ReplicaConfig.DEFAULT));
    TwinFork fork = TwinFork.startFork(forked);
    Entries.saveCancellations(forked, TwinFork.DISPLACED, Ids.createGatewayId(1, 2), 10);
    fork.healFork();
    List<Message> droppedProposals = new ArrayList<>();
    forked.dropMessages(
        (_, _, message) ->
            message instanceof OrderingMessage.Proposal proposal
                && proposal.block().header().hasFlag(BlockHeader.REPLAY)
                && proposal.block().header().view() == 1
                && droppedProposals.add(message));
    forked.runUntil(() -> !droppedProposals.isEmpty());

    forked.simulation.runUntil(
        () -> forked.getStatus(TwinFork.WINNER).isWritable(), TIMEOUTS.computeCommitBoundMillis(0));
  }

  @Test
  void namesALeaderThatStaysJustInsideTheDeadline() {
    script.runUnderLoad(5);
    assertThat(script.getStatus(WITNESS).reason()).doesNotContain("leader");

    script.delayMessages(1_000, (_, _, message) -> message instanceof OrderingMessage.Proposal);
    script.simulation.runFor(5_000);

    assertThat(script.getStatus(WITNESS).reason()).contains("the leader, bank " + LEADER);
    assertNoHonestTimeout();
  }

  /** Waits of two to three raised units keep the backoff, and the leader, for good. */
  @Test
  void namesASlowLeaderWhileTheBackoffIsRaised() {
    delayCommitsUnderRaisedBackoff();

    script.simulation.runFor(20_000);

    assertThat(script.getStatus(WITNESS).reason()).contains("the leader, bank " + LEADERS[3]);
    assertThat(script.getStatus(WITNESS).nextAction()).contains("ask that bank");
    assertThat(script.getStatus(LEADERS[3]).nextAction()).contains("This replica is that leader");
  }

  @Test
  void namesNoSlowLeaderAfterAShortDelay() {
    delayCommitsUnderRaisedBackoff();
    script.simulation.runFor(1_500);
    script.removeFilters();
    script.hideDistances();

    for (int second = 0; second < 15; second++) {
      script.simulation.runFor(1_000);
      assertThat(script.getStatus(WITNESS).reason()).doesNotContain("the leader");
    }
  }

  @Test
  void replacesALeaderThatKeepsTheBackoffRaised() {
    script.hideDistances();
    script.runUnderLoad(5);
    script.dropMessages(
        (sender, _, message) ->
            sender.getBank() != LEADERS[4] && message instanceof OrderingMessage.Proposal);
    script.delayMessages(
        1_300,
        (sender, _, message) ->
            sender.getBank() == LEADERS[4] && message instanceof OrderingMessage.Proposal);
    script.runUntilAll(script.getBanks(), status -> status.leader() == LEADERS[4]);
    script.simulation.runFor(20_000);
    assertThat(script.getStatus(WITNESS).leader()).isEqualTo(LEADERS[4]);

    script.simulation.runUntil(() -> script.getStatus(WITNESS).leader() == LEADERS[5], 15_000);
    assertThat(script.cluster.getCoverage().getCounts()).containsKey("TIMEOUT_RAISED_BACKOFF");
  }

  /** The faulty replicas are near everyone, and with some near honest ones they form a quorum. */
  @Test
  void commitsWhenFaultyReplicasHideRoundTripsOfThreeSeconds() {
    script.runUnderLoad(5);
    Clusters.setMode(script.simulation, MisbehaviorMode.NO_VOTES);
    script.delayMessages(
        1_500,
        (sender, receiver, _) ->
            !sender.isMalicious()
                && !receiver.isMalicious()
                && (sender.getBank() == WITNESS || receiver.getBank() == WITNESS));
    script.simulation.runFor(30_000);
    long entryCount = script.getStatus(WITNESS).entryCount();

    script.simulation.runFor(30_000);

    assertThat(script.getStatus(WITNESS).entryCount()).isGreaterThan(entryCount + 250);
  }

  /** A replica that is 64 blocks behind restarts its waits, so each lags in turn. */
  @Test
  void replacesACensorThatRushesEmptyBlocksPastTheVoters() {
    var config = new ReplicaConfig(2, 2, 60_000, 300, 5_000, 250, 4_096, 16 << 20);
    var earlyTimeoutScript =
        new ScriptedCluster(
            ScriptedCluster.createOptions(7, BankSet.of(LEADER, LEADERS[4])).withConfig(config));
    earlyTimeoutScript.runUnderLoad(5);
    earlyTimeoutScript.dropMessages(
        (sender, receiver, message) ->
            (receiver.getBank() == LEADER && message instanceof BatchMessage)
                || (sender.isMalicious() && message instanceof OrderingMessage.Timeout));
    BankSet honest = earlyTimeoutScript.cluster.getHonestBanks();

    earlyTimeoutScript.dropMessages(
        (_, receiver, message) -> {
          long turn = earlyTimeoutScript.simulation.getTimeMillis() / 450;
          return honest.contains(receiver.getBank())
              && Math.floorMod(honest.countBelow(receiver.getBank()) - 2 * turn, 5) < 2
              && (message instanceof OrderingMessage.Proposal
                  || message instanceof OrderingMessage.ProposalResponse
                  || message instanceof GossipMessage.Status
                  || ScriptedCluster.hasVote(message, vote -> vote.kind().isBlockVote()));
        });

    earlyTimeoutScript.simulation.runUntil(
        () -> earlyTimeoutScript.getStatus(WITNESS).leader() != LEADER, 5_000);

    assertThat(earlyTimeoutScript.getHeight(WITNESS)).isGreaterThan(200);
  }

  @Test
  void namesALeaderAtTheEdgeOfItsDeadlineAndBoundsItsWaits() {
    script.runUnderLoad(5);
    script.simulation.moveLeadTo(LEADERS[3]);
    var attack = new TimedAttack(script.simulation);

    attack.attackOrdering(new AdversaryCommand.Misbehave(MisbehaviorMode.EDGE_LEADER), 7_000);

    assertThat(script.getStatus(WITNESS).reason()).contains("the leader, bank " + LEADERS[3]);
    assertThat(attack.getLongestWaitMillis())
        .isBetween(TIMEOUTS.getSlowWaitMillis(), TIMEOUTS.computeCommitBoundMillis(0));
  }

  @Test
  void votesForProposalsThatTheLeaderSendsOnlyToOthers() {
    script.runUnderLoad(5);
    script.dropMessages(
        (sender, receiver, message) ->
            sender.getBank() == LEADER
                && receiver.getBank() == WITNESS
                && (message instanceof OrderingMessage.Proposal
                    || message instanceof OrderingMessage.ProposalResponse));
    script.simulation.runUntilCommitted(15);

    // A block that commits without the witness gets no late vote.
    script.cluster.getHosts(MALICIOUS).forEach(Host::crashReplica);
    long height = script.getHeight(WITNESS) + 2;
    script.simulation.runUntil(() -> script.getHeight(WITNESS) >= height + 13, 5_000);

    assertNoHonestTimeout();
    assertThat(
            script.listVotes(
                BankSet.of(WITNESS),
                vote -> vote.kind() == StatementKind.PREPARE && vote.getHeight() > height))
        .hasSizeGreaterThan(10);
    assertThat(script.getStatus(WITNESS).fetchedBytes()).isZero();
  }

  @Test
  void servesABatchToARestartedReplicaThatHadAcknowledgedIt() {
    script.simulation.runUntilCommitted(1);
    Host origin = script.getHost(WITNESS);
    script.cluster.getHosts(MALICIOUS).forEach(Host::crashReplica);
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == WITNESS
                && (message instanceof OrderingMessage.Proposal
                    || message instanceof OrderingMessage.ProposalResponse));
    var content = Entries.createContent(Ids.createGatewayId(0, 1), 0, new Operation.Cancel());
    Entries.submitEntries(origin, List.of(Entries.signEntry(origin, 0, content)));
    script.simulation.runFor(300);

    script.restartBanks(BankSet.of(WITNESS));
    script.removeFilters();

    script.simulation.runUntil(
        () -> Entries.findReceipt(origin, content) != null, TIMEOUTS.computeCommitBoundMillis(1));
  }

  @Test
  void doesNotProposeAgainABatchThatArrivesAfterItsFetchedBlock() {
    script.simulation.runUntilCommitted(1);
    script.delayMessages(
        2_000,
        (_, receiver, message) ->
            receiver.getBank() == LEADERS[1] && message instanceof BatchMessage);
    List<Digest> proposedDigests = new ArrayList<>();
    script.dropMessages(
        (_, receiver, message) -> {
          if (receiver.getBank() == WITNESS && message instanceof OrderingMessage.Proposal sent) {
            proposedDigests.addAll(sent.block().getEntryPayload().batchDigests());
          }
          return false;
        });
    Host origin = script.getHost(WITNESS);
    var content = Entries.createContent(Ids.createGatewayId(0, 1), 0, new Operation.Cancel());
    Entries.submitEntries(origin, List.of(Entries.signEntry(origin, 0, content)));
    script.simulation.runFor(1_200);
    script.simulation.moveLeadTo(LEADERS[1]);
    script.simulation.runFor(3_000);

    assertThat(script.getStatus(LEADERS[1]).fetchedBytes()).isPositive();
    assertThat(proposedDigests).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"JUNK_BATCHES", "UNEQUAL_JUNK", "WITHHELD_JUNK", "WITHHOLD_BATCHES"})
  void keepsAnHonestLeaderAndShortWaitsUnderTheFullAttack(MisbehaviorMode mode) {
    script.runUnderLoad(5);
    var attack = new TimedAttack(script.simulation);

    attack.attackOrdering(new AdversaryCommand.Misbehave(mode), 4_000);

    assertThat(script.cluster.getAdversaryEvents()).contains(new AdversaryEvent.Misbehaved(mode));
    assertThat(attack.getLongestWaitMillis()).isBetween(1L, TIMEOUTS.getSlowWaitMillis());
    assertNoHonestTimeout();
  }

  @ParameterizedTest
  @CsvSource({"CENSOR,1", "CENSOR,2", "SLOW_LEADER,1", "SLOW_LEADER,2", "STARVE_COMMITS,1"})
  void boundsThePauseForEachFaultyLeaderInARow(MisbehaviorMode mode, int leadingCount) {
    script.runUnderLoad(5);
    script.simulation.moveLeadTo(LEADERS[3]);
    var attack = new TimedAttack(script.simulation);

    attack.attackOrdering(new AdversaryCommand.Misbehave(mode, 1, MALICIOUS, leadingCount), 7_000);

    assertThat(script.cluster.getAdversaryEvents()).contains(new AdversaryEvent.Misbehaved(mode));
    assertThat(attack.getLongestWaitMillis())
        .isLessThan(TIMEOUTS.computeCommitBoundMillis(leadingCount - 1));
    assertThat(script.getStatus(WITNESS).leader()).isNotEqualTo(LEADERS[3]);
  }

  /** Without the faulty seats, fewer than a quorum can have the batch from its origin. */
  @Test
  void replacesALeaderThatCensorsAnOriginWhichLacksALink() {
    script.hideDistances();
    script.simulation.runUntilCommitted(3);
    script.simulation.moveLeadTo(LEADERS[3]);
    int origin = LEADERS[1];
    script.dropMessages(
        (sender, receiver, message) ->
            message instanceof BatchMessage
                && (receiver.isMalicious()
                    || (sender.getBank() == origin && receiver.getBank() == WITNESS)));
    long startMillis = script.simulation.getTimeMillis();

    script
        .getHost(origin)
        .callReplica(replica -> replica.submitBatch(Forgery.createJunkBatch(0, origin, 1, 0)));

    script.simulation.runUntil(
        () -> script.getStatus(WITNESS).leader() != LEADERS[3],
        TIMEOUTS.getRelayGraceMillis() + TIMEOUTS.computeCommitBoundMillis(0));
    assertThat(script.simulation.getTimeMillis() - startMillis)
        .isGreaterThan(TIMEOUTS.getRelayGraceMillis() + TIMEOUTS.getDeadlineMillis(0));
  }

  private void assertLeaderIsReplacedWithin(long timeoutMillis) {
    long view = script.getStatus(WITNESS).view();
    MemoryDisk disk = script.getHost(WITNESS).getDisk();
    script.simulation.runUntil(
        () ->
            script.getStatus(WITNESS).leader() == LEADERS[1]
                && disk.getHeader(disk.getCommittedTip()).view() > view,
        timeoutMillis);
  }

  private static Heartbeat reportStalledDisk(Heartbeat sent) {
    return new Heartbeat(
        new Heartbeat.State(
            0, Instance.MAIN, false, false, false, Integer.MAX_VALUE, 0, false, Integer.MAX_VALUE),
        sent.wallClockMillis(),
        sent.acknowledgements());
  }

  private void setUnequalDistances() {
    BankSet near = BankSet.of(LEADERS[1], LEADERS[2], LEADERS[3], LEADERS[4]);
    List<BankSet> sites =
        List.of(
            near,
            BankSet.of(LEADERS[1], LEADERS[2], LEADERS[5]),
            BankSet.of(LEADERS[3], LEADERS[4], WITNESS));
    for (Host sender : script.cluster.getHosts()) {
      for (Host receiver : script.cluster.getHosts()) {
        boolean isNear =
            sites.stream()
                .anyMatch(
                    site -> site.contains(sender.getBank()) && site.contains(receiver.getBank()));
        script.simulation.getNetwork().setDelay(sender, receiver, isNear ? 10 : 50);
      }
    }
  }

  private void assertNoHonestTimeout() {
    assertThat(script.listHonestVotes(vote -> vote.kind() == StatementKind.TIMEOUT)).isEmpty();
  }

  private void delayCommitsUnderRaisedBackoff() {
    script.hideDistances();
    script.runUnderLoad(5);
    script.dropMessages((_, _, message) -> message instanceof OrderingMessage.Proposal);
    script.runUntilAll(script.getBanks(), status -> status.leader() == LEADERS[3]);
    script.removeFilters();
    script.hideDistances();
    script.delayMessages(
        1_250,
        (_, _, message) ->
            ScriptedCluster.hasVote(message, vote -> vote.kind() == StatementKind.COMMIT));
  }
}
