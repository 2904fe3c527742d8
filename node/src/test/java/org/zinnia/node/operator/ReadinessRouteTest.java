package org.zinnia.node.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.node.TestNetwork.waitUntil;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.document.RecordMapper;

class ReadinessRouteTest {
  @TempDir Path directory;

  private volatile long withheldHeight;

  /** An observer starts from a snapshot, and gets no older block. */
  @Test
  @Timeout(120)
  void signsForAFreshSeatOnlyWithACompleteIndex() throws Exception {
    try (var cluster = new TestCluster(directory, 4)) {
      cluster.startAllNodes();
      cluster.commitTransfer(0, 0);
      withheldHeight = cluster.getHost(0).getStatus().committedTip().height();
      waitUntil(
          "a later checkpoint",
          () -> cluster.getHost(0).getStatus().checkpointHeight() > withheldHeight + 10);
      var keys = TestNetwork.Bank.generate();
      int observer = cluster.addObserver(keys, keys.replicaKey());
      cluster.startNode(observer, Map.of("snapshot_sync_distance", 4), withholdOldBlocks());
      ReplicaHost host = cluster.getHost(observer);
      waitUntil(
          "the snapshot",
          () ->
              host.getStatus().lowestHeight() > withheldHeight
                  && host.getHead().checkpoint() != null);
      Route.Handler handler =
          ReadinessRoute.createRoute(host, List.of(keys.replicaKey())).handler();
      URI uri = URI.create(ReadinessRoute.PATH);
      byte[] request = encodeRequest(cluster.network.signObserver(0, keys));

      assertThatThrownBy(() -> handler.handleRequest(uri, request))
          .isInstanceOf(InvalidDataException.class)
          .hasMessageContaining("payment index is incomplete");

      withheldHeight = -1;
      waitUntil("the index", () -> host.getStatus().hasCompleteIndex());
      assertThat(handler.handleRequest(uri, request).statusCode()).isEqualTo(200);
    }
  }

  private static byte[] encodeRequest(MemberDocument statement) {
    return Documents.formatJson(RecordMapper.toJson(new ReadinessRoute.Request(statement, true)))
        .getBytes(StandardCharsets.UTF_8);
  }

  private NodeHooks withholdOldBlocks() {
    var interceptor =
        new MessageInterceptor() {
          @Override
          public Message interceptInbound(PublicKey peer, Message message) {
            return message instanceof SyncMessage.BlockResponse response
                ? new SyncMessage.BlockResponse(
                    response.firstId(),
                    response.blocks().stream()
                        .filter(block -> block.getHeader().height() > withheldHeight)
                        .toList())
                : message;
          }
        };
    return new NodeHooks(NodeHooks.NONE.socketHook(), interceptor, false);
  }
}
