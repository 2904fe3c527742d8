package org.zinnia.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.hook.PeerAccess;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;

class PeerFloodTest {
  private static final int FLOOD_MESSAGE_COUNT = 10_000;

  @TempDir Path directory;

  private final AtomicReference<PeerAccess> access = new AtomicReference<>();
  private final AtomicInteger disconnectCount = new AtomicInteger();

  /** A checkpoint of four seats needs every attestation, also the one behind the flood. */
  @Test
  void certifiesCheckpointsAgainAfterAPeerStopsFlooding() throws IOException {
    try (var cluster = new TestCluster(directory, 4)) {
      cluster.startNode(
          3, Map.of(), new NodeHooks(NodeHooks.NONE.socketHook(), new Flooder(), false));
      for (int index = 0; index < 3; index++) {
        cluster.startNode(index, Map.of(), NodeHooks.NONE);
      }
      IntStream.range(0, 4).forEach(cluster::waitUntilActive);
      TestNetwork.waitUntil(
          "a checkpoint", () -> cluster.getHost(0).getStatus().checkpointHeight() > 0);
      TestNetwork.waitUntil(
          "all connections", () -> cluster.getHost(3).getStatus().unreachable().isEmpty());
      disconnectCount.set(0);

      var invalid = new SyncMessage.BlockRequest(Instance.MAIN, List.of());
      cluster
          .getHost(3)
          .runOnCore(
              _ -> {
                for (int count = 0; count < FLOOD_MESSAGE_COUNT; count++) {
                  access.get().sendMessage(access.get().getConnectedPeers(), invalid);
                }
              })
          .join();

      TestNetwork.waitUntil("closed connections", () -> disconnectCount.get() >= 3);
      long height = cluster.getHost(0).getStatus().committedTip().height();
      TestNetwork.waitUntil(
          "a later checkpoint", () -> cluster.getHost(0).getStatus().checkpointHeight() > height);
      assertThat(cluster.getHost(0).getStatus().provenFaulty()).isEqualTo(BankSet.EMPTY);
    }
  }

  private final class Flooder implements MessageInterceptor {
    @Override
    public void onStart(PeerAccess peerAccess) {
      access.set(peerAccess);
    }

    @Override
    public void onPeerDisconnected(PublicKey peer) {
      disconnectCount.incrementAndGet();
    }
  }
}
