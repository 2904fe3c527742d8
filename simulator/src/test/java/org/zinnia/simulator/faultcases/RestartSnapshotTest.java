package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.RestartSnapshot;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.MemoryDisk;

/** While no checkpoint is certified, a restart begins at a state that the replica saved itself. */
class RestartSnapshotTest {
  @Test
  void restartsWithoutTheBlocksBetweenTheCheckpointAndItsOwnSnapshot() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.cluster.setTransferRate(2);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 20);
    script.getHost(3).crashReplica();
    script.simulation.runFor(60_000);
    long checkpointHeight = script.getStatus(0).checkpointHeight();
    long height = script.getHeight(0);
    MemoryDisk disk = script.getHost(0).getDisk();
    script.getHost(0).crashReplica();
    // A start that executed this block would cut the chain below it.
    disk.corruptBlock(disk.getCommittedId(checkpointHeight + 2));

    script.getHost(0).startReplica();

    assertThat(script.getHeight(0))
        .isGreaterThan(checkpointHeight + 100)
        .isLessThanOrEqualTo(height);
    assertThat(script.getStatus(0).checkpointHeight()).isEqualTo(checkpointHeight);
    script.assertNothingIsDisplaced();
  }

  /** A kill can lose the certificate, which is written without a sync. */
  @Test
  void regainsTheLastCheckpointWhoseCertificateItLost() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.cluster.setTransferRate(2);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 20);
    MemoryDisk disk = script.getHost(1).getDisk();
    var olderCertificate = StoredDocument.CHECKPOINT_CERTIFICATE.loadValue(disk);
    var olderState = disk.loadSnapshot();
    long olderHeight = script.getStatus(1).checkpointHeight();
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > olderHeight);
    script.getHost(3).crashReplica();
    script.simulation.runFor(5_000);
    long checkpointHeight = script.getStatus(0).checkpointHeight();
    script.getHost(1).crashReplica();
    StoredDocument.CHECKPOINT_CERTIFICATE.saveValue(disk, olderCertificate);
    disk.offerSnapshot(olderState.checkpoint(), olderState.snapshot());
    script.getHost(1).startReplica();
    assertThat(script.getStatus(1).checkpointHeight()).isLessThan(checkpointHeight);

    script.simulation.runFor(10_000);

    assertThat(script.getStatus(1).checkpointHeight()).isEqualTo(checkpointHeight);
    script.getHost(3).startReplica();
    script.simulation.finishRun();
  }

  /** A replica that takes part in the epoch change has executed the winner on a copy already. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesADisplacedBranchOnWhichItHasRestarted(boolean missesEpochChange) {
    ScriptedCluster script = TwinFork.createCluster();
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 20);
    TwinFork fork = TwinFork.startFork(script);
    long forkHeight = script.getHeight(TwinFork.DISPLACED);
    MemoryDisk disk = script.getHost(TwinFork.DISPLACED).getDisk();
    script.runUntil(() -> disk.loadRestartSnapshot() != null);
    script.simulation.runFor(1_000);
    script.restartBanks(BankSet.of(TwinFork.DISPLACED));
    RestartSnapshot restart = disk.loadRestartSnapshot();
    assertThat(restart.id().height()).isGreaterThan(forkHeight);
    long[] lowestHeight = {Long.MAX_VALUE};

    fork.healFork();
    if (missesEpochChange) {
      script.getHost(TwinFork.DISPLACED).crashReplica();
      script.runUntilWritable(BankSet.of(0, 1, 3), 1);
      script.getHost(TwinFork.DISPLACED).startReplica();
    }
    script.runUntil(
        () -> {
          lowestHeight[0] = Math.min(lowestHeight[0], script.getHeight(TwinFork.DISPLACED));
          return script.getStatus(TwinFork.DISPLACED).epoch() == 1
              && script.getStatus(TwinFork.DISPLACED).isWritable();
        });

    assertThat(disk.getCommittedId(restart.id().height())).isNotEqualTo(restart.id());
    assertThat(lowestHeight[0]).isGreaterThan(20);
    assertThat(script.getStatus(TwinFork.DISPLACED).checkpointHeight()).isGreaterThan(20);
    script.simulation.finishRun();
  }
}
