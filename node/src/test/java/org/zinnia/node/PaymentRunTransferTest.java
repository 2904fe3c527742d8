package org.zinnia.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.TestNetwork.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.payment.RunFiles;

/** Real nodes with enough transfers for one run of the standard layout. */
class PaymentRunTransferTest {
  private static final int LATE_NODE = 6;
  private static final int BATCH_SIZE = 16 * Group.MAXIMUM_ITEM_COUNT;
  private static final int TRANSFER_COUNT = 66 * BATCH_SIZE;
  private static final Map<String, ?> OPTIONS = Map.of("snapshot_sync_distance", 4);

  @TempDir Path directory;

  @Test
  @Timeout(600)
  void fetchesTheRunThatItsPeersHaveAfterASnapshot() throws IOException {
    try (var cluster = new TestCluster(directory, LATE_NODE + 1)) {
      for (int index = 0; index < LATE_NODE; index++) {
        cluster.startNode(index, Map.of(), NodeHooks.NONE);
      }
      cluster.waitUntilActive(0);
      for (int number = 0; number < TRANSFER_COUNT; number += BATCH_SIZE) {
        commitBatch(cluster, number);
      }
      long tipHeight = cluster.getHost(0).getStatus().committedTip().height();
      for (int index = 0; index < LATE_NODE; index++) {
        FileChainStore store = getStore(cluster, index);
        waitUntil("a run", () -> !store.getPaymentRuns().listRuns().isEmpty());
      }
      long paymentCount = 0;
      do {
        cluster.commitTransfer(1, paymentCount++);
      } while (cluster.getHost(0).getStatus().checkpointHeight() <= tipHeight);
      PaymentRunStore.Descriptor run = getStore(cluster, 0).getPaymentRuns().listRuns().getLast();
      cluster.startNode(LATE_NODE, OPTIONS, dropBlocks(run.lastId().height()));

      FileChainStore late = getStore(cluster, LATE_NODE);
      waitUntil("the run", () -> late.getPaymentRuns().listRuns().contains(run));
      waitUntil("the index", () -> cluster.getHost(LATE_NODE).getStatus().hasCompleteIndex());
      assertThat(late.getLowestHeight()).isGreaterThan(run.lastId().height());
      assertThat(late.getMetrics().fetchedPaymentRunCount.sum()).isPositive();
      for (int number = 0; number < TRANSFER_COUNT; number += 997) {
        assertThat(findReference(late, number))
            .isNotNull()
            .isEqualTo(findReference(getStore(cluster, 0), number));
      }
      assertThat(readOldestRun(LATE_NODE)).isEqualTo(readOldestRun(0));
    }
  }

  /** Without the blocks up to {@code lastHeight}, a node cannot build their run. */
  private static NodeHooks dropBlocks(long lastHeight) {
    var interceptor =
        new MessageInterceptor() {
          @Override
          public Message interceptInbound(PublicKey peer, Message message) {
            return message instanceof SyncMessage.BlockResponse response
                ? new SyncMessage.BlockResponse(
                    response.firstId(),
                    response.blocks().stream()
                        .filter(block -> block.getHeader().height() > lastHeight)
                        .toList())
                : message;
          }
        };
    return new NodeHooks(NodeHooks.NONE.socketHook(), interceptor, false);
  }

  private byte[] readOldestRun(int index) throws IOException {
    return Files.readAllBytes(
        RunFiles.listFiles(directory.resolve("node" + index + "/data/payments")).stream()
            .filter(path -> path.toString().endsWith(".run"))
            .findFirst()
            .orElseThrow());
  }

  private static void commitBatch(TestCluster cluster, long firstNumber) {
    List<Group> groups =
        LongStream.iterate(
                firstNumber,
                number -> number < firstNumber + BATCH_SIZE,
                number -> number + Group.MAXIMUM_ITEM_COUNT)
            .mapToObj(number -> signGroup(cluster.network, number))
            .toList();
    Batch batch = Batch.of(0, 0, groups);
    waitUntil(
        "the batch to be accepted",
        () -> cluster.getHost(0).callReplica(replica -> replica.submitBatch(batch)).join());
    waitUntil("the commit", () -> findReference(getStore(cluster, 0), firstNumber) != null);
  }

  private static Group signGroup(TestNetwork network, long firstNumber) {
    return Group.sign(
        network.genesis().computeChainId(),
        0,
        Ids.createGatewayId(0, 1),
        Horizon.ZERO,
        LongStream.range(firstNumber, firstNumber + Group.MAXIMUM_ITEM_COUNT)
            .mapToObj(
                number ->
                    new Group.Item(
                        TestNetwork.createPaymentId(number),
                        new Operation.Transfer(
                            Ids.createAccountId(0, 0),
                            Ids.createAccountId(0, 1),
                            1,
                            new UUID(1, number))))
            .toList(),
        network.banks().getFirst().gatewayKey());
  }

  private static LogPosition findReference(FileChainStore store, long number) {
    return store
        .getPaymentIndex()
        .findPayment(PaymentKey.ofReference(0, new UUID(1, number)), 0, Long.MAX_VALUE)
        .getIfPresent();
  }

  private static FileChainStore getStore(TestCluster cluster, int index) {
    return (FileChainStore) cluster.getHost(index).getStore();
  }
}
