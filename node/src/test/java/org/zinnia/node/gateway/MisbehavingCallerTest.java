package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.node.TestNetwork.waitUntil;
import static org.zinnia.node.gateway.Gateways.createTransfer;

import io.grpc.CallOptions;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.EventFeed;
import org.zinnia.client.QueryClient;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.io.TlsIdentity;
import org.zinnia.node.TestCluster;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

@Timeout(120)
class MisbehavingCallerTest {
  private static final int RECEIPT_COUNT = 1_000;

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static Gateways gateways;
  private static ManagedChannel channel;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startAllNodes();
    gateways = new Gateways(cluster.network);
    channel = RawStream.createChannel(cluster.network.banks().getFirst(), TlsIdentity.SERVER_NAME);
  }

  @AfterAll
  static void stopCluster() {
    channel.shutdownNow();
    cluster.close();
  }

  /** The responses are in the connection's direct buffers, which only its end releases. */
  @Test
  void closesTheConnectionOfAReplacedStreamWhoseResponsesAreUnread() throws Exception {
    var credentials = gateways.getGateway(0);
    var groups =
        IntStream.range(0, RECEIPT_COUNT)
            .mapToObj(number -> gateways.signGroup(credentials, number, createTransfer(0, 1, 1)))
            .toList();
    try (var first = new RawStream(cluster.network, 0, credentials)) {
      first.sendGroups(groups);
      assertThat(first.readAnswers(RECEIPT_COUNT).getRefusalsList()).isEmpty();
    }
    var stub = RawStream.createStub(channel, cluster.network, 0, credentials);
    // A connection has at most 128 calls, and a gateway 256 streams.
    var otherChannels =
        Stream.generate(
                () ->
                    RawStream.createChannel(
                        cluster.network.banks().getFirst(), TlsIdentity.SERVER_NAME))
            .limit(2)
            .toList();
    try (var unread = new RawStream(cluster.network, 0, credentials)) {
      // The first response has only the view, and uses up the message that gRPC requests.
      unread.call.write(Wire.SubmitRequest.getDefaultInstance());
      waitUntil("the connection", () -> unread.channel.getState(false) == ConnectivityState.READY);
      unread.sendGroups(groups);

      for (int index = 0; index < 248; index++) {
        openStream(
            RawStream.createStub(otherChannels.get(index % 2), cluster.network, 0, credentials));
      }

      while (unread.channel.getState(false) == ConnectivityState.READY) {
        Thread.sleep(200);
        openStream(stub);
      }
    } finally {
      otherChannels.forEach(ManagedChannel::shutdownNow);
    }
  }

  private static void openStream(GatewayServiceGrpc.GatewayServiceBlockingV2Stub stub)
      throws Exception {
    var stream = stub.submitTransfers();
    stream.write(Wire.SubmitRequest.getDefaultInstance());
    assertThat(stream.read()).isNotNull();
  }

  @Test
  void reportsWhyTheSeventeenthFeedOfABankLeavesItsReplica() throws Exception {
    try (var runtime = new ClientRuntime(cluster.network.genesis())) {
      var queries = new QueryClient(runtime, gateways.getGateway(2));
      List<EventFeed.Batch> batches = new ArrayList<>();
      for (int count = 0; count < 17; count++) {
        batches.add(queries.watchEvents(Wire.EventCursor.getDefaultInstance(), true).readBatch());
      }

      assertThat(batches.subList(0, 16)).allMatch(batch -> batch.replicaBank() == 2);
      assertThat(batches.getLast().replicaBank()).isNotEqualTo(2);
      assertThat(batches.getLast().failoverReason()).contains("bank 2 has 16 event streams");
    }
  }

  @Test
  void refusesInvalidRequestsWithoutWritingStackTraces() {
    List<java.util.logging.LogRecord> records = new CopyOnWriteArrayList<>();
    var console =
        new java.util.logging.StreamHandler() {
          @Override
          public void publish(java.util.logging.LogRecord record) {
            records.add(record);
          }
        };
    var root = java.util.logging.Logger.getLogger("");
    root.addHandler(console);
    try {
      assertThatThrownBy(() -> sendStatusRequest(new byte[] {0x08}))
          .hasMessageContaining("INVALID_ARGUMENT: the request cannot be parsed");
      assertThatThrownBy(() -> sendStatusRequest(new byte[Limits.MAXIMUM_REQUEST_BYTES + 1]))
          .isInstanceOf(StatusRuntimeException.class);
      assertThat(sendStatusRequest(new byte[0]).hasView()).isTrue();
    } finally {
      root.removeHandler(console);
    }
    assertThat(records).noneMatch(record -> record.getLoggerName().startsWith("io.grpc"));
  }

  @Test
  void tellsACallerWithoutASignatureNothingAboutAnAdminsSequenceNumbers() {
    int adminId = Ids.createAdminId(1);
    cluster.submitEntry(0, new EntryContent(adminId, 0, new Operation.Cancel()));
    waitUntil("the commit", () -> cluster.getHost(0).getStore().findEntryHeight(adminId, 0) >= 0);
    var rotation =
        new Operation.RotateAdminKey(cluster.network.banks().get(1).adminKey().getPublicKey());

    for (long sequence : List.of(0L, 1L)) {
      var entry =
          new Entry(
              0,
              new EntryContent(adminId, sequence, rotation),
              Signature.of(new byte[Signature.LENGTH]));
      var request = Wire.SubmitGovernanceRequest.newBuilder();
      request.getAdminEntriesBuilder().addEntries(WireCodec.encodeValue(entry));

      assertThatThrownBy(
              () -> GatewayServiceGrpc.newBlockingStub(channel).submitGovernance(request.build()))
          .hasMessageContaining("is not signed by a current admin key");
    }
  }

  private static Wire.GetStatusResponse sendStatusRequest(byte[] body) {
    var method = GatewayServiceGrpc.getGetStatusMethod();
    var marshaller =
        new MethodDescriptor.Marshaller<byte[]>() {
          @Override
          public InputStream stream(byte[] value) {
            return new ByteArrayInputStream(value);
          }

          @Override
          public byte[] parse(InputStream stream) {
            throw new UnsupportedOperationException("a client parses no request");
          }
        };
    return io.grpc.stub.ClientCalls.blockingUnaryCall(
        channel,
        method.toBuilder(marshaller, method.getResponseMarshaller()).build(),
        CallOptions.DEFAULT,
        body);
  }
}
