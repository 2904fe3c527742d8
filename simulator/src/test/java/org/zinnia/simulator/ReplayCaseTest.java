package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.faultcases.Entries;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter.Verdict;

/**
 * Replays that lack a block. Replicas 0 and 1 certify checkpoints during the fork, so their branch
 * wins. Both branches reject one transfer, so the replay needs the ids of the winner too.
 */
class ReplayCaseTest {
  private static final long REJECTED_NUMBER = 1_000;
  private static final int SNAPSHOT_SYNC_DISTANCE = 100;

  private Simulation simulation =
      startForkedCluster(4, BankSet.of(3, 4, 5, 6), BankSet.of(0, 1), BankSet.of(2));

  @Test
  void fetchesADisplacedBlockThatBecomesCorruptDuringTheReplay() {
    commitRejectedTransfer(simulation, 0);
    BlockId displacedId = commitRejectedTransfer(simulation, 2);
    simulation.runFor(6_000);
    healFork();
    var disk = simulation.getHost(1).getDisk();

    // The replay is derived as soon as both branches are stored.
    simulation.runUntil(() -> disk.hasBlock(displacedId), 30_000);
    disk.damageRecord(displacedId);
    assertThat(simulation.getStatus(1).epoch()).isZero();
    holdRequests(1, displacedId);
    simulation.runUntil(() -> simulation.getStatus(1).epoch() == 1, 30_000);
    simulation.runFor(3_000);
    assertThat(simulation.getStatus(1).isStale()).isTrue();
    assertThat(disk.hasBlock(displacedId)).isFalse();
    simulation.healNetwork();

    simulation.runUntilCommitted(3);
    assertThat(disk.hasBlock(displacedId)).isTrue();
    assertThat(simulation.finishRun()).containsKey(Disposition.REPLAYED);
  }

  @Test
  void replaysWithoutACorruptWinnerBlockWhoseIdsAreIndexed() {
    BlockId winnerId = commitRejectedTransfer(simulation, 0);
    BlockId displacedId = commitRejectedTransfer(simulation, 2);
    simulation.runFor(6_000);
    healFork();
    var disk = simulation.getHost(1).getDisk();
    holdRequests(1, displacedId);
    simulation.runUntil(() -> simulation.getHost(2).getDisk().hasBlock(winnerId), 30_000);
    disk.corruptBlock(winnerId);
    healFork();
    assertThat(simulation.getStatus(1).epoch()).isZero();
    holdRequests(1, winnerId);

    simulation.runUntil(
        () -> simulation.getStatus(1).epoch() == 1 && simulation.getStatus(1).isWritable(), 30_000);

    assertThat(disk.hasBlock(winnerId)).isFalse();
    assertThat(simulation.finishRun()).containsKey(Disposition.REPLAYED);
    assertThat(disk.hasBlock(winnerId)).isTrue();
  }

  /** After a restart no copy of the ledger has read the block, so the replay itself finds it. */
  @Test
  void fetchesADisplacedBlockThatARestartedReplayFindsDamaged() {
    commitRejectedTransfer(simulation, 0);
    BlockId displacedId = commitRejectedTransfer(simulation, 2);
    simulation.runFor(6_000);
    healFork();
    dropReplayProposals();
    var host = simulation.getHost(1);
    simulation.runUntil(() -> isReplaying(1) && host.getDisk().hasBlock(displacedId), 30_000);
    simulation.runFor(2_000);
    holdRequests(1, displacedId);
    host.crashReplica();
    host.getDisk().damageRecord(displacedId);
    host.startReplica();
    simulation.runFor(3_000);
    assertThat(isReplaying(1)).isTrue();
    assertThat(host.getDisk().hasBlock(displacedId)).isFalse();
    simulation.healNetwork();

    assertThat(simulation.finishRun()).containsKey(Disposition.REPLAYED);
    assertThat(host.getDisk().isIntact(displacedId)).isTrue();
  }

  @Test
  void readsOnlyTheCheckpointWhileAReplayIsStalled() {
    commitRejectedTransfer(simulation, 0);
    commitRejectedTransfer(simulation, 2);
    simulation.runFor(6_000);
    // A read at the checkpoint must differ from one at the winner's tip.
    MemoryDisk disk = simulation.getHost(1).getDisk();
    simulation.runUntil(() -> !disk.getHeader(disk.getCommittedTip()).isCheckpoint(), 30_000);
    healFork();
    dropReplayProposals();
    simulation.runUntil(() -> isReplaying(1), 30_000);
    simulation.getHost(0).crashReplica();
    simulation.runUntil(() -> simulation.getStatus(1).state() == ReplicaState.NO_QUORUM, 60_000);

    var replica = simulation.getHost(1).getReplica();
    for (int step = 0; step < 20; step++) {
      simulation.runFor(500);
      ReplicaStatus status = replica.getStatus();
      var account = replica.readAccount(Ids.createAccountId(0, 0));
      assertThat(status.state()).isEqualTo(ReplicaState.NO_QUORUM);
      assertThat(status.isWritable()).isFalse();
      assertThat(List.of(status.isStale(), replica.getHead().isStale(), account.isStale()))
          .containsOnly(true);
      assertThat(account.height())
          .isEqualTo(status.checkpointHeight())
          .isLessThan(simulation.getHost(1).getDisk().getCommittedTip().height());
    }
    simulation.getHost(0).startReplica();
    simulation.healNetwork();
    assertThat(simulation.finishRun()).containsKey(Disposition.REPLAYED);
  }

