package org.zinnia.simulator.adversary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.zinnia.simulator.Clusters.EIGHT_HONEST;
import static org.zinnia.simulator.Clusters.FOURTEEN;
import static org.zinnia.simulator.Clusters.NINE_HONEST;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.engine.LeaderSchedule;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter;
import org.zinnia.simulator.world.SimulatedConsortium;
import org.zinnia.simulator.world.SimulatedGateway;

/** The forks of the example scenarios, at 31 replicas. */
class ForkModeTest {
  @ParameterizedTest
  @EnumSource(names = {"SAME_VIEW", "CROSS_VIEW"})
  void keepsBothSidesCommittingWithoutEvidenceUntilHealed(ForkMode mode) {
    var simulation = Clusters.startCluster(1, 31, FOURTEEN);
    var sidesByView = recordVotedSides(simulation);
    simulation.startFork(
        new AdversaryCommand.Fork(mode, FOURTEEN, NINE_HONEST, EIGHT_HONEST, BankSet.EMPTY));
    simulation.runFor(Adversary.PARTITION_DEADLINE_MILLIS);
    sidesByView.clear();
    simulation.runUntil(simulation.getMonitor()::hasForked, 15_000);
    for (int round = 0; round < 3; round++) {
      long firstCount = simulation.getStatus(0).entryCount();
      long secondCount = simulation.getStatus(2).entryCount();
      simulation.runFor(5_000);
      assertThat(simulation.getStatus(0).entryCount()).isGreaterThan(firstCount);
      assertThat(simulation.getStatus(2).entryCount()).isGreaterThan(secondCount);
    }
    spendBalancesOnBothSides(simulation);
    assertThat(simulation.getMonitor().getProvenBanks()).isEqualTo(BankSet.EMPTY);
    assertThat(sidesByView.values().stream().filter(sides -> sides.size() == 2))
        .hasSize(mode == ForkMode.SAME_VIEW ? 1 : 0);

    simulation.healNetwork();
    Clusters.setMode(simulation, MisbehaviorMode.SILENT);

    assertThat(simulation.finishRun()).containsKeys(Disposition.REPLAYED, Disposition.REVERTED);
    assertThat(simulation.getStatus(0).committee().getSize()).isBetween(17, 20);
  }

  @Test
  void commitsOneViewOnBothSidesEvenIfTheFirstCommitsAtOnce() {
    var malicious = BankSet.of(1, 3, 5);
    for (long seed = 1; seed <= 10; seed++) {
      var simulation =
          Clusters.startCluster(
              new ClusterOptions(seed, 7, malicious, ReplicaConfig.DEFAULT, 1, true));
      long commonView = simulation.getStatus(0).view();
      simulation.startFork(
          new AdversaryCommand.Fork(
              ForkMode.SAME_VIEW, malicious, BankSet.of(0, 2), BankSet.of(4, 6), BankSet.EMPTY));
      simulation.runUntil(simulation.getMonitor()::hasForked, 15_000);

      assertFirstNewViewsAreEqual(simulation, 0, 4, commonView);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void commitsOneViewOnBothSidesEvenIfOneTimesOutBeforeTheProposal(int delayedBank) {
    var malicious = BankSet.of(1, 3);
    var simulation =
        Clusters.startCluster(new ClusterOptions(1, 4, malicious, ReplicaConfig.DEFAULT, 1, true));
    long commonView = simulation.getStatus(0).view();
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.SAME_VIEW, malicious, BankSet.of(0), BankSet.of(2), BankSet.EMPTY));
    simulation.runFor(Adversary.PARTITION_DEADLINE_MILLIS);
    var network = simulation.getNetwork();
    network.addFilter(
        (_, receiver, message) ->
            message instanceof OrderingMessage.Proposal && receiver.getBank() == delayedBank
                ? MessageFilter.Verdict.HOLD
                : MessageFilter.Verdict.DELIVER);
    simulation.runFor(6_000);

    network.removeFilters();
    network.releaseHeldMessages();
    simulation.runUntil(simulation.getMonitor()::hasForked, 30_000);

    assertFirstNewViewsAreEqual(simulation, 0, 2, commonView);
  }

