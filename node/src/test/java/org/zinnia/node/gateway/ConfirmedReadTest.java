package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.TestNetwork.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.transport.api.SocketHook;

/** Replica 0 hears from every peer and stays ACTIVE, but misses some of their messages. */
@Timeout(120)
class ConfirmedReadTest {
  private static final long ACCOUNT_ID = Ids.createAccountId(0, 1);

  private volatile Predicate<Message> isDelivered = _ -> true;

  @Test
  void marksABalanceThatLacksASavedTransfer(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory, 4);
        var runtime = new ClientRuntime(cluster.network.genesis())) {
      startNodes(cluster);
      var queries = new QueryClient(runtime, new Gateways(cluster.network).getGateway(0)).atBank(0);
      isDelivered =
          message ->
              message instanceof DisseminationMessage.Heartbeat
                  || message instanceof GossipMessage.ReadIndexResponse;
      cluster.commitTransfer(1, 0);
      long height = cluster.findEntryHeight(1, new EntryKey(1, TestNetwork.createPaymentId(0)));

      var view = queries.getAccount(ACCOUNT_ID).getView();

      assertThat(view.getStale()).isTrue();
      assertThat(view.getState()).isEqualTo(Wire.ReplicaState.REPLICA_STATE_NO_QUORUM);
      isDelivered = _ -> true;
      waitUntil("an unmarked balance", () -> isUnmarkedFrom(queries, height));
    }
  }

  @Test
  void marksEveryReadThatNoQuorumConfirms(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory, 4);
        var runtime = new ClientRuntime(cluster.network.genesis());
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      startNodes(cluster);
      cluster.commitTransfer(0, 0);
      waitUntil("a checkpoint", () -> cluster.getHost(0).getHead().checkpoint() != null);
      var credentials = new Gateways(cluster.network).getGateway(0);
      var queries = new QueryClient(runtime, credentials).atBank(0);
      int gatewayId = credentials.gatewayId();
      isDelivered = message -> !(message instanceof GossipMessage.ReadIndexResponse);

      try (var feed = queries.watchEvents(Wire.EventCursor.getDefaultInstance(), true);
          var stream = new RawStream(cluster.network, 0, credentials)) {
        List<Callable<Boolean>> reads =
            List.of(
                () -> queries.getAccount(ACCOUNT_ID).getView().getStale(),
                () -> queries.getProvenAccount(ACCOUNT_ID).isStale(),
                () -> queries.listProvenAccounts().isStale(),
                () -> queries.getGateway(gatewayId).getView().getStale(),
                () -> queries.listGateways().getView().getStale(),
                () ->
                    queries
                        .getTransfer(gatewayId, TestNetwork.createPaymentId(0))
                        .response()
                        .getView()
                        .getStale(),
                () ->
                    stream
                        .stub
                        .findPayments(Wire.FindPaymentsRequest.getDefaultInstance())
                        .getView()
                        .getStale(),
                () -> cluster.sendRequest(0, "/v1/payments?query=key", null).statusCode() == 503,
                () -> feed.readBatch().isStale());
        for (var isStale : threads.invokeAll(reads)) {
          assertThat(isStale.get()).isTrue();
        }

        isDelivered = _ -> true;
        while (feed.readBatch().isStale()) {
          assertThat(Thread.interrupted()).isFalse();
        }
      }
    }
  }

  private static boolean isUnmarkedFrom(QueryClient queries, long height) {
    try {
      var view = queries.getAccount(ACCOUNT_ID).getView();
      assertThat(view.getStale() || view.getHeight() >= height).isTrue();
      return !view.getStale();
    } catch (UnavailableException whileSyncing) {
      return false;
    }
  }

  private void startNodes(TestCluster cluster) throws Exception {
    var interceptor =
        new MessageInterceptor() {
          @Override
          public @Nullable Message interceptInbound(PublicKey peer, Message message) {
            return isDelivered.test(message) ? message : null;
          }
        };
    cluster.startNode(0, Map.of(), new NodeHooks(SocketHook.NONE, interceptor, false));
    for (int index = 1; index < 4; index++) {
      cluster.startNode(index, Map.of(), NodeHooks.NONE);
    }
    for (int index = 0; index < 4; index++) {
      cluster.waitUntilActive(index);
    }
  }
}
