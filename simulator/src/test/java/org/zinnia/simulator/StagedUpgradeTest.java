package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.release.Release;
import org.zinnia.protocol.release.UpgradeApproval;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter;
import org.zinnia.simulator.world.Trace;

class StagedUpgradeTest {
  /** The system properties {@code seed} and {@code seedCount} select other runs. */
  private static final long FIRST_SEED = Long.getLong("seed", 1);

  private static final long SEED_COUNT = Long.getLong("seedCount", 6);
  private static final BankSet ALL_BANKS = BankSet.of(0, 1, 2, 3, 4, 5, 6);
  private static final long TIMEOUT_MILLIS = 60_000;

  private Simulation simulation;
  private UpgradeDriver driver;

  static LongStream listSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
  }

  static LongStream listRaceSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + 3 * SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @ValueSource(longs = 58) // A replica loses power 341 ms after it has accepted evidence.
  void keepsEveryInvariantIfTheUpgradeMeetsRandomFaultsAndForks(long seed) {
    simulation =
        new Simulation(
            RandomScenario.createOptions(seed, null, null),
            Boolean.getBoolean("trace") ? Trace.Level.EVENTS : Trace.Level.OFF,
            System.out::println);
    driver = new UpgradeDriver(simulation);
    Cluster cluster = simulation.getCluster();
    RandomGenerator random = cluster.getRandom();
    long approvalMillis = random.nextInt(500, 12_000);
    for (Host host : cluster.getHosts()) {
      driver.setStagingMillis(host, approvalMillis + random.nextInt(-24_000, 6_000));
    }
    cluster.getScheduler().scheduleAfter(approvalMillis, driver::approveUpgrade);

    new RandomScenario(simulation)
        .runRestartTolerantScript(
            () -> {
              simulation.healNetwork();
              simulation.restoreHonestHosts();
              waitForSwitch(cluster.getHonestHosts());
            });
  }

  @Test
  void commitsWithoutTwoUnstagedSeatsWhichSayWhyAndCatchUpLater() {
    startCluster();
    List<Host> lateHosts = simulation.getCluster().getHosts(BankSet.of(5, 6));
    lateHosts.forEach(host -> driver.setStagingMillis(host, Long.MAX_VALUE));
    simulation.getHost(6).crashReplica();

    driver.approveUpgrade();
    waitForSwitch(simulation.getCluster().getHosts(BankSet.of(0, 1, 2, 3, 4)));
    simulation.getHost(6).startReplica();
    long height = simulation.getStatus(0).committedTip().height() + 20;
    simulation.runUntil(
        () -> simulation.getStatus(0).committedTip().height() > height, TIMEOUT_MILLIS);

    for (Host host : lateHosts) {
      ReplicaStatus status = host.getReplica().getStatus();
      assertThat(status.isSigning()).isFalse();
      assertThat(status.reason()).contains("approved protocol version");
      assertThat(status.nextAction()).contains("zinnia node stage");
      driver.setStagingMillis(host, 0);
    }
    waitForSwitch(lateHosts);
    assertThat(simulation.finishRun()).isNotNull();
    assertThat(simulation.getStatus(6).isSigning()).isTrue();
  }

  @Test
  void signsNothingOnceApprovedEvenAfterARestart() {
    startCluster();
    List<Host> hosts = simulation.getCluster().getHosts();
    hosts.forEach(host -> driver.setStagingMillis(host, Long.MAX_VALUE));
    UpgradeApproval approval = driver.signApproval(ALL_BANKS);
    simulation.getHost(0).callReplica(replica -> replica.submitUpgrade(approval));
    simulation.runFor(2_000);
    List<Message> votes = new ArrayList<>();
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof OrderingMessage.VoteMessage
                  || message instanceof OrderingMessage.Proposal) {
                votes.add(message);
              }
              return MessageFilter.Verdict.DELIVER;
            });

    hosts.forEach(Host::crashReplica);
    hosts.forEach(Host::startReplica);
    simulation.runFor(15_000);

    assertThat(votes).isEmpty();
  }

  @Test
  void refusesAnApprovalBelowTheAdminQuorumAlsoWithRepeatedSignatures() {
    startCluster();
    UpgradeApproval partial = driver.signApproval(BankSet.of(0, 1, 2, 3));
    List<AdminSignature> signatures = new ArrayList<>(partial.signatures());
    signatures.addAll(partial.signatures());
    var repeated = new UpgradeApproval(0, partial.protocolVersion(), BankSet.EMPTY, signatures);

    assertThatThrownBy(() -> simulation.getHost(0).getReplica().submitUpgrade(repeated))
        .hasMessageContaining("4 admin keys of epoch 0 have signed the upgrade, 5 required");
    assertThat(simulation.getStatus(0).isSigning()).isTrue();
  }

  @Test
  void ignoresAnApprovalWhoseRevocationItHasMissed() {
    startCluster();
    UpgradeApproval approval = driver.signApproval(ALL_BANKS);
    Host lateHost = simulation.getHost(6);
    driver.setStagingMillis(lateHost, Long.MAX_VALUE);
    lateHost.crashReplica();
    simulation.getGovernanceDriver().submitChange(0, List.of());
    simulation.runUntil(() -> simulation.getStatus(0).epoch() == 1, TIMEOUT_MILLIS);
    simulation.runUntilCommitted(3);

    lateHost.startReplica();
    lateHost.callReplica(replica -> replica.submitUpgrade(approval));
    assertThat(lateHost.getUpgradeStatus().confirmedVersion()).isNull();

    simulation.runUntilCommitted(10);
    assertThat(simulation.getCluster().getHosts())
        .allMatch(host -> host.getRelease().equals(Release.CURRENT))
        .allMatch(host -> host.getReplica().getStatus().isSigning());
  }

  /** Seats 0 and 1 are faulty. Seat 6 is down during the change, and then cut off. */
  @Test
  void keepsItsReleaseIfFaultySeatsReplayAnApprovalWhoseRevocationItHasMissed() {
    startCluster();
    Cluster cluster = simulation.getCluster();
    UpgradeApproval approval = driver.signApproval(ALL_BANKS);
    Host lateHost = simulation.getHost(6);
    lateHost.crashReplica();
    simulation.getGovernanceDriver().submitChange(0, List.of());
    simulation.runUntil(() -> simulation.getStatus(0).epoch() == 1, TIMEOUT_MILLIS);
    simulation.runUntilCommitted(3);
    simulation
        .getNetwork()
        .partitionHosts(cluster.getHosts(BankSet.of(0, 1, 2, 3, 4, 5)), List.of(lateHost), false);
    lateHost.startReplica();

    cluster
        .getHosts(BankSet.of(0, 1))
        .forEach(peer -> UpgradeDriver.refuseDial(lateHost, peer, approval));
    simulation.runFor(10_000);

    assertThat(lateHost.getRelease()).isEqualTo(Release.CURRENT);
    assertThat(lateHost.getUpgradeStatus().confirmedVersion()).isNull();
    simulation.healNetwork();
    simulation.runUntilCommitted(10);
    assertThat(simulation.getStatus(6).isSigning()).isTrue();
  }

  /** One seat adopts the revoking decision. The others have voted for it, and lose power. */
  @Test
  void keepsItsReleaseIfTheApprovalArrivesBetweenTheRevokingDecisionAndItsAdoption() {
    startCluster(1, 4);
    List<Host> hosts = simulation.getCluster().getHosts();
    Host decidingHost = hosts.getFirst();
    List<Host> voters = hosts.subList(1, 4);
    UpgradeApproval approval = driver.signApproval(BankSet.of(0, 1, 2, 3));
    AtomicBoolean hasSentCommitVote = new AtomicBoolean();
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              if (sender == decidingHost
                  && message instanceof OrderingMessage.VoteMessage(Vote vote)
                  && vote.statement().instance() == Instance.EPOCH_CHANGE
                  && vote.statement().kind() == StatementKind.COMMIT) {
                hasSentCommitVote.set(true);
              }
              return sender == decidingHost && hasSentCommitVote.get()
                  ? MessageFilter.Verdict.DROP
                  : MessageFilter.Verdict.DELIVER;
            });
    simulation.getGovernanceDriver().submitChange(0, List.of());
    simulation.runUntil(() -> simulation.getStatus(0).epoch() == 1, TIMEOUT_MILLIS);
    hosts.forEach(Host::crashReplica);
    simulation.getNetwork().removeFilters();
    voters.forEach(Host::startReplica);
    simulation.runFor(5_000);
    assertThat(voters).allMatch(voter -> voter.getReplica().getStatus().epoch() == 0);

    voters.forEach(voter -> UpgradeDriver.deliverApproval(voter, approval));
    simulation.runFor(10_000);
    decidingHost.startReplica();

    assertThat(hosts).allMatch(host -> host.getRelease().equals(Release.CURRENT));
    simulation.runUntilCommitted(10);
    assertThat(hosts).allMatch(host -> host.getReplica().getStatus().epoch() == 1);
  }

  /** The two documents reach different seats, on links with different delays. */
  @ParameterizedTest
  @MethodSource("listRaceSeeds")
  void endsOnOneReleaseIfTheApprovalRacesWithItsRevocation(long seed) {
    startCluster(seed, 7);
    Cluster cluster = simulation.getCluster();
    RandomGenerator random = cluster.getRandom();
    List<Host> hosts = cluster.getHosts();
    hosts.forEach(
        sender ->
            hosts.forEach(
                receiver ->
                    simulation.getNetwork().setDelay(sender, receiver, random.nextInt(1, 150))));
    UpgradeApproval approval = driver.signApproval(ALL_BANKS);
    CommitteeChange change = simulation.getGovernanceDriver().signChange(0, List.of());

    cluster
        .getScheduler()
        .scheduleAfter(
            random.nextInt(200), () -> UpgradeDriver.deliverApproval(hosts.getFirst(), approval));
    simulation.runFor(100);
    hosts.getLast().callReplica(replica -> replica.submitCommitteeChange(change));
    simulation.runFor(20_000);

    assertThat(hosts.stream().map(Host::getRelease).distinct()).hasSize(1);
    simulation.runUntilCommitted(10);
    assertThat(hosts).allMatch(host -> host.getReplica().getStatus().isSigning());
  }

  /** A late node also knows such a change if its trust anchor is newer than the upgrade. */
  @Test
  void followsTheOtherSeatsAlthoughItKnowsACommitteeChangeAfterTheApproval() {
    startCluster();
    Cluster cluster = simulation.getCluster();
    UpgradeApproval approval = driver.signApproval(ALL_BANKS);
    Host lateHost = simulation.getHost(6);
    driver.setStagingMillis(lateHost, Long.MAX_VALUE);
    simulation.getGovernanceDriver().submitChange(0, List.of());
    simulation.runUntil(() -> simulation.getStatus(6).epoch() == 1, TIMEOUT_MILLIS);

    cluster
        .getHosts(BankSet.of(0, 1, 2))
        .forEach(peer -> UpgradeDriver.refuseDial(lateHost, peer, approval));
    simulation.runUntilCommitted(10);

    assertThat(simulation.getStatus(6).isSigning()).isTrue();
    assertThat(simulation.getStatus(6).nextAction()).contains("zinnia node stage");
    driver.setStagingMillis(lateHost, 0);
    waitForSwitch(List.of(lateHost));
  }

  @Test
  void switchesLateAfterEveryOtherSeatHasLostItsData() {
    startCluster();
    Host lateHost = simulation.getHost(6);
    List<Host> others = simulation.getCluster().getHosts(ALL_BANKS.subtract(BankSet.of(6)));
    lateHost.crashReplica();
    UpgradeDriver.deliverApproval(simulation.getHost(0), driver.signApproval(ALL_BANKS));
    waitForSwitch(others);

    for (Host host : others) {
      host.crashReplica();
      host.replaceDisk(new MemoryDisk(host.getDisk().getSignerState()));
      host.startReplica();
      simulation.runUntil(() -> host.getReplica().getStatus().isSigning(), TIMEOUT_MILLIS);
    }
    lateHost.startReplica();

    waitForSwitch(List.of(lateHost));
  }

  private void startCluster() {
    startCluster(1, 7);
  }

  private void startCluster(long seed, int seatCount) {
    simulation = Clusters.startCluster(new ClusterOptions(seed, seatCount, BankSet.EMPTY));
    driver = new UpgradeDriver(simulation);
    simulation.runUntilCommitted(3);
  }

  private void waitForSwitch(List<Host> hosts) {
    simulation.runUntil(
        () ->
            hosts.stream()
                .allMatch(host -> host.isRunning() && host.getRelease().equals(UpgradeDriver.NEXT)),
        TIMEOUT_MILLIS);
  }
}
