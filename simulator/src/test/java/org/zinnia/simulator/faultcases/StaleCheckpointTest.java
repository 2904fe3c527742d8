package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.MemoryDisk;

/**
 * Epoch 1 freezes before its first checkpoint. Replica 0 holds an older checkpoint of epoch 0 than
 * the others, and fewer than a quorum of statuses name theirs.
 */
class StaleCheckpointTest {
  private static final BankSet TARGET = BankSet.of(0);
  private static final BankSet OTHERS = ScriptedCluster.createRange(1, 7);

  private final ScriptedCluster script = new ScriptedCluster(7, BankSet.EMPTY);
  private long checkpointHeight;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesReadsUntilItHasComputedTheLastCheckpoint(boolean hasOldDisk) {
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 10);
    MemoryDisk backup = script.getHost(0).getDisk().copyWithSignerState(null);
    if (!hasOldDisk) {
      script.isolateBanks(TARGET);
    }
    freezeSecondEpoch();
    boolean[] isSyncBlocked = {true};
    script.dropMessages((_, _, message) -> isSyncBlocked[0] && message instanceof SyncMessage);

    if (hasOldDisk) {
      script.restartWithDisk(
          0, backup.copyWithSignerState(script.getHost(0).getDisk().getSignerState()));
    } else {
      script.simulation.getNetwork().healPartitions();
    }
    for (int step = 0; step < 500; step++) {
      script.simulation.runFor(10);
      assertNoOldRead();
    }
    assertThat(script.getStatus(0).epoch()).isOne();
    assertThat(script.getStatus(0).isReadable()).isFalse();
    isSyncBlocked[0] = false;
    script.runUntil(
        () -> {
          assertNoOldRead();
          return script.getStatus(0).isReadable();
        });

