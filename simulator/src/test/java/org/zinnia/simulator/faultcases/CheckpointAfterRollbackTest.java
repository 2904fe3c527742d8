package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.Host;

/** The losing branch has fewer entries than the winner, but far more blocks. */
class CheckpointAfterRollbackTest {
  @Test
  void followsTheCheckpointsBelowTheHeightOfItsDisplacedBranch() {
    BankSet malicious = BankSet.of(4, 5, 6);
    BankSet winningSide = BankSet.of(0, 1);
    var script = new ScriptedCluster(7, malicious);
    script.runUnderLoad(5);
    List<Host> twins = script.simulation.startTwins(winningSide, BankSet.of(2, 3));
    script.runUntil(script.simulation.getMonitor()::hasForked);
    script
        .cluster
        .getGateways()
        .forEach(gateway -> gateway.setReachableHosts(script.cluster.getHosts(winningSide)));
    script.runUntil(() -> script.getStatus(0).entryCount() > script.getStatus(2).entryCount() + 50);
    script.cluster.getHosts(winningSide.union(malicious)).forEach(Host::crashReplica);
    long displacedHeight = script.getHeight(2) + 300;
    script.simulation.runUntil(() -> script.getHeight(2) > displacedHeight, 600_000);
    twins.forEach(Host::crashReplica);
    script.cluster.getHosts(winningSide).forEach(Host::startReplica);
    script.healNetwork();
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);
    long startHeight = script.getHead(2).history().getStartHeader(1).height();

    script.runUntil(() -> script.getStatus(2).checkpointHeight() > startHeight);

    assertThat(script.getHeight(2)).isLessThan(displacedHeight - 100);
  }
}
