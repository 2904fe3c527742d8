package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.world.Host;

/** Checkpoints are a minute apart, so only the rounds for each block make anything final. */
class BlockFinalityTest {
  @Test
  void makesAReceiptFinalBeforeAnyCheckpoint() {
    var script = startCluster(7, BankSet.EMPTY);
    script.getHost(6).crashReplica();
    Receipt saved = Entries.saveEntry(script, 0, HiddenLock.TRANSFER);
    long height = saved.blockProof().header().height();

    script.runUntil(() -> script.getStatus(0).finality().height() >= height);

    Receipt receipt = Entries.findReceipt(script.getHost(0), HiddenLock.TRANSFER);
    assertThat(receipt.verify(script.getHead(0).history())).isEqualTo(BlockVerdict.FINAL);
    assertThat(receipt.blockProof().certificate().statement().dataDigest()).isEqualTo(Digest.ZERO);
    assertThat(script.getStatus(0).checkpointHeight()).isZero();
  }

  @Test
  void keepsItsFinalHeightThroughARestartWithoutPeers() {
    var script = startCluster(4, BankSet.EMPTY);
    long height = script.getStatus(0).finality().height();
    script.simulation.runUntilCommitted(5);
    script.isolateBanks(BankSet.of(0));

    script.restartBanks(BankSet.of(0));

    assertThat(height).isPositive();
    assertThat(script.getStatus(0).finality().height()).isGreaterThanOrEqualTo(height);
  }

  /** With four seats, finality needs the confirmations of both ends of the link. */
  @Test
  void finalizesBlocksAndCheckpointsAcrossABrokenLink() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.runUnderLoad(5);
    int leader = script.getStatus(0).leader();
    script
        .simulation
        .getNetwork()
        .partitionHosts(
            List.of(script.getHost((leader + 1) % 4)),
            List.of(script.getHost((leader + 2) % 4)),
            true);
    script.simulation.runFor(1_000);
    long height = script.getHeight(0);

    script.runUntilAll(
        script.getBanks(),
        status ->
            status.checkpointHeight() > height
                && status.finality().height() > status.checkpointHeight());
    script.simulation.runFor(5_000);
    script.runUntilAll(script.getBanks(), status -> !status.reason().contains("final"));
  }

  @Test
  void reportsTheDelayOnBothSidesOfAForkAndEndsItAfterTheRecovery() {
    var script = startCluster(7, BankSet.of(4, 5, 6));
    BankSet honest = script.cluster.getHonestBanks();
    assertThat(script.getStatus(0).finality().isDelayed()).isFalse();
    List<Host> twins = script.simulation.startTwins(BankSet.of(0, 1), BankSet.of(2, 3));

    script.runUntilAll(honest, status -> status.isWritable() && status.finality().isDelayed());

    long finalHeight = script.getStatus(0).finality().height();
    script.simulation.runFor(5_000);
    assertThat(script.getStatus(0).finality().height()).isEqualTo(finalHeight);
    assertThat(script.getStatus(0).finality().lagMillis()).isGreaterThan(5_000);
    twins.forEach(Host::crashReplica);
    script.healNetwork();
    script.runUntilAll(
        honest,
        status ->
            status.epoch() == 1
                && status.finality().height() > script.getDecision(0).winner().height()
                && !status.finality().isDelayed());
  }

  @Test
  void namesTheDelayWhileEveryReplicaIsReachable() {
    var script = startCluster(7, BankSet.of(5, 6));
    script.dropMessages(
        (sender, _, message) ->
            sender.isMalicious()
                && (message instanceof GossipMessage.Status
                    || ScriptedCluster.hasVote(message, vote -> vote.kind().isCheckpoint())));

    script.runUntil(() -> script.getStatus(0).finality().isDelayed());

    assertThat(script.getStatus(0).isWritable()).isTrue();
    assertThat(script.getStatus(0).nextAction()).contains("Release no funds");
  }

  @Test
  void keepsTheDelayAndItsAdviceThroughARestart() {
    var script = startCluster(4, BankSet.EMPTY);
    script.getHost(3).crashReplica();
    script.simulation.runFor(30_000);

    script.restartBanks(BankSet.of(0));

    assertThat(script.getStatus(0).finality().lagMillis()).isGreaterThan(20_000);
    assertThat(script.getStatus(1).nextAction()).contains("Release no funds");
  }

  @Test
  void keepsTheDelayThroughARestartWithAClockThatIsBehind() {
    var script = startCluster(4, BankSet.EMPTY);
    script.getHost(3).crashReplica();
    script.simulation.runFor(30_000);
    script.getHost(0).setWallClockOffsetMillis(-86_400_000);

    script.restartBanks(BankSet.of(0));

    assertThat(script.getStatus(0).finality().lagMillis()).isGreaterThan(20_000);
  }

  private static ScriptedCluster startCluster(int replicaCount, BankSet malicious) {
    var options = ScriptedCluster.createOptions(replicaCount, malicious);
    var script =
        new ScriptedCluster(
            options.withConfig(
                Records.replaceComponent(options.config(), "checkpointIntervalMillis", 60_000L)));
    script.simulation.runUntilCommitted(5);
    return script;
  }
}
