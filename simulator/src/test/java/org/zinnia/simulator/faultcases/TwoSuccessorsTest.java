package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.simulator.world.Host;

/** Four of six replicas are malicious, which is enough to close one epoch twice. */
class TwoSuccessorsTest {
  @Test
  void stopsBothHonestReplicasOnceTheyMeet() {
    BankSet honest = BankSet.of(0, 4);
    var script = new ScriptedCluster(6, BankSet.of(1, 2, 3, 5));
    script.runUnderLoad(5);
    script.simulation.startTwins(BankSet.of(0), BankSet.of(4));
    script.runUntil(script.simulation.getMonitor()::hasForked);
    script.freezeEpoch();
    script.runUntil(() -> script.cluster.getNewestHistory().getEpoch() == 1);
    CommitteeChange change = script.getDecision(0).change();
    script.cluster.getHonestHosts().stream()
        .filter(host -> host.getReplica().getStatus().epoch() == 0)
        .forEach(host -> host.callReplica(replica -> replica.submitCommitteeChange(change)));
    script.runUntilWritable(honest, 1);
    assertThat(script.getHead(0).history().getStartHeader(1))
        .isNotEqualTo(script.getHead(4).history().getStartHeader(1));
    script.cluster.getHosts().stream().filter(Host::isMalicious).forEach(Host::crashReplica);

    script.healNetwork();

    script.runUntilAll(
        honest,
        status ->
            status.state() == ReplicaState.CONFLICT && status.reason().contains("two successors"));
  }
}
