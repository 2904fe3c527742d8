package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

/** A replica that cannot vote, commit or serve the last checkpoint says so, with the cause. */
class LocalFaultStatusTest {
  private static final BankSet TARGET = BankSet.of(0);

  @Test
  void stopsClaimingToSignWhileADiskSyncDoesNotReturn() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.runUnderLoad(5);

    script.getHost(0).getDisk().stallNextSync(45_000);
    script.simulation.runFor(40_000);

    ReplicaStatus status = script.getStatus(0);
    assertThat(status.reason()).contains("disk sync has not returned");
    assertThat(status.isSigning()).isFalse();
    assertThat(status.isWritable()).isFalse();
    assertThat(script.getStatus(1).isWritable()).isTrue();
    script.assertNothingIsDisplaced();
  }

  @Test
  void namesAReplicaKeyThatIsNotTheSeats() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.getHost(0).setReplicaKeys(List.of(FakeSignatures.createKey("other")));
    script.restartBanks(TARGET);

    script.runUntilWritable(TARGET, 0);

    assertThat(script.getStatus(0).isSigning()).isFalse();
    assertThat(script.getStatus(0).reason()).contains("no loaded replica key");
  }

  @Test
  void keepsTheAgeOfItsCheckpointAcrossARestart() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 0);
    script.getHost(3).crashReplica();
    script.simulation.runFor(30_000);
    long checkpointMillis = script.getStatus(0).checkpointMillis();

    script.restartBanks(TARGET);

    assertThat(script.getStatus(0).checkpointMillis()).isPositive().isEqualTo(checkpointMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void namesTheProcedureAfterEveryReplicaRestoresABackup(boolean keepsSignerState) {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.simulation.runUntilCommitted(5);
    List<Host> hosts = script.cluster.getHonestHosts();
    List<MemoryDisk> backups =
        hosts.stream().map(host -> host.getDisk().copyWithSignerState(null)).toList();
    script.simulation.runUntilCommitted(20);
    hosts.forEach(Host::crashReplica);
    for (Host host : hosts) {
      script.restartWithDisk(
          host.getBank(),
          backups
              .get(host.getBank())
              .copyWithSignerState(keepsSignerState ? host.getDisk().getSignerState() : null));
    }

    script.simulation.runFor(30_000);

    for (Host host : hosts) {
      ReplicaStatus status = script.getStatus(host.getBank());
      assertThat(status.reason())
          .contains(keepsSignerState ? "is locked on a block" : "do not answer");
      assertThat(status.nextAction()).contains("Every replica has lost its data");
      assertThat(status.isWritable()).isFalse();
    }
  }

  /** Three of seven are proven, and a stopped replica keeps the epoch change from ending. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesOnlyTheLastCheckpointAfterStartingWithOldDataInAConflict(boolean isEmpty) {
    var script = new ScriptedCluster(7, BankSet.of(4, 5, 6));
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 30);
    Host host = script.getHost(0);
    MemoryDisk backup = isEmpty ? new MemoryDisk(null) : host.getDisk().copyWithSignerState(null);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 55);
    host.crashReplica();
    script.getHost(3).crashReplica();
    script.getHost(2).crashReplica();
    script.proveEquivocation(BankSet.of(4, 5, 6), 1);
    script.simulation.runFor(3_000);
    long checkpointHeight = script.getStatus(1).checkpointHeight();
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(message, vote -> vote.kind() == StatementKind.REPORT)
                || message instanceof GossipMessage.ReportMessage);
    Runnable checkReads =
        () -> {
          ReplicaStatus status = script.getStatus(0);
          assertThat(!status.isReadable() || status.checkpointHeight() >= checkpointHeight)
              .as(status.toString())
              .isTrue();
        };

    script.restartWithDisk(0, backup.copyWithSignerState(host.getDisk().getSignerState()));
    script.runUntil(
        () -> {
          checkReads.run();
          return script.getStatus(0).checkpointHeight() >= checkpointHeight;
        });
    assertThat(script.getStatus(0).state()).isEqualTo(ReplicaState.CONFLICT);
    assertThat(script.getStatus(0).reason()).contains("Reads are refused: too few peers");

    script.getHost(2).startReplica();
    script.runUntil(() -> script.getStatus(0).isReadable());
    checkReads.run();
    assertThat(script.getStatus(0).isStale()).isTrue();
    script.removeFilters();
    script.assertNothingIsDisplaced();
  }

  @Test
  void namesTheBanksThatTheSmallerCommitteeAwaits() {
    var script = new ScriptedCluster(7, BankSet.of(3, 4, 5, 6));
    script.simulation.runUntilCommitted(2);
    script.getHost(2).crashReplica();
    script.proveEquivocation(BankSet.of(3, 4, 5, 6), 0);
    script.runUntilAll(BankSet.of(0, 1), status -> status.epoch() == 1);

    script.simulation.runFor(20_000);

    assertThat(script.getStatus(0).state()).isEqualTo(ReplicaState.NO_QUORUM);
    assertThat(script.getStatus(0).nextAction())
        .contains("Restore the replicas of banks " + BankSet.of(2));
  }

  @Test
  void namesTheBanksThatAReplayAwaits() {
    var script = new ScriptedCluster(7, BankSet.of(3, 4, 5, 6));
    script.simulation.runUntilCommitted(2);
    script.getHost(2).crashReplica();
    TwinFork fork = TwinFork.startFork(script, BankSet.of(0), BankSet.of(1));
    Entries.saveCancellations(script, 1, Ids.createGatewayId(1, 2), 1);
    fork.healFork();
    script.runUntilAll(BankSet.of(0, 1), status -> status.epoch() == 1);

    script.simulation.runFor(20_000);

    ReplicaStatus status = script.getStatus(0);
    assertThat(status.recovery().phase()).isEqualTo(ReplicaStatus.Phase.REPLAYING);
    assertThat(status.recovery().waitingFor()).isEqualTo(BankSet.of(2));
    assertThat(status.state()).isEqualTo(ReplicaState.NO_QUORUM);
    assertThat(status.nextAction()).contains("Restore the replicas of banks " + BankSet.of(2));
  }

  @Test
  void servesNoGenesisBalanceWhileItLacksTheCheckpointOfAClosedEpoch() {
    var script = new ScriptedCluster(7, BankSet.of(5, 6));
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 30);
    script.dropMessages(
        (_, _, message) -> ScriptedCluster.hasVote(message, vote -> vote.kind().isCheckpoint()));
    script.proveEquivocation(BankSet.of(6), 1);
    script.runUntilWritable(ScriptedCluster.createRange(0, 6), 1);
    script.runUnderLoad(20);
    script.dropMessages((_, _, message) -> message instanceof GossipMessage.ReportMessage);
    script.proveEquivocation(BankSet.of(5), 1);
    script.simulation.runFor(1_000);
    script.dropMessages((_, _, message) -> message instanceof SyncMessage);

    script.restartWithDisk(
        0, new MemoryDisk(null).copyWithSignerState(script.getHost(0).getDisk().getSignerState()));

    for (int step = 0; step < 500; step++) {
      script.simulation.runFor(10);
      ReplicaStatus status = script.getStatus(0);
      assertThat(status.isReadable() && status.isStale() && status.checkpointHeight() == 0)
          .as(status.toString())
          .isFalse();
    }
    assertThat(script.getStatus(0).reason()).contains("lacks the checkpoints of the closed epochs");
  }

  @Test
  void showsAStallHoweverLongTheRoundTripsAre() {
    var script =
        new ScriptedCluster(
            ScriptedCluster.createOptions(4, BankSet.EMPTY).withConfig(ReplicaConfig.DEFAULT));
    script.delayMessages(500, (_, _, _) -> true);
    script.simulation.runFor(20_000);
    script.runUntilWritable(TARGET, 0);

    script.removeFilters();
    script.dropMessages(
        (_, _, message) ->
            message instanceof OrderingMessage.VoteMessage
                || message instanceof OrderingMessage.Proposal);
    script.delayMessages(500, (_, _, _) -> true);
    script.simulation.runFor(15_000);

    assertThat(script.getStatus(0).state()).isEqualTo(ReplicaState.NO_QUORUM);
  }
}
