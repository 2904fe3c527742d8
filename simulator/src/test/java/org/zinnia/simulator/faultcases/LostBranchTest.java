package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.GovernanceDriver;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

/**
 * The honest replicas of one side lose their data but keep their locks, and the culprits are
 * silent.
 */
class LostBranchTest {
  private static final String ADVICE_WITH_WAIVER =
      "propose fresh seats for any 3 of banks [1, 3, 4, 5, 6], preferably those that cannot return, and keep their old replicas stopped, and propose a waiver for seats [0, 2] together with the fresh ones.";
  private static final BankSet MALICIOUS = BankSet.of(1, 3, 5);
  private static final BankSet INTACT = BankSet.of(0, 2);
  private static final BankSet WIPED = BankSet.of(4, 6);

  @Test
  void namesTheFewestFreshSeatsAndRecoversWithThem() {
    ScriptedCluster script = loseData(startCluster(/* isForked= */ true));
    script.proveEquivocation(MALICIOUS, 0);

    script.runUntil(() -> script.getStatus(0).nextAction().contains("stop the replicas"));

    assertThat(script.getStatus(0).state()).isEqualTo(ReplicaState.CONFLICT);
    assertThat(script.getStatus(0).nextAction())
        .startsWith("Keep this node running, and hold funds that are not final.")
        .contains("reports of banks [4, 6]", "stop the replicas of any 1 of banks [4, 6],")
        .doesNotContain("waiver");
    script.getHost(4).crashReplica();
    GovernanceDriver governanceDriver = script.simulation.getGovernanceDriver();
    governanceDriver.submitChange(0, List.of(governanceDriver.addCleanMachine(4, 0)));
    script.runUntilWritable(INTACT.add(6), 1);
  }

  /** Nobody is proven, and too few seats have frozen for anyone to report. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesAWaiverOnlyIfTheFreshSeatsAreTooFew(boolean areWipedReplicasStopped) {
    ScriptedCluster script = loseData(startCluster(/* isForked= */ false));
    if (areWipedReplicasStopped) {
      script.cluster.getHosts(WIPED).forEach(Host::crashReplica);
    }
    BankSet freshSeats = areWipedReplicasStopped ? BankSet.of(1, 3, 4) : BankSet.of(1, 3);
    script.freezeEpoch();

    script.runUntil(() -> script.getStatus(0).nextAction().contains("If that is not possible"));

    assertThat(script.getStatus(0).nextAction())
        .contains(
            areWipedReplicasStopped
                ? ADVICE_WITH_WAIVER
                : "propose fresh seats for any 2 of banks [1, 3, 5], preferably those that cannot return, and keep their old replicas stopped.");
    GovernanceDriver governanceDriver = script.simulation.getGovernanceDriver();
    governanceDriver.submitChange(
        0,
        Arrays.stream(freshSeats.toArray())
            .mapToObj(bank -> governanceDriver.addCleanMachine(bank, 0))
            .toList());
    if (areWipedReplicasStopped) {
      governanceDriver.submitWaiver(0, INTACT.union(freshSeats));
    }
    script.runUntilWritable(INTACT, 1);
  }

  @Test
  void doesNotAdviseStoppingReplicasThatAreDown() {
    var script = new ScriptedCluster(7, MALICIOUS);
    script.runUnderLoad(5);
    script.cluster.getHosts(WIPED).forEach(Host::crashReplica);
    script.proveEquivocation(MALICIOUS, 0);

    script.runUntil(() -> script.getStatus(0).nextAction().contains("If that is not possible"));

    assertThat(script.getStatus(0).nextAction())
        .contains("Ask them to start", "propose fresh seats for any 1 of banks [4, 6]")
        .doesNotContain("stop the replicas");
  }

  @Test
  void doesNotCountOnSeatsThatFrozeAndThenFellSilent() {
    var script = new ScriptedCluster(7, MALICIOUS);
    script.runUnderLoad(5);
    script.cluster.getHosts(WIPED).forEach(Host::crashReplica);
    script.freezeEpoch();
    script.runUntil(
        () ->
            script.getStatus(0).recovery() != null
                && script.getStatus(0).recovery().signers().containsAll(MALICIOUS));
    script.cluster.getHosts(MALICIOUS).forEach(Host::crashReplica);

    script.simulation.runFor(30_000);

    assertThat(script.getStatus(0).nextAction()).contains(ADVICE_WITH_WAIVER);
  }

  @Test
  void bringsACleanMachineToTheCheckpointAlthoughItFirstLearnsOfTheLostBranch() {
    ScriptedCluster script = startCluster(/* isForked= */ true);
    Certificate lost = script.getHead(4).commitCertificate();
    loseData(script);
    script.simulation.getGovernanceDriver().addCleanMachine(1, 0);
    Host machine = script.cluster.getHosts().getLast();

    machine.callReplica(replica -> replica.submitCertificate(lost));

    long checkpointHeight = script.getStatus(0).checkpointHeight();
    assertThat(checkpointHeight).isPositive();
    script.runUntil(() -> machine.getReplica().getStatus().checkpointHeight() >= checkpointHeight);
    assertThat(machine.getReplica().getStatus().recovery()).isNull();
  }

  private static ScriptedCluster startCluster(boolean isForked) {
    var script = new ScriptedCluster(7, MALICIOUS);
    script.runUnderLoad(5);
    script.runUntil(() -> script.getStatus(0).checkpointHeight() > 0);
    if (isForked) {
      script.simulation.startFork(
          new AdversaryCommand.Fork(ForkMode.SAME_VIEW, MALICIOUS, INTACT, WIPED, BankSet.EMPTY));
      script.runUntil(script.simulation.getMonitor()::hasForked);
      script.simulation.runFor(5_000);
    }
    return script;
  }

  private static ScriptedCluster loseData(ScriptedCluster script) {
    script.cluster.getHosts(MALICIOUS).forEach(Host::crashReplica);
    for (Host host : script.cluster.getHosts(WIPED)) {
      script.restartWithDisk(host.getBank(), new MemoryDisk(host.getDisk().getSignerState()));
    }
    script.healNetwork();
    return script;
  }
}
