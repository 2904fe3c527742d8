package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;

/** Ten faulty replicas of 31 on the round trips of the reference network, whose margin is thin. */
class WideAreaAttackTest {
  private static final int REGION_COUNT = 5;

  /** Between US east, US west, Europe, Asia and South America. Bank b is in region b modulo 5. */
  private static final int[][] ROUND_TRIPS_MILLIS = {
    {20, 70, 80, 220, 120},
    {70, 20, 140, 170, 180},
    {80, 140, 20, 160, 200},
    {220, 170, 160, 20, 300},
    {120, 180, 200, 300, 20}
  };

  private static final int LEADER = 0;

  /** The faulty replicas are spread over the regions, or are the best connected. */
  @ParameterizedTest
  @ValueSource(strings = {"1,3,4,6,9,11,14,16,18,21", "5,10,15,20,25,30,2,7,12,17"})
  void keepsAnHonestLeaderUnderSelectiveBatchesAndAcknowledgements(String faultyBanks) {
    BankSet faulty =
        BankSet.of(Arrays.stream(faultyBanks.split(",")).mapToInt(Integer::parseInt).toArray());
    var simulation =
        new Simulation(new ClusterOptions(1, 31, faulty, ReplicaConfig.DEFAULT, 150, false));
    for (Host sender : simulation.getCluster().getHosts()) {
      for (Host receiver : simulation.getCluster().getHosts()) {
        int[] roundTrips = ROUND_TRIPS_MILLIS[sender.getBank() % REGION_COUNT];
        simulation
            .getNetwork()
            .setDelay(sender, receiver, roundTrips[receiver.getBank() % REGION_COUNT] / 2);
      }
    }
    simulation.getCluster().setTransferRate(2);
    simulation.runUntilCommitted(3);
    simulation.moveLeadTo(LEADER);
    simulation.runUntilCommitted(10);
    long view = simulation.getStatus(LEADER).view();
    var timed = new TimedAttack(simulation);

    timed.checkDuring(() -> new SelectiveAttacker(simulation).attackFor(12_000));

    assertThat(simulation.getStatus(LEADER).view()).isEqualTo(view + 31);
    assertThat(timed.getLongestWaitMillis()).isBetween(1L, 1_500L);
  }
}
