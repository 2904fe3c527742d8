package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.node.gateway.Gateways.createTransfer;

import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.Credentials;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.SingleStreamConnection;
import org.zinnia.client.grpc.Wire;
import org.zinnia.io.TlsIdentity;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/** No caller can take what another one needs, and a revocation ends what a key holds. */
@Timeout(180)
class SharedResourceTest {
  private static final MethodDescriptor.Marshaller<byte[]> BYTES =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] value) {
          return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream stream) {
          return new byte[0];
        }
      };

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static Gateways gateways;
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final BlockingQueue<Status> statuses = new LinkedBlockingQueue<>();

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startAllNodes();
    cluster.waitUntilActive(0);
    gateways = new Gateways(cluster.network);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void closeChannels() {
    channels.forEach(ManagedChannel::shutdownNow);
  }

  @ParameterizedTest
  @ValueSource(strings = {TlsIdentity.SERVER_NAME, SingleStreamConnection.SERVER_NAME})
  void refusesASubmitRequestOfNestedGroups(String serverName) throws Exception {
    // These are the start and the end tag of a group with the number 15.
    byte[] request =
        ("{".repeat(50) + "|".repeat(50)).repeat(100).getBytes(StandardCharsets.US_ASCII);

    startCall(openChannel(gateways.getGateway(0), serverName), "SubmitTransfers")
        .sendMessage(request);

    assertThat(takeStatus()).contains("group");
  }

  @Test
  void refusesACompressedRequest() {
    var stub = GatewayServiceGrpc.newBlockingV2Stub(openChannel(gateways.getGateway(0)));

    assertThatThrownBy(
            () ->
                stub.withCompression("gzip").getStatus(Wire.GetStatusRequest.getDefaultInstance()))
        .hasMessageContaining("UNIMPLEMENTED");
  }

  @Test
  void servesTheAdminAndAnotherGatewayWhileOneGatewayHoldsAllCallsOfItsBank() throws Exception {
    var sibling = registerGateway(1);
    startCalls(gateways.getGateway(1), "ListEpochs", CallLimiter.MAXIMUM_CALL_COUNT + 1);
    takeStatus();

    for (var credentials : List.of(gateways.getAdmin(1), sibling)) {
      var stub = GatewayServiceGrpc.newBlockingV2Stub(openChannel(credentials));
      assertThat(stub.listEpochs(Wire.ListEpochsRequest.getDefaultInstance()).hasView()).isTrue();
    }
  }

  @Test
  void servesTheFeedsOfTheAdminAndAnotherGatewayWhileOneGatewayHoldsAll() throws Exception {
    var sibling = registerGateway(2);
    var request = Wire.WatchEventsRequest.newBuilder().setFormatVersion(4).build();
    for (var call : startCalls(gateways.getGateway(2), "WatchEvents", 17)) {
      call.sendMessage(request.toByteArray());
      call.halfClose();
    }
    assertThat(takeStatus()).contains("has 16 event streams");

    for (var credentials : List.of(gateways.getAdmin(2), sibling)) {
      var stub = GatewayServiceGrpc.newBlockingV2Stub(openChannel(credentials));
      assertThat(
              stub.watchEvents(Wire.WatchEventsRequest.newBuilder().setFormatVersion(4).build())
                  .read())
          .isNotNull();
    }
  }

  @Test
  void endsACallWhoseRequestDoesNotArrive() throws Exception {
    startCall(openChannel(gateways.getGateway(0)), "GetAccount");

    assertThat(takeStatus()).contains("DEADLINE_EXCEEDED");
  }

  @Test
  void endsTheOpenCallsOfARevokedKey() throws Exception {
    var credentials = gateways.getGateway(3);
    var channel = openChannel(credentials);
    var query = startCall(channel, "GetGateway");
    startCall(channel, "SubmitTransfers");
    GatewayServiceGrpc.newBlockingV2Stub(channel)
        .getStatus(Wire.GetStatusRequest.getDefaultInstance());

    cluster.submitEntry(
        0,
        new EntryContent(
            Ids.createAdminId(3), 0, new Operation.RevokeGateway(credentials.gatewayId())));
    TestNetwork.waitUntil(
        "the revocation",
        () -> cluster.getHost(0).getGatewayKeys().getKey(credentials.gatewayId()) == null);
    query.sendMessage(new byte[0]);
    query.halfClose();

    // The query's timeout can precede a slow revocation.
    assertThat(takeStatus()).containsAnyOf("UNAUTHENTICATED", "DEADLINE_EXCEEDED");
    assertThat(takeStatus()).contains("UNAUTHENTICATED");
  }

  @Test
  void refusesASkippedEntryNoLaterThanItAnswersTheNextOneOfItsBatch() throws Exception {
    var credentials =
        new Credentials(Ids.createAdminId(0), cluster.network.banks().getFirst().adminKey());
    try (var stream = new RawStream(cluster.network, 0, credentials)) {
      stream.sendGroups(
          List.of(
              gateways.signSequence(
                  credentials, 500, new Operation.RevokeGateway(Ids.createGatewayId(0, 901))),
              gateways.signSequence(credentials, 501, new Operation.Cancel())));

      assertThat(stream.readAnswer().getRefusalsList())
          .filteredOn(Wire.Refusal::getReason, Wire.Refusal.Reason.REASON_EXPIRED)
          .flatMap(SubmitMessages::listNumbers)
          .contains(500L);
    }
  }

  @Test
  void refusesALateTransferOnlyAtItsTimeoutAndAdmitsACancelBefore() throws Exception {
    var credentials = gateways.getGateway(0);
    var lateTransfer = createTransfer(0, 1, 1).withDeadline(Instant.EPOCH);
    try (var stream = new RawStream(cluster.network, 0, credentials)) {
      long startNanos = System.nanoTime();
      stream.sendGroups(
          List.of(
              gateways.signGroup(credentials, 0, lateTransfer),
              gateways.signGroup(credentials, 1, lateTransfer),
              gateways.signGroup(credentials, 2, new Operation.Cancel())));
      assertThat(stream.readAnswer().getRefusalsList()).isEmpty();

      stream.sendGroups(List.of(gateways.signGroup(credentials, 0, new Operation.Cancel())));
      assertThat(stream.readAnswers(2).getRefusalsList()).isEmpty();
      assertThat(stream.readAnswer().getRefusalsList())
          .flatMap(SubmitMessages::listNumbers)
          .containsExactly(1L);
      assertThat(System.nanoTime() - startNanos).isGreaterThan(TimeUnit.SECONDS.toNanos(7));
    }
  }

  private String takeStatus() throws InterruptedException {
    Status status = statuses.poll(60, TimeUnit.SECONDS);
    assertThat(status).as("the status of a call").isNotNull();
    return status.toString();
  }

  private static Credentials registerGateway(int bank) {
    return gateways.registerGateway(cluster, bank, 900, 0);
  }

  private Channel openChannel(Credentials credentials) {
    return openChannel(credentials, TlsIdentity.SERVER_NAME);
  }

  private Channel openChannel(Credentials credentials, String serverName) {
    channels.add(RawStream.createChannel(cluster.network.banks().getFirst(), serverName));
    return RawStream.createStub(channels.getLast(), cluster.network, 0, credentials).getChannel();
  }

  private List<ClientCall<byte[], byte[]>> startCalls(
      Credentials credentials, String methodName, int callCount) {
    var shared =
        Stream.generate(() -> openChannel(credentials)).limit(1 + callCount / 100).toList();
    return IntStream.range(0, callCount)
        .mapToObj(index -> startCall(shared.get(index / 100), methodName))
        .toList();
  }

  /** As a stream, the call sends its headers without waiting for a request. */
  private ClientCall<byte[], byte[]> startCall(Channel channel, String methodName) {
    var method =
        MethodDescriptor.newBuilder(BYTES, BYTES)
            .setFullMethodName(GatewayServiceGrpc.SERVICE_NAME + "/" + methodName)
            .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
            .build();
    var call = GatewayLimitsTest.startCall(channel, method, statuses);
    call.request(Integer.MAX_VALUE);
    return call;
  }
}
