package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.recovery.ReportShortage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.ClosingRule;
import org.zinnia.simulator.Governor;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

/**
 * The honest replicas of one side lose their data but keep their locks, and the culprits are
 * silent.
 */
class LostBranchTest {
  private static final BankSet MALICIOUS = BankSet.of(1, 3, 5);
  private static final BankSet INTACT = BankSet.of(0, 2);
  private static final BankSet WIPED = BankSet.of(4, 6);

  @Test
  void namesTheFewestFreshSeatsAndRecoversWithThem() {
    var script = new ScriptedCluster(7, MALICIOUS);
    script.runUnderLoad(5);
    script.simulation.startFork(
        new AdversaryCommand.Fork(ForkMode.SAME_VIEW, MALICIOUS, INTACT, WIPED, BankSet.EMPTY));
    script.runUntil(script.simulation.getMonitor()::hasForked);
    script.simulation.runFor(5_000);
    script.cluster.getHosts(MALICIOUS).forEach(Host::crashReplica);
    for (Host host : script.cluster.getHosts(WIPED)) {
      script.restartWithDisk(host.getBank(), new MemoryDisk(host.getDisk().getSignerState()));
    }
    script.healNetwork();
    script.proveEquivocation(MALICIOUS, 0);

    script.runUntil(() -> script.getStatus(0).nextAction().contains("fresh seats for them"));

    assertThat(script.getStatus(0).state()).isEqualTo(ReplicaState.CONFLICT);
    assertThat(script.getStatus(0).nextAction())
        .contains("reports of banks [4, 6]", "stop the replicas of banks [4] and")
        .doesNotContain("waiver");
    script.getHost(4).crashReplica();
    Governor governor = script.simulation.getGovernor();
    governor.submitChange(0, List.of(governor.addCleanMachine(4, 0)));
    script.runUntilWritable(INTACT.add(6), 1);
  }

  @Test
  void namesAWaiverIfTheFreshSeatsAreTooFew() {
    var committee =
        new ScriptedCluster(31, BankSet.EMPTY).cluster.getGenesisHistory().getCommittee();
    var rule = ClosingRule.forReplica(committee, BankSet.EMPTY, List.of(), List.of());
    var shortage =
        new ReportShortage(
            rule, ScriptedCluster.createRange(0, 10), ScriptedCluster.createRange(10, 31));

    assertThat(shortage.describeNextAction())
        .contains(
            "stop the replicas of banks " + ScriptedCluster.createRange(10, 21),
            "waiver for seats " + ScriptedCluster.createRange(0, 21));
  }
}