  @Test
  void commitsOneViewOnBothSidesEvenIfAMaliciousReplicaStartsInALaterView() {
    var malicious = BankSet.of(1, 3, 5);
    var simulation =
        Clusters.startCluster(new ClusterOptions(1, 7, malicious, ReplicaConfig.DEFAULT, 1, true));
    // Replica 5 gets the command while it is still in the view before that of leader 1.
    var history = simulation.getCluster().getGenesisHistory();
    var schedule = new LeaderSchedule(history.getChainId(), 0, history.getCommittee().getBanks());
    long firstView =
        LongStream.rangeClosed(1, 7).filter(view -> schedule.getLeader(view) == 1).sum();
    simulation.moveLeadTo(schedule.getLeader(firstView - 1));
    var network = simulation.getNetwork();
    network.addFilter(
        (_, receiver, _) ->
            receiver.getBank() == 5 ? MessageFilter.Verdict.HOLD : MessageFilter.Verdict.DELIVER);
    simulation
        .getHost(simulation.getStatus(0).leader())
        .callReplica(replica -> replica.setDeclining(true));
    simulation.runUntil(() -> simulation.getStatus(0).leader() == 1, 10_000);
    long commonView = simulation.getStatus(0).view();

    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.SAME_VIEW, malicious, BankSet.of(0, 2), BankSet.of(4, 6), BankSet.EMPTY));
    simulation.runFor(2_000);
    network.removeFilters();
    network.releaseHeldMessages();
    simulation.runUntil(simulation.getMonitor()::hasForked, 30_000);

    assertFirstNewViewsAreEqual(simulation, 0, 4, commonView);
  }

  @Test
  void commitsOneViewOnBothSidesEvenIfTheFirstTimesOutOfItWhileTheSecondWaits() {
    var malicious = BankSet.of(1, 3, 5, 6);
    var secondSide = BankSet.of(2, 4);
    var simulation =
        Clusters.startCluster(new ClusterOptions(1, 7, malicious, ReplicaConfig.DEFAULT, 1, true));
    long commonView = simulation.getStatus(0).view();
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.SAME_VIEW, malicious, BankSet.of(0), secondSide, BankSet.EMPTY));
    simulation.runFor(Adversary.PARTITION_DEADLINE_MILLIS);
    var network = simulation.getNetwork();
    MessageFilter secondSideFilter =
        (_, receiver, message) ->
            message instanceof OrderingMessage.Proposal && secondSide.contains(receiver.getBank())
                ? MessageFilter.Verdict.DROP
                : MessageFilter.Verdict.DELIVER;
    network.addFilter(secondSideFilter);
    network.addFilter(
        (_, receiver, message) ->
            message instanceof OrderingMessage.Proposal && receiver.getBank() == 0
                ? MessageFilter.Verdict.HOLD
                : MessageFilter.Verdict.DELIVER);
    // Long enough for timeouts, but not for the last block of the view.
    simulation.runUntil(
        () ->
            simulation.getCluster().getAdversaryEvents().stream()
                .anyMatch(AdversaryEvent.SideSigned.class::isInstance),
        15_000);
    simulation.runFor(2_500);
    network.removeFilters();
    network.addFilter(secondSideFilter);
    network.releaseHeldMessages();
    simulation.runFor(8_000);
    network.removeFilters();
    simulation.runUntil(simulation.getMonitor()::hasForked, 30_000);

    assertFirstNewViewsAreEqual(simulation, 0, 2, commonView);
  }

  /** Without pending entries, the second side does not time out a leader that sends heartbeats. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void commitsOneViewOnBothSidesEvenIfTheSecondTimesOutBeforeTheAgreement(int leader) {
    var malicious = BankSet.of(0, 1, 2);
    for (long seed = 1; seed <= 5; seed++) {
      var simulation =
          Clusters.startCluster(
              new ClusterOptions(seed, 7, malicious, ReplicaConfig.DEFAULT, 1, true));
      simulation.moveLeadTo(leader);
      simulation.getCluster().setTransferRate(0);
      simulation.runFor(1_000);
      long commonView = simulation.getStatus(leader).view();

      simulation.startFork(
          new AdversaryCommand.Fork(
              ForkMode.SAME_VIEW, malicious, BankSet.of(3, 4), BankSet.of(5, 6), BankSet.EMPTY));
      simulation.runUntil(simulation.getMonitor()::hasForked, 60_000);

      assertFirstNewViewsAreEqual(simulation, 3, 5, commonView);
    }
  }

  /** A side that reached its view limit in the shared view would refuse the proposal. */
  @ParameterizedTest
  @CsvSource({"5, 6, 0", "5, 6, 1500", "3, 4, 0", "3, 4, 1500"})
  void commitsOneViewOnBothSidesEvenIfOneIsDelayedBeyondTheViewLimit(
      int firstDelayedBank, int secondDelayedBank, int startMillis) {
    var malicious = BankSet.of(0, 1, 2);
    var delayed = BankSet.of(firstDelayedBank, secondDelayedBank);
    var simulation =
        Clusters.startCluster(new ClusterOptions(1, 7, malicious, ReplicaConfig.DEFAULT, 1, true));
    long commonView = simulation.getStatus(3).view();
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.SAME_VIEW, malicious, BankSet.of(3, 4), BankSet.of(5, 6), BankSet.EMPTY));
    simulation.runFor(startMillis);
    var network = simulation.getNetwork();
    network.addFilter(
        (_, receiver, _) ->
            delayed.contains(receiver.getBank())
                ? MessageFilter.Verdict.HOLD
                : MessageFilter.Verdict.DELIVER);
    simulation.runFor(25_000);
    network.removeFilters();
    network.releaseHeldMessages();

    simulation.runUntil(simulation.getMonitor()::hasForked, 60_000);

    assertFirstNewViewsAreEqual(simulation, 3, 5, commonView);
  }

  @Test
  void hidesTheCertificateUntilItIsPresented() {
    var simulation = Clusters.startCluster(2, 31, FOURTEEN);
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.HIDDEN_CERTIFICATE, FOURTEEN, NINE_HONEST, EIGHT_HONEST, BankSet.EMPTY));
    simulation.runUntil(simulation.getMonitor()::hasForked, 15_000);
    simulation.healNetwork();
    simulation.runUntilCommitted(15);
    assertThat(simulation.getCluster().getHiddenReceipts()).hasSize(1);
    assertThat(simulation.getMonitor().getProvenBanks()).isEqualTo(BankSet.EMPTY);

    assertThat(simulation.finishRun()).isNotEmpty();
    assertThat(simulation.getMonitor().getProvenBanks().size()).isGreaterThanOrEqualTo(11);
  }

  @Test
  void leavesNoProofAgainstReplicasThatSignOneSide() {
    var accomplices = BankSet.of(1, 3, 4);
    var firstSide = BankSet.of(0, 2, 5, 7, 8, 10, 12);
    var simulation = Clusters.startCluster(3, 31, FOURTEEN);
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.SAME_VIEW,
            FOURTEEN,
            firstSide,
            simulation.getCluster().getHonestBanks().subtract(firstSide),
            accomplices));
    simulation.runUntil(simulation.getMonitor()::hasForked, 15_000);
    simulation.runFor(3_000);
    simulation.healNetwork();
    simulation.setMisbehavior(accomplices, new AdversaryCommand.Misbehave(MisbehaviorMode.SILENT));

    assertThat(simulation.finishRun()).isNotNull();
    assertThat(simulation.getMonitor().getProvenBanks()).isEqualTo(FOURTEEN.subtract(accomplices));
  }

  @Test
  void rejectsOverlappingSides() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                new AdversaryCommand.Fork(
                    ForkMode.SAME_VIEW, FOURTEEN, NINE_HONEST, BankSet.of(0), BankSet.EMPTY))
        .withMessageContaining("must be disjoint");
  }

  /**
   * Records, for each view, whether malicious block votes went to the first side, the second or
   * both.
   */
  private static Map<Long, Set<Boolean>> recordVotedSides(Simulation simulation) {
    Map<Long, Set<Boolean>> sidesByView = new HashMap<>();
    simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) -> {
              Vote vote = Messages.findVote(message);
              if (sender.isMalicious()
                  && !receiver.isMalicious()
                  && vote != null
                  && vote.statement().kind().isBlockVote()) {
                sidesByView
                    .computeIfAbsent(vote.statement().getView(), _ -> new HashSet<>())
                    .add(NINE_HONEST.contains(receiver.getBank()));
              }
              return MessageFilter.Verdict.DELIVER;
            });
    return sidesByView;
  }

  /**
   * Ends the random load and empties bank 0's accounts on each side, so that the replay must revert
   * a transfer. Descending powers of two withdraw any balance below 1,024.
   */
  private static void spendBalancesOnBothSides(Simulation simulation) {
    simulation.getCluster().setTransferRate(0);
    var gateways = simulation.getCluster().getGateways();
    BooleanSupplier isIdle =
        () -> gateways.stream().allMatch(gateway -> gateway.getPendingCount() == 0);
    simulation.runUntil(isIdle, 60_000);
    for (SimulatedGateway gateway : gateways.subList(0, SimulatedConsortium.GATEWAYS_PER_BANK)) {
      for (int index = 0; index < SimulatedConsortium.ACCOUNTS_PER_BANK; index++) {
        for (long amount = 512; amount > 0; amount /= 2) {
          gateway.addOperation(
              new Operation.Transfer(
                  Ids.createAccountId(0, index),
                  Ids.createAccountId(1, 0),
                  amount,
                  new UUID(-gateway.getGatewayId(), 2 * amount + index)));
        }
      }
    }
    simulation.runUntil(isIdle, 60_000);
  }

  /** Waits for both banks, because a fork is reported once any two honest replicas conflict. */
  private static void assertFirstNewViewsAreEqual(
      Simulation simulation, int firstBank, int secondBank, long commonView) {
    Host first = simulation.getHost(firstBank);
    Host second = simulation.getHost(secondBank);
    simulation.runUntil(
        () ->
            findFirstViewAbove(first, commonView).isPresent()
                && findFirstViewAbove(second, commonView).isPresent(),
        1_000);
    assertThat(findFirstViewAbove(first, commonView))
        .isEqualTo(findFirstViewAbove(second, commonView));
  }

  private static OptionalLong findFirstViewAbove(Host host, long commonView) {
    return LongStream.rangeClosed(1, host.getDisk().getCommittedTip().height())
        .map(height -> host.getDisk().getCommittedBlock(height).getHeader().view())
        .filter(view -> view > commonView)
        .findFirst();
  }
}
