package org.zinnia.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.LockstepCluster.Host;
import org.zinnia.consensus.engine.BlockSlot;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.entry.Batch;

/** A replica that is slower than a quorum. */
class CatchUpTest {
  private final LockstepCluster cluster = new LockstepCluster(4);
  private final List<Host> hosts = cluster.getHosts(0, 1, 2, 3);
  private Host leader;
  private Host slow;

  @BeforeEach
  void startCluster() {
    cluster.connectOnly(hosts);
    cluster.settleTransfer(hosts, 1, 101);
    leader = hosts.get(hosts.getFirst().getStatus().leader());
    slow = hosts.get((leader.bank + 1) % hosts.size());
  }

  @Test
  void commitsACertifiedBlockWithoutChecksOrRequestsAndCastsNoPrepareVote() {
    slow.isVerifierStalled = true;
    slow.lossFilter = message -> message instanceof SyncMessage;

    cluster.submitTransfer(leader, 2);
    cluster.waitForBalance(hosts, 103);

    FullBlock block =
        slow.listCommittedBlocks().reversed().stream()
            .filter(committed -> !committed.batches().isEmpty())
            .findFirst()
            .orElseThrow();
    assertThat(block.batches().getFirst().getSignatureChecks()).isNull();
    assertThat(slow.sentVotes)
        .contains(Statement.forBlock(StatementKind.COMMIT, block.getHeader()))
        .doesNotContain(Statement.forBlock(StatementKind.PREPARE, block.getHeader()));
  }

  @Test
  void movesNewBlocksFromThePoolToTheStoreWhileItIsFarBehind() {
    slow.lossFilter =
        message -> message instanceof SyncMessage || message instanceof DisseminationMessage;
    cluster.submitTransfer(leader, 2);
    waitForLag(BlockSlot.PIPELINE_WINDOW + 2);

    slow.lossFilter = message -> message instanceof SyncMessage;
    Batch batch = submitBatch(4);
    cluster.waitUntil(List.of(slow), host -> host.getReplica().isBatchPending(batch.getDigest()));
    cluster.waitForBalance(List.of(leader), 107);
    BlockId id = leader.getStatus().committedTip();
    cluster.waitUntil(List.of(slow), host -> host.store.hasBlock(id));

    assertThat(slow.getReplica().isBatchPending(batch.getDigest())).isFalse();
    assertThat(slow.readPayeeBalance()).isEqualTo(101);
    slow.lossFilter = _ -> false;
    cluster.waitForBalance(hosts, 107);
  }

  @Test
  void getsNoNewBatchesWhileItIsTwoWindowsBehindAndThenTheUncommittedOnes() {
    slow.lossFilter =
        message -> message instanceof SyncMessage || message instanceof DisseminationMessage;
    cluster.submitTransfer(leader, 2);
    waitForLag(2 * BlockSlot.PIPELINE_WINDOW + 4);

    slow.lossFilter = message -> message instanceof SyncMessage;
    cluster.setMessageMapper(
        message -> message instanceof OrderingMessage.VoteMessage ? null : message);
    Batch batch = submitBatch(4);
    cluster.runFor(200);
    assertThat(slow.getReplica().isBatchPending(batch.getDigest())).isFalse();

    slow.lossFilter =
        message -> message instanceof DisseminationMessage.BatchMessage copy && copy.isRequested();
    cluster.waitUntil(List.of(slow), host -> host.getReplica().isBatchPending(batch.getDigest()));
    cluster.setMessageMapper(message -> message);
    cluster.waitForBalance(hosts, 107);
  }

  @Test
  void getsTenAnswersWithBlocksEachSecondFromTheLeaderOfFourSeats() {
    List<Integer> blockCounts = new ArrayList<>();
    slow.lossFilter =
        message ->
            message instanceof SyncMessage.BlockResponse response
                && blockCounts.add(response.blocks().size());
    Message request =
        new SyncMessage.BlockRequest(Instance.MAIN, List.of(leader.getStatus().committedTip()));

    for (int count = 0; count < 12; count++) {
      slow.sendToAll(request);
      if (count == 5) {
        // A holder queues at most eight answers for one peer.
        cluster.runFor(50);
      }
    }
    cluster.runFor(200);
    assertThat(blockCounts).hasSize(3 * 12).filteredOn(count -> count == 0).hasSize(2);

    cluster.runFor(1_000);
    blockCounts.clear();
    slow.sendToAll(request);
    cluster.runFor(200);
    assertThat(blockCounts).containsExactly(1, 1, 1);
  }

  @Test
  void requestsNoBlockWhoseBatchArrivesShortlyAfterItsCommitCertificate() {
    slow.lossFilter = message -> message instanceof DisseminationMessage.BatchMessage;
    long fetchedBytes = slow.getStatus().fetchedBytes();
    Batch batch = submitBatch(2);
    cluster.waitForBalance(List.of(leader), 103);
    cluster.runFor(100);

    slow.lossFilter = _ -> false;
    leader.sendToAll(new DisseminationMessage.BatchMessage(batch, false, null));
    cluster.waitForBalance(hosts, 103);

    assertThat(slow.getStatus().fetchedBytes()).isEqualTo(fetchedBytes);
  }

  private Batch submitBatch(long amount) {
    return cluster.submitGroups(
        leader, List.of(cluster.signGroup(leader, List.of(cluster.createTransfer(amount)))));
  }

  private void waitForLag(int blockCount) {
    cluster.waitUntil(
        List.of(leader),
        host ->
            host.getStatus().committedTip().height()
                > slow.getStatus().committedTip().height() + blockCount);
  }
}
