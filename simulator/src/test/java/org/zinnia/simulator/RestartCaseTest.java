package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter;

/**
 * Scripted crashes and disk losses. The simulation fails a test if an honest replica incriminates
 * itself.
 */
class RestartCaseTest {
  @Test
  void leaderThatRestartsAtAnySyncProposesOneChainInItsView() {
    for (int syncIndex = 0; syncIndex < 24; syncIndex++) {
      var simulation = Clusters.startCluster(syncIndex, 4, BankSet.EMPTY);
      var leader = simulation.getHost(simulation.getStatus(0).leader());
      for (int step = 0; step <= syncIndex; step++) {
        boolean wasSyncing = leader.getDisk().isSyncing();
        simulation.runUntil(() -> leader.getDisk().isSyncing() != wasSyncing, 5_000);
      }
      leader.crashReplica();
      leader.startReplica();

      assertThat(simulation.finishRun()).isEmpty();
    }
  }

  @Test
  void resumesAfterAPowerLossOfAllReplicas() {
    var simulation = Clusters.startCluster(1, 7, BankSet.EMPTY);
    long view = simulation.getStatus(0).view();
    simulation.runUntil(() -> simulation.getStatus(0).view() > view, 10_000);
    simulation.getCluster().getHosts().forEach(Host::crashReplica);

    assertThat(simulation.finishRun()).isEmpty();
  }

  @Test
  void replicaWithoutSignerStateSkipsEveryViewThatItMayHaveEntered() {
    var simulation = Clusters.startCluster(1, 7, BankSet.of(5, 6));
    long lastView = simulation.getStatus(0).view();
    simulation.getHost(0).replaceDisk(new MemoryDisk(null));
    var votes = Clusters.recordBlockVotes(simulation, 0);
    simulation.getHost(0).startReplica();
    simulation.runUntil(() -> votes.size() > 4, 30_000);

    assertThat(votes).allMatch(vote -> vote.getView() > lastView + 1);
  }

  @Test
  void detectsARestoredSignerState() {
    var simulation = Clusters.startCluster(1, 4, BankSet.EMPTY);
    var host = simulation.getHost(0);
    var backup = host.getDisk().copyWithSignerState(host.getDisk().getSignerState());
    simulation.runUntilCommitted(4);
    long lastView = simulation.getStatus(0).view();
    host.replaceDisk(backup);
    var votes = Clusters.recordBlockVotes(simulation, 0);

    host.startReplica();
    simulation.runUntil(() -> votes.size() > 4, 30_000);

    assertThat(votes).allMatch(vote -> vote.getView() > lastView + 1);
  }

  @Test
  void secondProcessFromAnOlderCopyDoesNotSign() {
    var simulation = Clusters.startCluster(1, 4, BankSet.of(3));
    var twin = simulation.getCluster().addTwin(simulation.getHost(3));
    simulation.runUntilCommitted(3);
    twin.startReplica();
    simulation.runUntil(() -> twin.getReplica().getStatus().isWritable(), 10_000);

    assertThat(twin.getReplica().getStatus().isSigning()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15, 30, 45, 60, 90, 120, 200})
  void completesTheReplayAfterACrashOfAllReplicas(int delayMillis) {
    var simulation = Clusters.startForkedCluster(delayMillis);
    simulation.healNetwork();
    simulation.runUntil(() -> simulation.getMonitor().getEpochChangeCount() == 1, 30_000);
    simulation.runFor(delayMillis);
    simulation.getCluster().getHosts().forEach(Host::crashReplica);

    assertThat(simulation.finishRun()).containsKey(Disposition.REPLAYED);
  }

  @Test
  void replicaConvergesAfterItMissedTwoEpochChangesOnTheDisplacedBranch() {
    for (int bank : new int[] {0, 2}) {
      var simulation = Clusters.startForkedCluster(1);
      var host = simulation.getHost(bank);
      var backup = host.getDisk().copyWithSignerState(null);
      simulation.finishRun();
      simulation.getGovernanceDriver().submitChange(1, List.of());
      simulation.runUntil(() -> simulation.getMonitor().getEpochChangeCount() == 2, 30_000);
      simulation.runUntilCommitted(3);
      host.replaceDisk(backup);

      assertThat(simulation.finishRun()).isNotEmpty();
      assertThat(simulation.getStatus(bank).epoch()).isEqualTo(2);
    }
  }

  @Test
  void resumesAfterAnHourWithoutAQuorumAndSendsAtABoundedRate() {
    var simulation = Clusters.startCluster(1, 4, BankSet.EMPTY);
    simulation.getCluster().setTransferRate(0);
    simulation.getHost(2).crashReplica();
    simulation.getHost(3).crashReplica();
    simulation.runFor(3_600_000);
    List<Message> messages = new ArrayList<>();
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              messages.add(message);
              return MessageFilter.Verdict.DELIVER;
            });
    simulation.runFor(10_000);

    // The two replicas send heartbeats, at most one in 40 ms each, and little else.
    assertThat(messages).filteredOn(Heartbeat.class::isInstance).hasSizeBetween(1, 500);
    assertThat(messages)
        .filteredOn(message -> !(message instanceof Heartbeat))
        .hasSizeBetween(1, 200);
    assertThat(simulation.getStatus(0).state()).isEqualTo(ReplicaState.NO_QUORUM);
    assertThat(simulation.finishRun()).isEmpty();
  }

  @Test
  void fetchesACorruptBlockThatAReportCites() {
    var simulation = Clusters.startCluster(1, 4, BankSet.EMPTY);
    simulation.getGovernanceDriver().submitChange(0, List.of());
    simulation.runUntil(() -> simulation.getStatus(0).isStale(), 5_000);
    simulation.getHost(0).getDisk().corruptBlock(simulation.getStatus(0).committedTip());

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.getStatus(0).epoch()).isEqualTo(1);
  }

  /** Without its certificate, a block that conflicts with the others' history proves nobody. */
  @Test
  void doesNotRestoreACommitWhoseCertificateWasLost() {
    var simulation = Clusters.startCluster(1, 4, BankSet.EMPTY);
    var host = simulation.getHost(0);
    long checkpointHeight = simulation.getStatus(0).checkpointHeight();
    simulation.runUntil(
        () -> simulation.getStatus(0).checkpointHeight() > checkpointHeight, 10_000);
    var certifiedTip = simulation.getStatus(0).committedTip();
    byte[] certificate = host.getDisk().getDocument(StoredDocument.COMMIT_CERTIFICATE.name());
    simulation.runUntilCommitted(3);
    host.crashReplica();
    assertThat(host.getDisk().getCommittedTip().height()).isGreaterThan(certifiedTip.height());
    host.getDisk().putDocument(StoredDocument.COMMIT_CERTIFICATE.name(), certificate);
    host.startReplica();

    assertThat(simulation.getStatus(0).committedTip()).isEqualTo(certifiedTip);
    assertThat(simulation.finishRun()).isEmpty();
  }
}