    assertThat(script.getStatus(0).isStale()).isTrue();
    assertThat(script.getStatus(0).checkpointHeight()).isEqualTo(checkpointHeight);
  }

  /**
   * The replica has committed every block, and missed only the votes for the last checkpoints. It
   * cannot compute their states again while it lacks one block.
   */
  @Test
  void refusesReadsWhileOneSeatNamesAHigherCheckpoint() {
    withholdCheckpointVotes();
    script.simulation.runFor(3_000);
    MemoryDisk disk = script.getHost(0).getDisk();
    disk.corruptBlock(disk.getCommittedId(script.getStatus(0).checkpointHeight() + 1));
    boolean[] isSyncBlocked = {true};
    script.dropMessages(
        (sender, _, message) ->
            isSyncBlocked[0] && sender.getBank() == 0 && message instanceof SyncMessage);

    freezeSecondEpoch();

    assertThat(script.getStatus(0).checkpointHeight()).isLessThan(checkpointHeight);
    assertThat(script.getStatus(0).isStale()).isTrue();
    assertThat(script.getStatus(0).isReadable()).isFalse();
    assertThat(script.getStatus(0).reason()).contains("lacks the checkpoints of the closed epochs");
    isSyncBlocked[0] = false;
    script.runUntil(
        () -> {
          assertNoOldRead();
          return script.getStatus(0).isReadable();
        });
    assertThat(script.getStatus(0).checkpointHeight()).isEqualTo(checkpointHeight);
  }

  /** The same with every block intact, so the refusal lasts only until the state is recomputed. */
  @Test
  void servesNoLowerCheckpointThanOneSeatNames() {
    withholdCheckpointVotes();
    List<ReplicaStatus> staleStatuses = new ArrayList<>();
    script.dropMessages(
        (_, _, _) -> {
          ReplicaStatus status = script.getStatus(0);
          if (status.epoch() == 1 && status.isStale()) {
            staleStatuses.add(status);
          }
          return false;
        });

    freezeSecondEpoch();

    // The replica learns of the higher checkpoint from the first status of seat 1 in epoch 1.
    assertThat(
            staleStatuses.stream()
                .dropWhile(
                    status ->
                        !status.reason().contains("lacks the checkpoints of the closed epochs"))
                .filter(status -> status.checkpointHeight() < checkpointHeight)
                .map(ReplicaStatus::isReadable)
                .distinct())
        .containsExactly(false);
    assertThat(script.getStatus(0).isStale()).isTrue();
    assertThat(script.getStatus(0).isReadable()).isTrue();
    assertThat(script.getStatus(0).checkpointHeight()).isEqualTo(checkpointHeight);
  }

  /** Only replica 0 gets the last checkpoints' confirmations, and names one only in epoch 1. */
  @Test
  void servesTheLastCheckpointAlthoughAQuorumMissedIt() {
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 10);
    boolean[] isCertificateWithheld = {true};
    script.dropMessages(
        (sender, receiver, message) ->
            isCertificateWithheld[0]
                && receiver.getBank() != 0
                && (ScriptedCluster.hasVote(message, vote -> vote.kind() == StatementKind.CONFIRM)
                    || sender.getBank() == 0));
    checkpointHeight = script.getStatus(1).checkpointHeight();
    script.runUntil(() -> script.getStatus(0).checkpointHeight() > checkpointHeight + 5);
    // Later attested blocks replace the checkpoint's state in the other replicas' memory.
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(message, vote -> vote.kind() == StatementKind.CONFIRM));
    script.simulation.runFor(30_000);
    script.freezeEpoch();
    script.runUntilWritable(script.getBanks(), 1);
    script.dropMessages((_, _, message) -> message instanceof GossipMessage.ReportMessage);
    script.freezeEpoch();
    script.runUntilAll(script.getBanks(), ReplicaStatus::isStale);
    long lastHeight = script.getStatus(0).checkpointHeight();
    assertThat(script.getStatus(1).checkpointHeight())
        .as("before the gossip")
        .isLessThan(lastHeight);

    isCertificateWithheld[0] = false;
    script.simulation.runFor(5_000);

    for (int bank : script.getBanks().toArray()) {
      ReplicaStatus status = script.getStatus(bank);
      assertThat(status.isStale() && status.isReadable()).as(status.toString()).isTrue();
      assertThat(status.checkpointHeight()).as("bank %d", bank).isEqualTo(lastHeight);
    }
  }

  private void withholdCheckpointVotes() {
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 10);
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == 0
                && script.getStatus(0).epoch() == 0
                && ScriptedCluster.hasCertificate(message, vote -> vote.kind().isCheckpoint()));
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == 0
                && ScriptedCluster.hasVote(message, vote -> vote.kind().isCheckpoint()));
  }

  private void freezeSecondEpoch() {
    script.dropMessages(
        (sender, receiver, message) -> {
          boolean isRewritten =
              sender.getBank() > 1
                  && receiver.getBank() == 0
                  && message instanceof GossipMessage.Status;
          if (isRewritten) {
            script.injectMessage(sender.getBank(), TARGET, omitCheckpoints(message));
          }
          return isRewritten;
        });
    script.runUntilAll(OTHERS, status -> status.checkpointHeight() > 60);
    script.dropMessages(
        (_, _, message) -> ScriptedCluster.hasVote(message, vote -> vote.kind().isCheckpoint()));
    script.simulation.runFor(30_000);
    script.freezeEpoch();
    script.runUntilWritable(OTHERS, 1);
    script.dropMessages((_, _, message) -> message instanceof GossipMessage.ReportMessage);
    script.freezeEpoch();
    script.runUntilAll(OTHERS, ReplicaStatus::isStale);
    script.simulation.runFor(3_000);
    checkpointHeight = script.getStatus(1).checkpointHeight();
  }

  private static Message omitCheckpoints(Message message) {
    return message instanceof GossipMessage.Status status
        ? Records.replaceComponent(
            status,
            "certificates",
            status.certificates().stream()
                .filter(certificate -> !certificate.statement().kind().isCheckpoint())
                .toList())
        : message;
  }

  private void assertNoOldRead() {
    ReplicaStatus status = script.getStatus(0);
    assertThat(
            status.isReadable() && status.isStale() && status.checkpointHeight() < checkpointHeight)
        .as(status.toString())
        .isFalse();
  }
}
