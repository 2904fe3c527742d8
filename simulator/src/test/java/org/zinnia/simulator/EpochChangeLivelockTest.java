package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.adversary.MisbehaviorMode;

/** Unproven seats send only timeouts of the epoch change, which are never evidence. */
class EpochChangeLivelockTest {
  private static final long SEED = 1;
  private static final long DURATION_MILLIS = 60_000;
  private static final int VIEW_LOOKAHEAD = 20;

  private static final int VIEW_STEP = 31 + 1;

  private long sentView;

  @Test
  void completesFreshSeatsWhileTheOldMachinesAreSilent() {
    Simulation simulation = startChangeWithFourteenFreshSeats();

    assertThat(runEpochChange(simulation, BankSet.EMPTY)).isTrue();
  }

  @Test
  void completesFreshSeatsWhileTheOldMachinesSendTimeouts() {
    Simulation simulation = startChangeWithFourteenFreshSeats();

    assertThat(runEpochChange(simulation, Clusters.FOURTEEN)).isTrue();
  }

  @Test
  void completesWithThirtyHonestSeatsAfterAWaiverNamesOneFaultySeat() {
    BankSet faulty = BankSet.of(0);
    Simulation simulation = Clusters.startCluster(SEED, 31, faulty);
    BankSet banks = simulation.getCluster().getGenesisHistory().getCommittee().getBanks();
    BankSet waiverSeats = banks.filter(bank -> bank < 21);
    var absentHosts = simulation.getCluster().getHosts(banks.subtract(waiverSeats));
    absentHosts.forEach(host -> host.crashReplica());
    simulation.getGovernanceDriver().submitChange(0, List.of());
    simulation.runFor(5_000);
    Clusters.setMode(simulation, MisbehaviorMode.SILENT);
    simulation.getGovernanceDriver().submitWaiver(0, waiverSeats);
    simulation.runFor(5_000);
    absentHosts.forEach(host -> host.startReplica());

    assertThat(runEpochChange(simulation, faulty)).isTrue();
  }

  private static Simulation startChangeWithFourteenFreshSeats() {
    Simulation simulation = Clusters.startCluster(SEED, 31, Clusters.FOURTEEN);
    Clusters.setMode(simulation, MisbehaviorMode.SILENT);
    var governanceDriver = simulation.getGovernanceDriver();
    var seats =
        Arrays.stream(Clusters.FOURTEEN.toArray())
            .mapToObj(bank -> governanceDriver.addCleanMachine(bank, 0))
            .toList();
    simulation.runFor(10_000);
    governanceDriver.submitChange(0, seats);
    return simulation;
  }

  /** Returns whether epoch 0 closed within {@code DURATION_MILLIS}. */
  private boolean runEpochChange(Simulation simulation, BankSet timeoutSenders) {
    BankSet honestBanks = simulation.getCluster().getHonestBanks();
    int observedBank = honestBanks.toArray()[0];
    long startMillis = simulation.getTimeMillis();
    while (simulation.getTimeMillis() - startMillis < DURATION_MILLIS
        && simulation.getMonitor().getEpochChangeCount() == 0) {
      var status = simulation.getStatus(observedBank);
      long view = status.recovery() == null ? 1 : status.view();
      // The first views are sent again until every replica has frozen.
      sentView = view <= 1 + VIEW_STEP ? 1 : sentView;
      for (; sentView < view + VIEW_LOOKAHEAD * VIEW_STEP; sentView += VIEW_STEP) {
        Statement timeout = Statement.forTimeout(0, Instance.EPOCH_CHANGE, sentView);
        for (int bank : timeoutSenders.toArray()) {
          simulation
              .getNetwork()
              .sendMessage(
                  simulation.getHost(bank),
                  simulation.getCluster().getHonestHosts().stream()
                      .map(host -> host.getTransportKey())
                      .toList(),
                  new OrderingMessage.Timeout(simulation.signVote(bank, timeout), null));
        }
      }
      simulation.runFor(50);
    }

    return simulation.getMonitor().getEpochChangeCount() > 0;
  }
}
