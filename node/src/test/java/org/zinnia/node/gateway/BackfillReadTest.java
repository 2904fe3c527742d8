package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.grpc.PackedResults;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.gateway.feed.FeedSession;
import org.zinnia.node.gateway.query.PaymentQueries;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/** The store of a running replica hides what a backfill would not have fetched yet. */
@Timeout(120)
class BackfillReadTest {
  private static final int GATEWAY_ID = Ids.createGatewayId(0, 1);
  private static final ByteString FIRST_ID = WireCodec.encodeValue(TestNetwork.createPaymentId(0));

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startAllNodes();
    cluster.commitTransfer(0, 0);
    cluster.commitTransfer(0, 1);
    TestNetwork.waitUntil(
        "a final block above the first transfer",
        () -> {
          var receipt = cluster.findReceipt(0, new EntryKey(0, TestNetwork.createPaymentId(1)));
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
    assertRefusesFirstTransfer(host);
  }

  @Test
  void refusesATransferWhoseBlockIsMissing() {
    assertRefusesFirstTransfer(createHost(false, Collections.singletonMap("getBlock", null)));
  }

  @ParameterizedTest(name = "isStale={0}")
  @ValueSource(booleans = {false, true})
  void reportsNothingAsAbsentWithoutACompleteIndex(boolean isStale) {
    var unavailable = new StoreRead.Unavailable<>(StoreRead.Cause.NOT_BACKFILLED, "");
    var index =
        replaceResults(
            PaymentIndex.class,
            cluster.getHost(0).getStore().getPaymentIndex(),
            Map.of("findPayment", unavailable));
    var host = createHost(isStale, Map.of("getPaymentIndex", index));
    assertRefusesFirstTransfer(host);
    var request = Wire.FindPaymentsRequest.newBuilder().setReferences(FIRST_ID).build();
    assertThatThrownBy(() -> createQueries(host).findPayments(request, createPrincipal()))
        .isInstanceOf(DataUnavailableException.class);
  }

  @Test
  void refusesASequenceNumberThatIsNotIndexedDuringAnEpochChange() {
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

    var request = Wire.GetTransferRequest.newBuilder().setGatewayId(Ids.createAdminId(0)).build();
    assertThatThrownBy(() -> createQueries(host).getTransfer(request, createPrincipal()))
        .isInstanceOf(DataUnavailableException.class);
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

  @Test
  void servesEqualPackedAndUnpackedEventsFromExecutedBlocksWithoutReadingThem() {
    var host = createHost(false, Collections.singletonMap("getBlock", null));
    var chain = new ChainAccess(host);
    var store = cluster.getHost(0).getStore();
    var reader = chain.createReader(host.getHead());
    for (long height = 1; height <= reader.getReadableHeight(); height++) {
      chain.getResults().addExecutedBlock(store.getBlock(store.getCommittedId(height)), null);
    }

    var packed = readFirstEvents(host, chain, true);
    var unpacked = readFirstEvents(host, chain, false);

    assertThat(packed.getResultsList()).isEmpty();
    assertThat(unpacked.getPackedResults().isEmpty()).isTrue();
    var proof = WireCodec.decodeValue(packed.getBlockProof(), BlockProof::read);
    assertThat(PackedResults.verifyReceipts(packed, proof, _ -> true))
        .hasSize(1)
        .isEqualTo(PackedResults.verifyReceipts(unpacked, proof, _ -> true));
  }

  private static Wire.BlockReceipts readFirstEvents(
      ReplicaHost host, ChainAccess chain, boolean isPacked) {
    var session =
        new FeedSession(
            new FeedSession.Source(host, new ReplicaViews(host), chain, new BranchRegistry(chain)),
            Wire.WatchEventsRequest.newBuilder()
                .setFormatVersion(4)
                .setWithPackedResults(isPacked)
                .build(),
            createPrincipal(),
            0);
    List<Wire.BlockReceipts> blocks = new ArrayList<>();
    TestNetwork.waitUntil(
        "an event",
        () -> {
          session.sendBatch(0, () -> {}, batch -> blocks.addAll(batch.getBlocksList()));
          return !blocks.isEmpty();
        });
    return blocks.getFirst();
  }

  private static void assertRefusesFirstTransfer(ReplicaHost host) {
    var transfer = Wire.GetTransferRequest.newBuilder().setId(FIRST_ID).build();
    assertThatThrownBy(() -> createQueries(host).getTransfer(transfer, createPrincipal()))
        .isInstanceOf(DataUnavailableException.class);
    var payments = Wire.FindPaymentsRequest.newBuilder().setIds(FIRST_ID).build();
    assertThatThrownBy(() -> createQueries(host).findPayments(payments, createPrincipal()))
        .isInstanceOf(DataUnavailableException.class);
  }

  private static PaymentQueries createQueries(ReplicaHost host) {
    var chain = new ChainAccess(host);
    return new PaymentQueries(host, new ReplicaViews(host), chain, new BranchRegistry(chain));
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
