package org.zinnia.simulator.governance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.adversary.MisbehaviorMode;

/**
 * Ten replicas: the quorum is 7 and the supermajority 9, so three silent ones stall an epoch
 * change.
 */
class WaiverTest {
  private static final BankSet SILENT = BankSet.of(7, 8, 9);
  private static final BankSet REMAINING = GovernanceSteps.createRange(0, 7);
  private static final String SEEDS =
      "org.zinnia.simulator.governance.CommitteeChangeTest#generateSeeds";

  @ParameterizedTest
  @MethodSource(SEEDS)
  void finishesAStalledEpochChange(long seed) {
    var simulation = startStalledCluster(seed);
    var ceremonies = new GovernanceSteps(simulation);

    submitWaiver(simulation, 0, ceremonies.signWaiver(0, REMAINING));

    assertThat(ceremonies.runUntilSigning(simulation.getCluster().getHosts(REMAINING), 1))
        .isLessThan(10_000);
    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.getStatus(0).committee().getBanks()).isEqualTo(REMAINING);
  }

  /** The monitor throws if two replicas hold different decisions. */
  @ParameterizedTest
  @MethodSource(SEEDS)
  void decidesNothingWhileTheNamedSeatsArePartitionedInHalf(long seed) {
    var simulation = startStalledCluster(seed);
    var cluster = simulation.getCluster();
    var firstSide = BankSet.of(0, 1, 2, 3);
    var secondSide = REMAINING.subtract(firstSide);
    simulation
        .getNetwork()
        .partitionHosts(cluster.getHosts(firstSide), cluster.getHosts(secondSide), false);
    Clusters.setMode(simulation, MisbehaviorMode.SPLIT_RECOVERY);
    var waiver = new GovernanceSteps(simulation).signWaiver(0, REMAINING);

    submitWaiver(simulation, 0, waiver);
    submitWaiver(simulation, 6, waiver);

    simulation.runFor(30_000);
    assertThat(simulation.getMonitor().getEpochChangeCount()).isZero();
    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.getMonitor().getEpochChangeCount()).isOne();
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void finishesByTheSupermajorityWhenANamedSeatFailsAndTheOthersReturn(long seed) {
    var simulation = startStalledCluster(seed);
    var ceremonies = new GovernanceSteps(simulation);
    simulation.getHost(6).crashReplica();
    submitWaiver(simulation, 0, ceremonies.signWaiver(0, REMAINING));
    simulation.runFor(5_000);
    assertThat(simulation.getMonitor().getEpochChangeCount()).isZero();

    Clusters.setMode(simulation, MisbehaviorMode.NONE);

    ceremonies.runUntilSigning(
        simulation.getCluster().getHosts(GovernanceSteps.createRange(0, 6)), 1);
    assertThat(simulation.finishRun()).isEmpty();
  }

  @Test
  void ignoresAWaiverBelowTheQuorumAndRefusesOneThatSharesTooFewSeats() {
    var simulation = startStalledCluster(1);
    var ceremonies = new GovernanceSteps(simulation);

    submitWaiver(simulation, 0, ceremonies.signWaiver(0, GovernanceSteps.createRange(0, 6)));

    simulation.runFor(10_000);
    assertThat(simulation.getMonitor().getEpochChangeCount()).isZero();
    assertThatThrownBy(
            () ->
                submitWaiver(
                    simulation, 1, ceremonies.signWaiver(0, GovernanceSteps.createRange(2, 9))))
        .hasMessageContaining("shares 4 named or proven seats");
  }

  /** Returns a cluster that a retirement of the silent seats has frozen. */
  private static Simulation startStalledCluster(long seed) {
    var simulation = Clusters.startCluster(seed, 10, SILENT);
    Clusters.setMode(simulation, MisbehaviorMode.SILENT);
    simulation.runUntilCommitted(5);
    var retirements =
        Arrays.stream(SILENT.toArray()).mapToObj(bank -> new SeatChange(bank, null)).toList();
    new GovernanceSteps(simulation).submitChange(simulation.getHost(0), 0, retirements);
    simulation.runFor(20_000);
    assertThat(simulation.getStatus(6).state()).isEqualTo(ReplicaState.RECONFIGURING);
    assertThat(simulation.getMonitor().getEpochChangeCount()).isZero();
    return simulation;
  }

  private static void submitWaiver(Simulation simulation, int bank, Waiver waiver) {
    simulation.getHost(bank).callReplica(replica -> replica.submitWaiver(waiver));
  }
}