  @Test
  void waitsForTheBackfillOfAWinnerBlock() {
    BlockId winnerId = commitRejectedTransfer(simulation, 0);
    commitRejectedTransfer(simulation, 2);
    simulation.runUntil(
        () -> simulation.getStatus(1).checkpointHeight() > winnerId.height(), 30_000);
    var host = simulation.getHost(0);
    host.replaceDisk(new MemoryDisk(host.getDisk().getSignerState()));
    holdRequests(0, winnerId);
    host.startReplica();
    simulation.runUntil(() -> host.getDisk().getLowestHeight() > winnerId.height(), 30_000);
    healFork();
    holdRequests(0, winnerId);

    simulation.runUntil(() -> isReplaying(0), 30_000);
    simulation.runFor(10_000);
    assertThat(isReplaying(0)).isTrue();
    assertThat(Branch.isCommitted(host.getDisk(), winnerId)).isFalse();
    assertThat(simulation.finishRun()).containsKey(Disposition.REPLAYED);
  }

  /** The damaged block stands for the seconds in which a long winner is committed. */
  @Test
  void takesNoSnapshotAfterItsRollbackIfItHasStoredTheWinner() {
    assertNoSnapshot(stallInLongWinner());
  }

  @Test
  void takesNoSnapshotIfItRestartsAfterItsRollbackAndLacksOneBlockOfTheWinner() {
    BlockId winnerId = stallInLongWinner();
    var host = simulation.getHost(2);
    assertNoSnapshot(winnerId);
    assertThat(simulation.getStatus(2).epoch()).isEqualTo(1);

    host.crashReplica();
    simulation.runFor(1_000);
    host.startReplica();

    assertNoSnapshot(winnerId);
    simulation.healNetwork();
    simulation.runUntil(() -> simulation.getStatus(2).isWritable(), 30_000);
  }

  /**
   * A catch-up commits blocks before it reaches their certificate, and a start cuts them off. The
   * block that no peer can read keeps this one from its certificate, and the other damaged block
   * stands for the seconds in which the stored blocks are executed again.
   */
  @Test
  void takesNoSnapshotIfItRestartsWithStoredBlocksAboveItsCertificate() {
    simulation = startCluster(SNAPSHOT_SYNC_DISTANCE, 7, BankSet.EMPTY);
    var host = simulation.getHost(6);
    MemoryDisk disk = host.getDisk();
    simulation.runUntil(() -> simulation.getStatus(6).checkpointHeight() > 10, 60_000);
    host.crashReplica();
    BlockId firstTip = disk.getCommittedTip();
    long missingHeight = firstTip.height() + 60;
    simulation.runUntil(() -> simulation.getStatus(0).checkpointHeight() > missingHeight, 200_000);
    BlockId missingId = simulation.getHost(0).getDisk().getCommittedId(missingHeight);
    for (int bank = 0; bank < 6; bank++) {
      simulation.getHost(bank).getDisk().damageRecord(missingId);
    }
    host.startReplica();
    simulation.runUntil(() -> disk.getCommittedTip().height() == missingHeight - 1, 10_000);
    simulation.runFor(2_000);
    host.crashReplica();
    BlockId damagedId = disk.getCommittedId(firstTip.height() + 5);
    disk.damageRecord(damagedId);
    holdRequests(6, damagedId);
    simulation.runUntil(
        () -> simulation.getStatus(0).checkpointHeight() > getFarHeight(firstTip), 200_000);

    host.startReplica();
    assertThat(disk.getCommittedTip().height()).isLessThanOrEqualTo(firstTip.height());
    simulation.runFor(3_000);

    assertThat(disk.getLowestHeight()).as("a snapshot raises the lowest height").isZero();
    assertThat(disk.getCommittedTip().height()).isEqualTo(damagedId.height() - 1);
  }

