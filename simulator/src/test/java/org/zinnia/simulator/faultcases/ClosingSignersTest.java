package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.GovernanceDriver;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.world.Host;

/** Which machines and which seats may close an epoch. */
class ClosingSignersTest {
  private static final BankSet REPLACED = ScriptedCluster.createRange(0, 25);

  @Test
  void finishesWithASecondWaiverAmongTenFaulty() {
    Simulation simulation = Clusters.startCluster(1, 31, ScriptedCluster.createRange(0, 10));
    Clusters.setMode(simulation, MisbehaviorMode.SILENT);
    simulation.getGovernanceDriver().submitChange(0, List.of());
    simulation.runFor(5_000);
    simulation.getGovernanceDriver().submitWaiver(0, ScriptedCluster.createRange(7, 28));
    simulation.runFor(60_000);
    assertThat(simulation.getMonitor().getEpochChangeCount()).isZero();

    simulation.getGovernanceDriver().submitWaiver(0, ScriptedCluster.createRange(10, 31));

    simulation.runUntil(() -> simulation.getMonitor().getEpochChangeCount() == 1, 60_000);
  }

  /**
   * A replica that gets the second change from a peer holds it, but must not count all their
   * reports.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAFinalTransferWhenTwoChangesHaveDifferentFreshSeats(boolean isGossiped) {
    var script = startCluster();
    GovernanceDriver governanceDriver = script.simulation.getGovernanceDriver();
    CommitteeChange first =
        governanceDriver.signChange(
            0, addCleanMachines(script, ScriptedCluster.createRange(0, 14), true));
    CommitteeChange second =
        governanceDriver.signChange(
            0, addCleanMachines(script, ScriptedCluster.createRange(14, 25), true));
    Receipt receipt = finalizeTransferOnOldMachines(script);
    List<Host> newHosts = listNewHosts(script);

    newHosts.getFirst().callReplica(replica -> replica.submitCommitteeChange(first));
    if (isGossiped) {
      newHosts.getLast().callReplica(replica -> replica.submitCommitteeChange(second));
    } else {
      assertThatThrownBy(
              () ->
                  newHosts.getFirst().callReplica(replica -> replica.submitCommitteeChange(second)))
          .hasMessageContaining("25 fresh seats, at most 14 allowed in an epoch");
    }

    assertOldMachinesCloseTheEpoch(script, receipt);
  }

  @Test
  void keepsAFinalTransferWhenCleanMachinesAreMarkedContinued() {
    var script = startCluster();
    CommitteeChange change =
        script
            .simulation
            .getGovernanceDriver()
            .signChange(0, addCleanMachines(script, REPLACED, false));
    Receipt receipt = finalizeTransferOnOldMachines(script);
    Host newHost = listNewHosts(script).getFirst();

    newHost.callReplica(replica -> replica.submitCommitteeChange(change));

    assertOldMachinesCloseTheEpoch(script, receipt);
    script.runUntil(
        () ->
            newHost.getReplica().getStatus().isWritable()
                && Entries.findReceipt(newHost, HiddenLock.TRANSFER) != null);
    assertThat(Entries.findReceipt(newHost, HiddenLock.TRANSFER).blockProof().header())
        .isEqualTo(receipt.blockProof().header());
  }

  private static ScriptedCluster startCluster() {
    var script = new ScriptedCluster(31, BankSet.EMPTY);
    script.simulation.runUntilCommitted(5);
    return script;
  }

  private static List<SeatChange> addCleanMachines(
      ScriptedCluster script, BankSet banks, boolean isFresh) {
    var seats = new ArrayList<SeatChange>();
    for (int bank : banks.toArray()) {
      var occupant = script.simulation.getGovernanceDriver().addCleanMachine(bank, 0).occupant();
      seats.add(
          new SeatChange(
              bank,
              new SeatChange.Occupant(
                  occupant.identity(), isFresh, occupant.checkpoint(), occupant.readiness())));
    }
    return seats;
  }

  private static List<Host> listNewHosts(ScriptedCluster script) {
    return List.copyOf(script.cluster.getHosts().subList(31, 56));
  }

  private static Receipt finalizeTransferOnOldMachines(ScriptedCluster script) {
    script.simulation.runFor(5_000);
    script
        .simulation
        .getNetwork()
        .partitionHosts(script.cluster.getHosts(script.getBanks()), listNewHosts(script), false);
    Entries.saveEntry(script, 30, HiddenLock.TRANSFER);
    script.runUntil(
        () -> Entries.findReceipt(script.getHost(30), HiddenLock.TRANSFER).blockProof().isFinal());
    return Entries.findReceipt(script.getHost(30), HiddenLock.TRANSFER);
  }

  private static void assertOldMachinesCloseTheEpoch(ScriptedCluster script, Receipt receipt) {
    script.simulation.runFor(20_000);
    assertThat(listNewHosts(script))
        .allMatch(host -> host.getReplica().getHead().history().getEpoch() == 0);
    script.healNetwork();
    script.runUntil(() -> listNewHosts(script).getFirst().getReplica().getStatus().epoch() == 1);
    assertThat(script.getDecision(0).winner().height())
        .isGreaterThanOrEqualTo(receipt.blockProof().header().height());
  }
}
