package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter;

/** Scripted recoveries and governance. */
class EpochChangeCaseTest {
  private static final BankSet TEN = BankSet.of(1, 3, 4, 6, 9, 11, 14, 16, 18, 21);

  @Test
  void excludesFourProvenFaultyReplicasWithoutAReversal() {
    var simulation = Clusters.startCluster(1, 31, TEN);
    Clusters.setMode(simulation, MisbehaviorMode.SILENT);
    simulation.setMisbehavior(
        BankSet.of(1, 3, 4, 6), new AdversaryCommand.Misbehave(MisbehaviorMode.EQUIVOCATE));
    simulation.runUntil(() -> simulation.getMonitor().getEpochChangeCount() == 1, 60_000);

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.getStatus(0).committee().getSize()).isEqualTo(27);
  }

  @Test
  void accusesNobodyWhileFourteenAreSilent() {
    var simulation = Clusters.startCluster(1, 31, Clusters.FOURTEEN);
    Clusters.setMode(simulation, MisbehaviorMode.SILENT);
    simulation.runFor(20_000);
    assertThat(simulation.getStatus(0).state()).isEqualTo(ReplicaState.NO_QUORUM);
    assertThat(simulation.getStatus(0).unreachable()).isEqualTo(Clusters.FOURTEEN);

    Clusters.setMode(simulation, MisbehaviorMode.NONE);
    simulation.runUntilCommitted(3);
    assertThat(simulation.getMonitor().getProvenBanks()).isEqualTo(BankSet.EMPTY);
  }

  @Test
  void rekeysFifteenSeatsUnderLoad() {
    var simulation = Clusters.startCluster(1, 31, TEN);
    Clusters.setMode(simulation, MisbehaviorMode.CENSOR);
    var governanceDriver = simulation.getGovernanceDriver();
    var seats =
        simulation.getCluster().getHonestHosts().stream()
            .limit(15)
            .map(host -> governanceDriver.rekeyReplica(host, 0))
            .toList();
    simulation.runUntilCommitted(2);
    governanceDriver.submitChange(0, seats);
    simulation.runUntil(() -> simulation.getMonitor().getEpochChangeCount() == 1, 60_000);

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.getStatus(0).committee().getKeys(0))
        .containsExactly(simulation.getHost(0).getReplicaKeys().getLast().getPublicKey());
  }

  @Test
  void waiverNeedsAllOfItsSeats() {
    var simulation = Clusters.startCluster(1, 7, BankSet.of(5, 6));
    Clusters.setMode(simulation, MisbehaviorMode.SILENT);
    simulation.getGovernanceDriver().submitChange(0, List.of());
    simulation.runFor(2_000);
    simulation.getHost(4).pauseReplica(20_000);
    simulation.getGovernanceDriver().submitWaiver(0, BankSet.of(0, 1, 2, 3, 4));
    simulation.runFor(19_000);
    assertThat(simulation.getMonitor().getEpochChangeCount()).isZero();

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.getMonitor().getEpochChangeCount()).isEqualTo(1);
  }

  @Test
  void readmitsExcludedBanksWithoutFreezingAgain() {
    var simulation = Clusters.startForkedCluster(1);
    simulation.finishRun();
    var governanceDriver = simulation.getGovernanceDriver();
    governanceDriver.submitChange(
        1,
        IntStream.of(4, 5, 6).mapToObj(bank -> governanceDriver.addCleanMachine(bank, 1)).toList());
    simulation.runUntil(() -> simulation.getMonitor().getEpochChangeCount() == 2, 30_000);
    simulation.runUntilCommitted(20);

    assertThat(simulation.finishRun()).isNotEmpty();
    assertThat(simulation.getStatus(0).epoch()).isEqualTo(2);
    assertThat(simulation.getStatus(0).committee().getSize()).isEqualTo(7);
  }

  @Test
  void freshSeatsReplaceKeysThatOnlyStaySilent() {
    var simulation = Clusters.startCluster(1, 7, BankSet.of(4, 5, 6));
    Clusters.setMode(simulation, MisbehaviorMode.SILENT);
    var governanceDriver = simulation.getGovernanceDriver();
    var seats =
        IntStream.of(4, 5, 6).mapToObj(bank -> governanceDriver.addCleanMachine(bank, 0)).toList();
    simulation.runFor(10_000);
    assertThat(simulation.getStatus(0).state()).isEqualTo(ReplicaState.NO_QUORUM);

    governanceDriver.submitChange(0, seats);
    simulation.runUntil(() -> simulation.getMonitor().getEpochChangeCount() == 1, 60_000);
    assertThat(simulation.finishRun()).isEmpty();
  }

  @Test
  void recoversFromASecondForkByTheUnprovenAccomplices() {
    var malicious = BankSet.of(IntStream.range(11, 31).toArray());
    var accomplices = BankSet.of(IntStream.range(11, 20).toArray());
    var firstSide = BankSet.of(0);
    var simulation = Clusters.startCluster(1, 31, malicious);
    var honest = simulation.getCluster().getHonestBanks();
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.CROSS_VIEW, malicious, firstSide, honest.subtract(firstSide), accomplices));
    simulation.runUntil(simulation.getMonitor()::hasForked, 30_000);
    assertThat(simulation.finishRun()).isNotNull();

    simulation.getCluster().setTransferRate(2);
    firstSide = BankSet.of(0, 1, 2, 3, 4);
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.SAME_VIEW, accomplices, firstSide, honest.subtract(firstSide), BankSet.EMPTY));
    simulation.runUntil(() -> simulation.getMonitor().hasForked(1), 30_000);
    simulation.runFor(3_000);

    assertThat(simulation.finishRun()).isNotEmpty();
    assertThat(simulation.getStatus(0).committee().getBanks()).isEqualTo(honest);
  }

  @Test
  void provesAReceiptThatIsPresentedAfterItsEpochHasClosed() {
    var malicious = BankSet.of(4, 5, 6);
    var simulation = Clusters.startCluster(1, 7, malicious);
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.HIDDEN_CERTIFICATE,
            malicious,
            BankSet.of(0, 1),
            BankSet.of(2, 3),
            BankSet.EMPTY));
    simulation.runUntil(simulation.getMonitor()::hasForked, 30_000);
    simulation.healNetwork();
    simulation.getGovernanceDriver().submitChange(0, List.of());
    simulation.runUntil(() -> simulation.getMonitor().getEpochChangeCount() == 1, 30_000);
    simulation.runUntilCommitted(3);
    assertThat(simulation.getMonitor().getProvenBanks()).isEqualTo(BankSet.EMPTY);

    assertThat(simulation.finishRun()).isNotEmpty();
    assertThat(simulation.getMonitor().getProvenBanks()).isEqualTo(malicious);
  }

  @Test
  void finishesDespiteAReportThatCitesABlockThatNobodyServes() {
    var simulation = Clusters.startCluster(1, 7, BankSet.of(6));
    Clusters.setMode(simulation, MisbehaviorMode.SILENT);
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) ->
                !sender.isMalicious() && message instanceof GossipMessage.ReportMessage
                    ? MessageFilter.Verdict.HOLD
                    : MessageFilter.Verdict.DELIVER);
    simulation.getGovernanceDriver().submitChange(0, List.of());
    simulation.runFor(500);
    var unknown =
        new Statement(
            StatementKind.PREPARE,
            0,
            Instance.MAIN,
            new Rank(1L << 40, 1L << 40),
            Digest.ZERO,
            Rank.ZERO,
            false,
            Digest.ZERO);
    var body =
        new Report.Body(
            0,
            BankSet.EMPTY,
            null,
            null,
            null,
            List.of(simulation.signCertificate(BankSet.of(2, 3, 4, 5, 6), unknown)));
    simulation.injectMessage(
        6,
        simulation.getCluster().getHonestBanks(),
        new GossipMessage.ReportMessage(
            new Report(body, 6, simulation.signVote(6, body.createStatement()).signature())));
    simulation.runFor(500);
    assertThat(simulation.getStatus(0).recovery().signers().contains(6)).isTrue();

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(
            simulation.getCluster().getNewestHistory().getRecords().getFirst().decision().reports())
        .noneMatch(report -> report.bank() == 6);
  }

  /** Five seats remain, of which three are honest, one is proven and one is silent. */
  @Test
  void needsAWaiverWhenAnUnprovenSeatBlocksAReducedCommittee() {
    var simulation = Clusters.startCluster(1, 7, BankSet.of(3, 4, 5, 6));
    var equivocate = new AdversaryCommand.Misbehave(MisbehaviorMode.EQUIVOCATE);
    simulation.setMisbehavior(BankSet.of(3, 4), equivocate);
    simulation.runUntil(() -> simulation.getStatus(0).committee().getSize() == 5, 30_000);
    simulation.runUntilCommitted(3);
    simulation.setMisbehavior(
        BankSet.of(6), new AdversaryCommand.Misbehave(MisbehaviorMode.SILENT));
    simulation.setMisbehavior(BankSet.of(5), equivocate);
    simulation.runFor(30_000);
    assertThat(simulation.getStatus(0).recovery().waitingFor()).isEqualTo(BankSet.of(6));

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.hasNeededWaiver()).isTrue();
  }

  @Test
  void needsAWaiverWhenAMaliciousSeatStopsSigningInACommitteeChange() {
    var simulation = Clusters.startCluster(1, 4, BankSet.of(3));
    simulation.getHost(3).crashReplica();
    simulation.getGovernanceDriver().submitChange(0, List.of());
    simulation.runFor(30_000);
    assertThat(simulation.getStatus(0).recovery().waitingFor()).isEqualTo(BankSet.of(3));

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.hasNeededWaiver()).isTrue();
  }

  @Test
  void dropsACheckpointThatTwentyMaliciousReplicasHaveReverted() {
    var simulation = Clusters.startCluster(1, 31, BankSet.of(IntStream.range(11, 31).toArray()));
    var twins = simulation.startTwins(BankSet.of(0, 1, 2, 3, 4), BankSet.of(5, 6, 7, 8, 9, 10));
    simulation.runUntil(simulation.getMonitor()::hasForked, 30_000);
    long forkHeight = simulation.getStatus(0).committedTip().height() + 3;
    simulation.runUntil(
        () ->
            IntStream.of(0, 5)
                .allMatch(bank -> simulation.getStatus(bank).checkpointHeight() > forkHeight),
        30_000);
    var checkpointIds =
        IntStream.of(0, 5).mapToObj(bank -> findCheckpointId(simulation.getHost(bank))).toList();
    twins.forEach(Host::crashReplica);
    simulation.healNetwork();

    // A proof that arrives after the decision closes epoch 1 too.
    var hosts = simulation.getCluster().getHonestHosts();
    simulation.runUntil(
        () -> {
          assertThat(hosts)
              .as("each checkpoint is on the chain of its replica")
              .allMatch(host -> isCommitted(host, findCheckpointId(host)));
          return hosts.stream()
              .map(host -> host.getReplica().getHead())
              .allMatch(head -> head.history().getEpoch() > 0 && !head.isStale());
        },
        60_000);
    assertThat(checkpointIds).anyMatch(id -> !isCommitted(simulation.getHost(0), id));
    assertThat(simulation.finishRun()).isNotNull();
  }

  /** Returns the genesis block's id if {@code host} has no checkpoint. */
  private static BlockId findCheckpointId(Host host) {
    var head = host.getReplica().getHead();
    return head.checkpoint() == null
        ? head.history().getStartHeader(0).computeId()
        : head.checkpoint().checkpoint().getBlockId();
  }

  private static boolean isCommitted(Host host, BlockId id) {
    return id.height() == 0 || Branch.isCommitted(host.getDisk(), id);
  }
}
