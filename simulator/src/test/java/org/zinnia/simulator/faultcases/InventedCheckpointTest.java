package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.world.MemoryDisk;

/** Epoch 1 freezes before its first checkpoint. Seat 6 has all keys of epoch 0. */
class InventedCheckpointTest {
  private static final BankSet HONEST = ScriptedCluster.createRange(0, 6);
  private static final Digest INVENTED_ROOT = Digest.compute(new byte[1]);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesStaleReadsAlthoughOneSeatNamesAnInventedCheckpoint(boolean isCheckpointBlock) {
    assertReadableAfterForgery(new ScriptedCluster(7, BankSet.of(6)), isCheckpointBlock);
  }

  @Test
  void refutesABlockThatIsNoCheckpointWithoutAQuorum() {
    assertReadableAfterForgery(createClusterWithoutStatusQuorum(), false);
  }

  @Test
  void refutesTheRootOfAnUncertifiedCheckpointWithoutAQuorum() {
    assertReadableAfterForgery(createClusterWithoutStatusQuorum(), true);
  }

  /** The attestations show the true root to everyone. Epoch 1 needs blocks of two epochs. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void adoptsTheTrueRootOfAnUncertifiedCheckpointFromOneMessage(int forgedEpoch) {
    var script = new ScriptedCluster(7, BankSet.of(4, 5, 6));
    script.dropMessages(
        (sender, _, message) ->
            sender.isMalicious()
                && message instanceof GossipMessage.Status status
                && status.epoch() > forgedEpoch
                && status.certificates().size() > 1);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 10);
    List<Statement> attestations = new ArrayList<>();
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(
                message, vote -> vote.kind().isCheckpoint() && attestations.add(vote)));
    for (int epoch = 0; epoch <= forgedEpoch; epoch++) {
      script.runUnderLoad(5);
      script.simulation.runFor(30_000);
      script.freezeEpoch();
      script.runUntilWritable(HONEST, epoch + 1);
    }
    script.dropMessages((_, _, message) -> message instanceof GossipMessage.ReportMessage);
    script.freezeEpoch();
    script.runUntilAll(HONEST, status -> status.isStale() && status.isReadable());
    long checkpointHeight = script.getStatus(0).checkpointHeight();
    Statement forged =
        attestations.stream()
            .filter(vote -> vote.epoch() == forgedEpoch && vote.getHeight() > checkpointHeight)
            .filter(vote -> !vote.dataDigest().equals(Digest.ZERO))
            .findFirst()
            .orElseThrow()
            .withKind(StatementKind.CONFIRM);

    script.simulation.sendCertificate(
        6, BankSet.of(0), script.simulation.signCertificate(script.getBanks(), forged));
    script.simulation.runFor(3_000);

    assertThat(script.getStatus(0).isReadable()).as(script.getStatus(0).reason()).isTrue();
    assertThat(script.getStatus(0).checkpointHeight()).isEqualTo(forged.getHeight());
  }

  private static ScriptedCluster createClusterWithoutStatusQuorum() {
    var script = new ScriptedCluster(7, BankSet.of(4, 5, 6));
    script.dropMessages(
        (sender, _, message) ->
            sender.isMalicious()
                && message instanceof GossipMessage.Status status
                && status.epoch() == 1
                && !ScriptedCluster.hasCertificate(
                    message, statement -> statement.dataDigest().equals(INVENTED_ROOT)));
    return script;
  }

  private static void assertReadableAfterForgery(
      ScriptedCluster script, boolean isCheckpointBlock) {
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 10);
    script.dropMessages(
        (_, _, message) -> ScriptedCluster.hasVote(message, vote -> vote.kind().isCheckpoint()));
    script.simulation.runFor(30_000);
    script.freezeEpoch();
    script.runUntilWritable(HONEST, 1);
    script.dropMessages((_, _, message) -> message instanceof GossipMessage.ReportMessage);
    script.freezeEpoch();
    script.runUntilAll(HONEST, status -> status.isStale() && status.isReadable());
    long checkpointHeight = script.getStatus(0).checkpointHeight();
    MemoryDisk disk = script.getHost(0).getDisk();
    long height = checkpointHeight + 1;
    while (disk.getCommittedBlock(height).getHeader().isCheckpoint() != isCheckpointBlock) {
      height++;
    }
    Statement invented =
        Statement.forAttestation(0, disk.getCommittedId(height), INVENTED_ROOT)
            .withKind(StatementKind.CONFIRM);

    script.simulation.sendCertificate(
        6, HONEST, script.simulation.signCertificate(script.getBanks(), invented));
    script.simulation.runFor(3_000);

    assertThat(script.getRejections()).isEmpty();
    assertThat(script.getStatus(0).isReadable()).as(script.getStatus(0).reason()).isTrue();
    assertThat(script.getStatus(0).checkpointHeight()).isEqualTo(checkpointHeight);
  }
}