  /** Returns the one block of the winner that replica 2, on the losing side, cannot read. */
  private BlockId stallInLongWinner() {
    simulation =
        startForkedCluster(
            SNAPSHOT_SYNC_DISTANCE,
            BankSet.of(8, 9, 10, 11, 12),
            BankSet.of(0, 1, 3, 4),
            BankSet.of(2, 5, 6, 7));
    BlockId winnerId = commitRejectedTransfer(simulation, 0);
    commitTransfer(simulation, 0, REJECTED_NUMBER + 1, 1, REJECTED_NUMBER + 1);
    simulation.runUntil(
        () -> simulation.getStatus(0).committedTip().height() > getFarHeight(winnerId), 200_000);
    MemoryDisk disk = simulation.getHost(2).getDisk();
    simulation.healNetwork();
    simulation.runUntil(() -> disk.hasBlock(winnerId), 30_000);
    disk.damageRecord(winnerId);
    holdRequests(2, winnerId);
    return winnerId;
  }

  private void assertNoSnapshot(BlockId winnerId) {
    simulation.runUntil(
        () -> simulation.getStatus(0).checkpointHeight() > getFarHeight(winnerId), 30_000);
    simulation.runFor(3_000);

    MemoryDisk disk = simulation.getHost(2).getDisk();
    assertThat(disk.getLowestHeight()).as("a snapshot raises the lowest height").isZero();
    assertThat(disk.getCommittedTip().height()).isLessThan(winnerId.height());
  }

  private static long getFarHeight(BlockId id) {
    return id.height() + SNAPSHOT_SYNC_DISTANCE + 20;
  }

  private static Simulation startForkedCluster(
      long snapshotSyncDistance, BankSet malicious, BankSet firstSide, BankSet secondSide) {
    int replicaCount = malicious.size() + firstSide.size() + secondSide.size();
    var started = startCluster(snapshotSyncDistance, replicaCount, malicious);
    started.startFork(
        new AdversaryCommand.Fork(
            ForkMode.CROSS_VIEW, malicious, firstSide, secondSide, BankSet.EMPTY));
    started.runUntil(started.getMonitor()::hasForked, 30_000);
    return started;
  }

  private static Simulation startCluster(
      long snapshotSyncDistance, int replicaCount, BankSet malicious) {
    var base = ClusterOptions.DEFAULT_CONFIG;
    var config =
        new ReplicaConfig(
            base.blockIntervalMillis(),
            base.idleBlockIntervalMillis(),
            base.viewDurationMillis(),
            base.timeoutUnitMillis(),
            base.checkpointIntervalMillis(),
            base.gossipIntervalMillis(),
            snapshotSyncDistance,
            base.maximumPoolBytes());
    return Clusters.startCluster(new ClusterOptions(1, replicaCount, malicious, config, 30, true));
  }

  /** Returns the block in which the side of {@code bank} rejects a transfer without funds. */
  static BlockId commitRejectedTransfer(Simulation simulation, int bank) {
    return commitTransfer(simulation, bank, REJECTED_NUMBER, 1L << 40, REJECTED_NUMBER);
  }

  /**
   * Returns the block in which the side of {@code bank} executes a transfer of the first gateway.
   */
  static BlockId commitTransfer(
      Simulation simulation, int bank, long number, long amount, long reference) {
    int gatewayId = simulation.getCluster().getGateways().getFirst().getGatewayId();
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(Ids.getGatewayBank(gatewayId), 0),
            Ids.createAccountId(Ids.getGatewayBank(gatewayId), 1),
            amount,
            new UUID(0, reference));
    var content = Entries.createContent(gatewayId, number, transfer);
    var host = simulation.getHost(bank);
    Entries.submitEntries(host, List.of(Entries.signEntry(host, 0, content)));
    simulation.runUntil(() -> Entries.findHeight(host, content) >= 0, 30_000);
    return host.getDisk().getCommittedId(Entries.findHeight(host, content));
  }

  /** Two reports are sufficient here. This makes that of replica 2 one of them. */
  private void healFork() {
    simulation.healNetwork();
    simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) ->
                message instanceof GossipMessage.ReportMessage
                        && sender.getBank() < 2
                        && receiver.getBank() < 2
                    ? Verdict.DROP
                    : Verdict.DELIVER);
  }

  private void dropReplayProposals() {
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                message instanceof OrderingMessage.Proposal proposal
                        && proposal.block().header().epoch() > 0
                    ? Verdict.DROP
                    : Verdict.DELIVER);
  }

  private void holdRequests(int bank, BlockId id) {
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) ->
                sender.getBank() == bank && listRequestedIds(message).contains(id)
                    ? Verdict.DROP
                    : Verdict.DELIVER);
  }

  private static List<BlockId> listRequestedIds(Message message) {
    return switch (message) {
      case SyncMessage.BlockRequest request -> request.ids();
      case SyncMessage.ContentRequest request -> request.ids();
      default -> List.of();
    };
  }

  private boolean isReplaying(int bank) {
    var recovery = simulation.getStatus(bank).recovery();
    return recovery != null && recovery.phase() == ReplicaStatus.Phase.REPLAYING;
  }
}
