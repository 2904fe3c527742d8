package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.gateway.feed.FeedSession;
import org.zinnia.node.gateway.query.StateQueries;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/** The store of a running replica hides what a backfill would not have fetched yet. */
@Timeout(120)
class BackfillReadTest {
  private static final int GATEWAY_ID = Ids.createGatewayId(0, 1);

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startAllNodes();
    cluster.commitTransfer(0, 0);
    cluster.commitTransfer(0, 1);
    var host = cluster.getHost(0);
    TestNetwork.waitUntil(
        "a final block above the first transfer",
        () -> {
          var receipt = new ChainReader(host.getStore(), host.getHead()).findReceipt(GATEWAY_ID, 1);
          return receipt != null && receipt.blockProof().isFinal();
        });
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesATransferWhoseHistoryPathIsMissing() {
    var host = createHost(false, Map.of("getHistoryNodeOrZero", Digest.ZERO));

    assertThatThrownBy(() -> getFirstTransfer(host)).isInstanceOf(DataUnavailableException.class);
  }

  @Test
  void refusesATransferThatIsNotIndexedDuringAnEpochChange() {
    var unavailable = new StoreRead.Unavailable<>(StoreRead.Cause.NOT_BACKFILLED, "");
    var host =
        createHost(
            true,
            Map.of(
                "findEntryHeight",
                -1L,
                "readEntryHeight",
                unavailable,
                "getLowestHeight",
                Long.MAX_VALUE));

    assertThatThrownBy(() -> getFirstTransfer(host)).isInstanceOf(DataUnavailableException.class);
  }

  @Test
  void refusesAFeedWhoseHistoryPathIsMissing() {
    var host = createHost(false, Map.of("getHistoryNodeOrZero", Digest.ZERO));
    var chain = new ChainAccess(host);
    var source =
        new FeedSession.Source(host, new ReplicaViews(host), chain, new BranchRegistry(chain));
    var session =
        new FeedSession(
            source,
            Wire.WatchEventsRequest.newBuilder().setFormatVersion(4).build(),
            createPrincipal(),
            0);

    // The first calls send nothing while the feed awaits its confirmation.
    var nowMillis = new AtomicLong();
    List<Wire.EventBatch> batches = new ArrayList<>();
    assertThatThrownBy(
            () ->
                TestNetwork.waitUntil(
                    "a batch",
                    () ->
                        session.sendBatch(nowMillis.addAndGet(60_000), () -> {}, batches::add)
                            || !batches.isEmpty()))
        .isInstanceOf(DataUnavailableException.class);
    assertThat(batches).isEmpty();
  }

  private static void getFirstTransfer(ReplicaHost host) {
    var chain = new ChainAccess(host);
    new StateQueries(host, new ReplicaViews(host), chain, new BranchRegistry(chain))
        .getTransfer(
            Wire.GetTransferRequest.newBuilder().setGatewayId(GATEWAY_ID).build(),
            createPrincipal());
  }

  private static Principal createPrincipal() {
    return new Principal(
        GATEWAY_ID, cluster.network.banks().getFirst().gatewayKey().getPublicKey());
  }

  private static ReplicaHost createHost(boolean isStale, Map<String, Object> storeResults) {
    var host = cluster.getHost(0);
    var head = host.getHead();
    head =
        new ChainHead(
            head.history(),
            head.commitCertificate(),
            head.blockConfirmation(),
            head.checkpoint(),
            head.proofs(),
            head.changes(),
            isStale,
            head.payments());
    return replaceResults(
        ReplicaHost.class,
        host,
        Map.of(
            "getHead",
            head,
            "getStore",
            replaceResults(ChainStore.class, host.getStore(), storeResults)));
  }

  private static <T> T replaceResults(Class<T> type, T target, Map<String, Object> results) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                results.containsKey(method.getName())
                    ? results.get(method.getName())
                    : method.invoke(target, arguments)));
  }
}
