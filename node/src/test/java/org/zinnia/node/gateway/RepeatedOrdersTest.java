package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.gateway.Gateways.createTransfer;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/** A bank sends a large file again without any state, and does not know which rows are paid. */
@Timeout(180)
class RepeatedOrdersTest {
  private static final int ORDER_COUNT = 66_000;

  @TempDir Path directory;

  @Test
  void paysEachKeyOnceWhileTwoGatewaysRepeatItAndAReplicaStops() throws Exception {
    try (var cluster = new TestCluster(directory, 4);
        var runtime = new ClientRuntime(cluster.network.genesis())) {
      cluster.startAllNodes();
      var gateways = new Gateways(cluster.network);
      Credentials sibling = gateways.registerGateway(cluster, 0, 2, 0);
      try (var client = GatewayClient.builder(runtime, gateways.getGateway(0)).open()) {
        submitOrders(client, 2).forEach(submission -> submission.getSaved().join());
      }
      try (var first = GatewayClient.builder(runtime, gateways.getGateway(0)).open();
          var second = GatewayClient.builder(runtime, sibling).open()) {
        List<Submission> submissions = submitOrders(first, 1);
        List<Submission> repeats = submitOrders(second, 1);
        submissions.get(ORDER_COUNT / 2 + 1).getSaved().get();
        cluster.stopNode(0);
        for (int index = 0; index < ORDER_COUNT; index++) {
          Receipt receipt = submissions.get(index).getSaved().get().receipt();
          Receipt repeated = repeats.get(index).getSaved().get().receipt();
          assertThat(receipt.outcome()).isEqualTo(Outcome.APPLIED);
          assertThat(repeated.withBlockProof(receipt.blockProof())).isEqualTo(receipt);
        }
      }
      cluster.waitForBalance(
          1, Ids.createAccountId(1, 1), TestNetwork.OPENING_BALANCE + ORDER_COUNT);
    }
  }

  private static List<Submission> submitOrders(GatewayClient client, int stride) {
    return IntStream.iterate(0, index -> index < ORDER_COUNT, index -> index + stride)
        .mapToObj(index -> client.submit("order-" + index, createTransfer(0, 1, 1), Instant.EPOCH))
        .toList();
  }
}
