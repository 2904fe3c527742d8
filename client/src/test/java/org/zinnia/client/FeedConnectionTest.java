package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.BindableService;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.io.TlsIdentity;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.hash.Digest;

@Timeout(60)
class FeedConnectionTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  private final List<Server> servers = new ArrayList<>();

  @Test
  void leavesTheHomeReplicaOnceItIsExcluded() throws Exception {
    var honestStreamCount = new AtomicInteger();
    replaceServer(0, createFeedService(Wire.EventCursor.getDefaultInstance(), new AtomicInteger()));
    for (int bank : List.of(2, 3)) {
      replaceServer(
          bank, createFeedService(Wire.EventCursor.getDefaultInstance(), honestStreamCount));
    }
    try (var feed = openFeed()) {
      feed.readBatch();
      cluster.chain.recoverFromFork(0);
      // A GatewayClient of the same runtime does this with each response.
      cluster
          .runtime
          .getCore()
          .acceptEpochRecords(
              Wire.ReplicaView.newBuilder()
                  .setEpoch(1)
                  .addAllEpochRecords(
                      WireCodec.encodeValues(cluster.chain.getHistory().getRecords()))
                  .build());
      assertThat(cluster.runtime.getHistory().getCommittee().getBanks().contains(0)).isFalse();

      assertThat(feed.readBatch().replicaBank()).isIn(2, 3);
      assertThat(honestStreamCount).as("streams at seated replicas").hasPositiveValue();
    }
  }

  /** A cursor's certificate would expose a test's fork to the other side. */
  @Test
  void sendsAndReceivesNothingOverACutLink() throws Exception {
    var unreachableStreamCount = new AtomicInteger();
    var cursor = Wire.EventCursor.getDefaultInstance();
    for (int bank = 0; bank < MockChain.SIZE; bank++) {
      replaceServer(
          bank,
          createFeedService(
              cursor, bank == 0 || bank == 3 ? new AtomicInteger() : unreachableStreamCount));
    }
    cluster.shaper = (gatewayId, bank, isOutbound) -> bank == 0 ? 0 : LinkShaper.CUT;
    try (var feed = openFeed()) {
      assertThat(feed.readBatch().replicaBank()).isZero();

      cluster.shaper = (gatewayId, bank, isOutbound) -> bank == 3 ? 0 : LinkShaper.CUT;

      assertThat(feed.readBatch().replicaBank()).isEqualTo(3);
      assertThat(unreachableStreamCount).hasValue(0);
    }
  }

  /** An honest replica sends no transfer and no reversal at or below start_height. */
  @Test
  void returnsNoCursorWithAChangedStartHeight() throws Exception {
    var forged = Wire.EventCursor.newBuilder().setStartHeight(1L << 40).build();
    replaceServer(0, createFeedService(forged, new AtomicInteger()));
    replaceServer(1, createFeedService(Wire.EventCursor.getDefaultInstance(), new AtomicInteger()));
    try (var feed = openFeed()) {
      assertThat(feed.readBatch().cursor().getStartHeight()).isZero();
    }
  }

  @Test
  void refusesAReplicaThatFollowsAnotherSuccessorOfAnEpoch() throws Exception {
    cluster.chain.recoverFromFork(0);
    var view =
        Wire.ReplicaView.newBuilder()
            .setEpoch(1)
            .setDecisionHash(WireCodec.encodeValue(Digest.ZERO))
            .addAllEpochRecords(WireCodec.encodeValues(cluster.chain.getHistory().getRecords()));
    replaceServer(
        2,
        new GatewayServiceGrpc.GatewayServiceImplBase() {
          @Override
          public void watchEvents(
              Wire.WatchEventsRequest request, StreamObserver<Wire.EventBatch> responses) {
            responses.onNext(Wire.EventBatch.newBuilder().setView(view).build());
          }
        });

    try (var feed =
        new QueryClient(cluster.runtime, MockChain.createCredentials())
            .atBank(2)
            .watchEvents(Wire.EventCursor.getDefaultInstance(), true)) {
      assertThatThrownBy(feed::readBatch)
          .hasMessageContaining("follows another decision for epoch 1");
    }
  }

  @Test
  void releasesTheUnreadBatchesOfAClosedFeed() throws Exception {
    var padded =
        Wire.EventCursor.newBuilder().setEventBlock(ByteString.copyFrom(new byte[1 << 20])).build();
    replaceServer(0, createFeedService(padded, new AtomicInteger(), 3));
    long initialBytes = 0;
    for (int round = 0; round < 120; round++) {
      try (var feed = openFeed()) {
        feed.readBatch();
        // The next batch arrives meanwhile.
        Thread.sleep(20);
      }
      initialBytes = round < 20 ? PlatformDependent.usedDirectMemory() : initialBytes;
    }

    assertThat(initialBytes).isPositive();
    assertThat(PlatformDependent.usedDirectMemory() - initialBytes).isLessThan(32 << 20);
  }

  /** A relay retries after an {@link UnavailableException}, and ends after any other. */
  @Test
  void isUnavailableWhileTheKeysDeviceIsDown() {
    SigningKey unavailableKey =
        new SigningKey() {
          @Override
          public PublicKey getPublicKey() {
            return MockChain.createCredentials().key().getPublicKey();
          }

          @Override
          public Signature sign(byte[] message) {
            throw new KeyUnavailableException("the device is down", new IOException());
          }
        };
    var queries =
        new QueryClient(cluster.runtime, new Credentials(MockChain.GATEWAY_ID, unavailableKey));

    assertThatThrownBy(
            () -> {
              try (var feed = queries.watchEvents(Wire.EventCursor.getDefaultInstance(), false)) {
                feed.readBatch();
              }
            })
        .isInstanceOf(UnavailableException.class);
  }

  private EventFeed openFeed() {
    return new QueryClient(cluster.runtime, MockChain.createCredentials())
        .watchEvents(Wire.EventCursor.getDefaultInstance(), true);
  }

  /** Each stream has 200 batches without events. */
  private static BindableService createFeedService(
      Wire.EventCursor cursor, AtomicInteger streamCount) {
    return createFeedService(cursor, streamCount, 200);
  }

  private static BindableService createFeedService(
      Wire.EventCursor cursor, AtomicInteger streamCount, int batchCount) {
    return new GatewayServiceGrpc.GatewayServiceImplBase() {
      @Override
      public void watchEvents(
          Wire.WatchEventsRequest request, StreamObserver<Wire.EventBatch> responses) {
        streamCount.incrementAndGet();
        ((ServerCallStreamObserver<?>) responses).setOnCancelHandler(() -> {});
        for (int count = 0; count < batchCount; count++) {
          responses.onNext(Wire.EventBatch.newBuilder().setCursor(cursor).build());
        }
      }
    };
  }

  /** Serves {@code service} at the address and under the transport key of {@code bank}. */
  private void replaceServer(int bank, BindableService service) throws Exception {
    Server original = cluster.replicas.get(bank).server;
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), original.getPort());
    original.shutdownNow().awaitTermination();
    servers.add(
        NettyServerBuilder.forAddress(address)
            .sslContext(
                TlsIdentity.create(MockChain.createKey("transport" + bank))
                    .createGrpcServerContext())
            .addService(service)
            .build()
            .start());
  }

  @AfterEach
  void stopServers() {
    servers.forEach(Server::shutdownNow);
  }
}
