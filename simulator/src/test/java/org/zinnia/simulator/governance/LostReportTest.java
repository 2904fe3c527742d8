package org.zinnia.simulator.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter.Verdict;

/**
 * A report is evidence together with any later commit vote of its epoch, so a replica that loses
 * its signer state must never do both. The simulation fails a test if it does.
 */
class LostReportTest {
  private final Simulation simulation = Clusters.startCluster(1, 7, BankSet.EMPTY);
  private final Host host = simulation.getHost(0);

  @Test
  void cutOffReplicaSignsNoReportAndVotesAgainAfterItLosesItsDisk() {
    simulation
        .getNetwork()
        .partitionHosts(
            List.of(host),
            simulation.getCluster().getHosts(GovernanceSteps.createRange(1, 7)),
            false);
    new GovernanceSteps(simulation).submitChange(host, 0, List.of());
    simulation.runFor(2_000);
    assertThat(simulation.getStatus(0).state()).isEqualTo(ReplicaState.RECONFIGURING);

    host.replaceDisk(new MemoryDisk(null));
    simulation.healNetwork();
    var votes = Clusters.recordBlockVotes(simulation, 0);
    host.startReplica();
    simulation.runUntil(
        () -> votes.stream().anyMatch(vote -> vote.kind() == StatementKind.COMMIT), 60_000);
    assertThat(simulation.finishRun()).isEmpty();
  }

  @Test
  void rejoiningReplicaCountsNoFrozenPeerBeforeItHasTheCause() {
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                message instanceof GossipMessage.ReportMessage ? Verdict.DROP : Verdict.DELIVER);
    new GovernanceSteps(simulation).submitChange(host, 0, List.of());
    simulation.runUntil(this::hasDurableReport, 10_000);
    simulation
        .getNetwork()
        .addFilter(
            (_, receiver, message) ->
                receiver.equals(host) && message instanceof GossipMessage.CommitteeChangeMessage
                    ? Verdict.DROP
                    : Verdict.DELIVER);
    host.replaceDisk(new MemoryDisk(null));
    host.startReplica();

    simulation.runFor(10_000);
    assertThat(simulation.getStatus(0).state()).isEqualTo(ReplicaState.SYNCING);
    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.getStatus(0).epoch()).isOne();
  }

  @Test
  void freezeSurvivesAPowerLossOfAllReplicasOnceAReportIsSigned() {
    new GovernanceSteps(simulation).submitChange(host, 0, List.of());
    simulation.runUntil(this::hasDurableReport, 10_000);
    var hosts = simulation.getCluster().getHosts();
    for (var other : hosts) {
      other.replaceDisk(other.getDisk().copyWithSignerState(other.getDisk().getSignerState()));
    }
    hosts.forEach(Host::startReplica);

    assertThat(hosts)
        .filteredOn(other -> other.getReplica().getStatus().isStale())
        .hasSizeGreaterThanOrEqualTo(simulation.getStatus(0).committee().getSupermajority());
    assertThat(simulation.finishRun()).isEmpty();
  }

  private boolean hasDurableReport() {
    return ByteReader.decode(host.getDisk().getSignerState(), SignerState::read).report() != null;
  }
}
