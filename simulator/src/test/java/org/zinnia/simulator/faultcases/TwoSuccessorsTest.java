package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.Host;

/** Four of six replicas are malicious, which is enough to close one epoch twice. */
class TwoSuccessorsTest {
  private final BankSet honest = BankSet.of(0, 4);
  private final ScriptedCluster script = new ScriptedCluster(6, BankSet.of(1, 2, 3, 5));

  @BeforeEach
  void closeEpochTwice() {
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
  }

  @Test
  void reportsNoConflictForASignerStateOfTheOtherSuccessor() {
    script.runUntil(
        () ->
            script.loadSignerState(4).epoch() == 1
                && script.loadSignerState(4).committed() != null);
    script.cluster.setAnchor(script.getHead(0).history());
    Host observer =
        script.cluster.addHost(
            4,
            FakeSignatures.createKey("observer").getPublicKey(),
            List.of(),
            script
                .getHost(0)
                .getDisk()
                .copyWithSignerState(script.getHost(4).getDisk().getSignerState()));
    long height = script.loadSignerState(4).committed().getRank().height();
    var network = script.simulation.getNetwork();
    network.partitionHosts(
        List.of(observer),
        network.getHosts().stream().filter(host -> network.isCut(script.getHost(0), host)).toList(),
        false);

    observer.startReplica();
    script.simulation.runFor(20_000);

    ReplicaStatus status = observer.getReplica().getStatus();
    assertThat(status.state()).as(status.reason()).isEqualTo(ReplicaState.ACTIVE);
    assertThat(status.reason()).contains("of another history");
    assertThat(status.committedTip().height()).isGreaterThan(height);
  }

  @Test
  void stopsBothHonestReplicasOnceTheyMeet() {
    script.cluster.getHosts().stream().filter(Host::isMalicious).forEach(Host::crashReplica);

    script.healNetwork();

    script.runUntilAll(
        honest,
        status ->
            status.state() == ReplicaState.CONFLICT && status.reason().contains("two successors"));
  }
}
