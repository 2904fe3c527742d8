package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter.Verdict;

/**
 * 14 malicious replicas assemble commit certificates on two branches and give them to clients only.
 * Four of them then publish a proof against themselves, which freezes the epoch, and all go silent.
 */
class FrozenDetectorTest {
  private final Simulation simulation =
      Clusters.startCluster(Long.getLong("seed", 1), 31, Clusters.FOURTEEN);
  private final Cluster cluster = simulation.getCluster();
  private Certificate first;
  private Certificate second;

  @BeforeEach
  void forkAndFreezeEpoch() {
    List<Host> twins = simulation.startTwins(Clusters.NINE_HONEST, Clusters.EIGHT_HONEST);
    simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) ->
                sender.isMalicious() && !receiver.isMalicious() && revealsCommit(message)
                    ? Verdict.DROP
                    : Verdict.DELIVER);
    // Replaces the dropped status messages, so that the malicious seats stay reachable.
    for (int count = 0; count < 40; count++) {
      sendPongs(simulation, cluster.getHosts(Clusters.FOURTEEN));
      sendPongs(simulation, twins);
      simulation.runFor(400);
    }
    Host firstMaliciousHost = simulation.getHost(1);
    first = firstMaliciousHost.getReplica().getHead().commitCertificate();
    cluster.getHosts(Clusters.FOURTEEN).forEach(Host::crashReplica);
    for (int count = 0; count < 50; count++) {
      sendPongs(simulation, twins);
      simulation.runFor(400);
    }
    second = twins.getFirst().getReplica().getHead().commitCertificate();
    assertThat(second.getRank().height()).isGreaterThan(first.getRank().height());
    assertThat(Branch.isCommitted(twins.getFirst().getDisk(), first.getBlockId())).isFalse();
    twins.forEach(Host::crashReplica);
    Proof proof = simulation.signEquivocation(BankSet.of(1, 3, 4, 6));
    cluster
        .getHonestHosts()
        .forEach(host -> host.callReplica(replica -> replica.submitProof(proof)));
    simulation.runFor(1_000);
    simulation.healNetwork();
  }

  @Test
  void provesElevenCulpritsFromTwoPresentedCommitCertificates() {
    for (int count = 0;
        count < 24 && simulation.getMonitor().getProvenBanks().size() < 11;
        count++) {
      for (Host host : cluster.getHonestHosts()) {
        host.callReplica(replica -> replica.submitCertificate(first));
        host.callReplica(replica -> replica.submitCertificate(second));
      }
      simulation.runFor(5_000);
    }

    assertThat(simulation.getMonitor().getProvenBanks().size()).isGreaterThanOrEqualTo(11);
  }

  @Test
  void provesElevenCulpritsAfterAPowerLossOfTheOnlyReplicaThatHasAcceptedThem() {
    Host host = cluster.getHosts(Clusters.NINE_HONEST).getFirst();
    simulation
        .getNetwork()
        .addFilter((sender, _, _) -> sender.equals(host) ? Verdict.DROP : Verdict.DELIVER);
    AtomicBoolean isAccepted = new AtomicBoolean();
    host.callReplica(
        replica -> {
          replica.submitCertificate(first);
          replica.submitCertificate(second);
          replica.syncEvidence(() -> isAccepted.set(true));
        });
    simulation.runUntil(isAccepted::get, 5_000);
    host.replaceDisk(host.getDisk().copyWithSignerState(host.getDisk().getSignerState()));
    assertThat(simulation.getMonitor().getProvenBanks().size()).isEqualTo(4);

    simulation.healNetwork();
    host.startReplica();
    simulation.tryRunUntil(() -> simulation.getMonitor().getProvenBanks().size() >= 11, 60_000);

    assertThat(simulation.getMonitor().getProvenBanks().size()).isGreaterThanOrEqualTo(11);
  }

  private static boolean revealsCommit(Message message) {
    return message instanceof GossipMessage.Status
        || (message instanceof OrderingMessage.VoteMessage(Vote vote)
            && vote.statement().kind() != StatementKind.PREPARE);
  }

  private static void sendPongs(Simulation simulation, List<Host> senders) {
    var receivers =
        simulation.getCluster().getHonestHosts().stream().map(Host::getTransportKey).toList();
    senders.forEach(
        sender ->
            simulation.getNetwork().sendMessage(sender, receivers, new OrderingMessage.Pong(0)));
  }
}
