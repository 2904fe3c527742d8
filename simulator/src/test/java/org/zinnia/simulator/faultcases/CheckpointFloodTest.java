package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.MemoryDisk;

class CheckpointFloodTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final int LEADER = LEADERS[0];
  private static final int WITNESS = LEADERS[1];

  /** Ten blocks are committed in the time that the two rounds of one checkpoint take. */
  @Test
  void certifiesCheckpointsUnderALeaderThatMarksEveryBlock() {
    ReplicaConfig config = ReplicaConfig.DEFAULT;
    var script =
        new ScriptedCluster(
            ScriptedCluster.createOptions(7, BankSet.of(LEADER)).withConfig(config));
    ReplicaConfig flooding = Records.replaceComponent(config, "checkpointIntervalMillis", 0L);
    script
        .getHost(LEADER)
        .setConfig(Records.replaceComponent(flooding, "idleBlockIntervalMillis", 0L));
    script.restartBanks(BankSet.of(LEADER));
    script.hideDistances();
    script.delayMessages(
        270,
        (_, _, message) -> ScriptedCluster.hasVote(message, vote -> vote.kind().isCheckpoint()));
    script.simulation.runUntilCommitted(20);
    long height = script.getHeight(WITNESS);

    script.simulation.runFor(config.checkpointIntervalMillis());

    MemoryDisk disk = script.getHost(WITNESS).getDisk();
    assertThat(LongStream.rangeClosed(height, script.getHeight(WITNESS)))
        .hasSizeGreaterThan(50)
        .allMatch(next -> disk.getCommittedBlock(next).getHeader().isCheckpoint());
    assertThat(script.getStatus(WITNESS).checkpointHeight()).isGreaterThan(height);
  }

  /** With one of four replicas stopped, each certificate needs the reconfigured replica. */
  @Test
  void keepsALeaderWithTheDefaultIntervalBesideAReplicaWithAShorterOne() {
    int[] leaders = ScriptedCluster.listLeaders(4, 0);
    ReplicaConfig config = ReplicaConfig.DEFAULT;
    var script =
        new ScriptedCluster(ScriptedCluster.createOptions(4, BankSet.EMPTY).withConfig(config));
    script
        .getHost(leaders[2])
        .setConfig(Records.replaceComponent(config, "checkpointIntervalMillis", 1_000L));
    script.restartBanks(BankSet.of(leaders[2]));
    script.hideDistances();
    script.simulation.runUntilCommitted(5);
    script.getHost(leaders[3]).crashReplica();

    for (int second = 0; second < 30; second++) {
      script.simulation.runFor(1_000);
      assertThat(script.getStatus(leaders[1]).leader()).isEqualTo(leaders[0]);
    }
  }

  @Test
  void replacesALeaderThatMarksNoBlock() {
    ReplicaConfig config = ReplicaConfig.DEFAULT;
    var script =
        new ScriptedCluster(
            ScriptedCluster.createOptions(7, BankSet.of(LEADER)).withConfig(config));
    script
        .getHost(LEADER)
        .setConfig(Records.replaceComponent(config, "checkpointIntervalMillis", 3_600_000L));
    script.restartBanks(BankSet.of(LEADER));
    script.hideDistances();
    script.simulation.runUntilCommitted(5);
    assertThat(script.getStatus(WITNESS).leader()).isEqualTo(LEADER);

    script.simulation.runFor(3 * config.checkpointIntervalMillis());

    assertThat(script.getStatus(WITNESS).checkpointHeight()).isPositive();
    assertThat(script.getStatus(WITNESS).leader()).isEqualTo(WITNESS);
    script.simulation.runFor(10 * config.checkpointIntervalMillis());
    assertThat(script.getStatus(WITNESS).leader()).isEqualTo(WITNESS);
  }
}
