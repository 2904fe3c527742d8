package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter;

/** Every quorum of seven seats needs a disk that writes less than the load. */
class SlowDiskTest {
  private static final int LEADER = 0;
  private static final int SLOW_BANK = 4;
  private static final int DISK_ENTRIES_PER_SECOND = 40_000;
  private static final int DURATION_MILLIS = 5_000;

  @Test
  void votesAfterEachBlockAndKeepsTheDiskBusy() {
    Simulation simulation = startSimulation();
    simulation.getHost(5).crashReplica();
    simulation.getHost(6).crashReplica();
    new OriginLoad(simulation, 1, 30_000, 64);
    new OriginLoad(simulation, 2, 30_000, 64);
    simulation.getHost(SLOW_BANK).getDisk().limitWriteRate(DISK_ENTRIES_PER_SECOND);
    simulation.runFor(2_000);
    long startCount = simulation.getStatus(LEADER).entryCount();
    NavigableSet<Long> voteTimesMillis = new TreeSet<>();
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              if (sender.getBank() == SLOW_BANK && message instanceof OrderingMessage.VoteMessage) {
                voteTimesMillis.add(simulation.getTimeMillis());
              }
              return MessageFilter.Verdict.DELIVER;
            });

    simulation.runFor(DURATION_MILLIS);

    long longestGapMillis =
        voteTimesMillis.stream()
            .skip(1)
            .mapToLong(time -> time - voteTimesMillis.lower(time))
            .max()
            .orElseThrow();
    // One sync for the whole window takes over 500 ms.
    assertThat(longestGapMillis).isLessThan(250);
    assertThat(simulation.getStatus(LEADER).entryCount() - startCount)
        .isGreaterThan(9L * DISK_ENTRIES_PER_SECOND * DURATION_MILLIS / 10_000);
    assertThat(simulation.getStatus(LEADER).leader()).isEqualTo(LEADER);
  }

  private static Simulation startSimulation() {
    var simulation =
        new Simulation(new ClusterOptions(1, 7, BankSet.EMPTY, ReplicaConfig.DEFAULT, 100, false));
    for (Host sender : simulation.getCluster().getHosts()) {
      for (Host receiver : simulation.getCluster().getHosts()) {
        simulation.getNetwork().setDelay(sender, receiver, 100);
      }
    }
    simulation.runUntilCommitted(3);
    simulation.moveLeadTo(LEADER);
    simulation.runFor(2_000);
    return simulation;
  }
}
