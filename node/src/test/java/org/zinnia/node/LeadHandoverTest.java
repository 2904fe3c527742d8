package org.zinnia.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.crypto.PublicKey;

class LeadHandoverTest {
  @TempDir Path directory;

  @Test
  void declinesToLeadBeforeItStops() throws IOException {
    Set<Integer> timeoutSenders = ConcurrentHashMap.newKeySet();
    var stoppingBank = new AtomicInteger(-1);
    try (var cluster = new TestCluster(directory, 4)) {
      for (int index = 0; index < 4; index++) {
        int bank = index;
        MessageInterceptor recorder =
            new MessageInterceptor() {
              @Override
              public Message interceptOutbound(PublicKey peer, Message message) {
                if (message instanceof OrderingMessage.Timeout) {
                  timeoutSenders.add(bank);
                }
                return message;
              }

              // The peers' timeouts could otherwise end the view before the leader sends its own.
              @Override
              public Message interceptInbound(PublicKey peer, Message message) {
                boolean isWithheld = bank == stoppingBank.get() && !timeoutSenders.contains(bank);
                return isWithheld && message instanceof OrderingMessage ? null : message;
              }
            };
        // The leader must stay until the test stops it, also on a loaded machine.
        cluster.startNode(
            index,
            Map.of("view_duration_ms", 600_000, "timeout_unit_ms", 1_000),
            new NodeHooks(NodeHooks.NONE.socketHook(), recorder, false));
      }
      IntStream.range(0, 4).forEach(cluster::waitUntilActive);
      cluster.commitTransfer(0, 0);
      int leader = cluster.getHost(0).getStatus().leader();
      TestNetwork.waitUntil(
          "the leader's own status", () -> cluster.getHost(leader).getStatus().leader() == leader);
      timeoutSenders.clear();
      stoppingBank.set(leader);

      cluster.stopNode(leader);

      assertThat(timeoutSenders).contains(leader);
    }
  }

  @Test
  void keepsTheViewWhenTheOnlySeatDeclines() throws IOException {
    try (var cluster = new TestCluster(directory, 1)) {
      cluster.startNode(
          0, Map.of("view_duration_ms", 600_000, "timeout_unit_ms", 1_000), NodeHooks.NONE);
      cluster.waitUntilActive(0);
      cluster.commitTransfer(0, 0);
      var host = cluster.getHost(0);
      ReplicaStatus before =
          host.callReplica(
                  replica -> {
                    replica.setDeclining(true);
                    return replica.getStatus();
                  })
              .join();

      // A replica ignores a decline for one unit after its start, which is three idle blocks.
      TestNetwork.waitUntil(
          "five more blocks",
          () -> host.getStatus().committedTip().height() >= before.committedTip().height() + 5);

      assertThat(host.getStatus().view()).isEqualTo(before.view());
    }
  }
}
