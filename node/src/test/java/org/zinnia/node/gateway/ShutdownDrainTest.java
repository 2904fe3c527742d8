package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.node.TestCluster;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.crypto.PublicKey;

@Timeout(120)
class ShutdownDrainTest {
  /** The other cores are blocked, so that the entry is pending when its node begins to stop. */
  @Test
  void dismissesItsGatewaysAndSendsThePendingReceiptBeforeItStops(@TempDir Path directory)
      throws Exception {
    var batchSent = new CompletableFuture<Boolean>();
    var peersReleased = new CompletableFuture<Boolean>();
    var interceptor =
        new MessageInterceptor() {
          @Override
          public Message interceptOutbound(PublicKey peer, Message message) {
            if (message instanceof DisseminationMessage.BatchMessage) {
              batchSent.complete(true);
            }
            return message;
          }
        };
    try (var cluster = new TestCluster(directory, 4)) {
      for (int index = 0; index < 4; index++) {
        cluster.startNode(
            index,
            Map.of(
                "view_duration_ms", 600_000, "timeout_unit_ms", 3_000, "gossip_interval_ms", 3_000),
            new NodeHooks(NodeHooks.NONE.socketHook(), interceptor, false));
      }
      IntStream.range(0, 4).forEach(cluster::waitUntilActive);
      int leader = cluster.getHost(0).getStatus().leader();
      int bank = (leader + 2) % 4;
      var gateways = new Gateways(cluster.network);
      var payer = gateways.getGateway(bank);
      try (var stream = new RawStream(cluster.network, bank, payer)) {
        for (int offset = 1; offset < 4; offset++) {
          var _ = cluster.getHost((bank + offset) % 4).runOnCore(_ -> peersReleased.join());
        }
        stream.sendGroups(
            List.of(gateways.signGroup(payer, 0, Gateways.createTransfer(bank, leader, 1))));
        batchSent.get();

        var stopped = CompletableFuture.runAsync(() -> cluster.stopNode(bank));

        while (!stream.call.read().getView().getDegraded()) {
          assertThat(stopped).isNotDone();
        }
        assertThatThrownBy(() -> stopped.get(300, TimeUnit.MILLISECONDS))
            .isInstanceOf(TimeoutException.class);
        peersReleased.complete(true);
        assertThat(stream.readAnswer().getBlocksCount()).isOne();
        stopped.get();
      } finally {
        peersReleased.complete(true);
      }
    }
  }
}
