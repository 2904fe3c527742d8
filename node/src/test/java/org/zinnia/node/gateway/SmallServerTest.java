package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.grpc.SingleStreamConnection;
import org.zinnia.client.grpc.Wire;
import org.zinnia.io.TlsIdentity;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Operation;

/** The pools of connections and bytes, on a server with limits that a test can reach. */
@Timeout(120)
class SmallServerTest {
  private static final int CONNECTION_LIMIT = 32;

  /** An eighth of this is for the requests of each kind of connection. */
  private static final int MEMORY_BYTES = 1 << 20;

  private final List<AutoCloseable> resources = new ArrayList<>();
  private TestCluster cluster;
  private GatewayServer server;
  private ManagedChannel channel;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startNode(0, Map.of(), NodeHooks.NONE);
    server =
        GatewayServer.start(
            cluster.getHost(0),
            "127.0.0.1:0",
            CONNECTION_LIMIT,
            () -> MEMORY_BYTES,
            () -> MEMORY_BYTES);
  }

  @AfterEach
  void stopServer() throws Exception {
    for (var resource : resources) {
      resource.close();
    }
    server.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {TlsIdentity.SERVER_NAME, SingleStreamConnection.SERVER_NAME})
  void servesGatewaysWhileAddressesWithoutATokenHoldAllConnections(String serverName)
      throws Exception {
    var earlier = openStream(0, serverName);
    assertIsServed(earlier);

    for (int index = 0; index < 2 * CONNECTION_LIMIT; index++) {
      var source = InetAddress.ofLiteral("127.0.0." + (10 + index));
      resources.add(new Socket(InetAddress.ofLiteral("127.0.0.1"), server.getPort(), source, 0));
    }

    assertIsServed(openStream(1, serverName));
    assertIsServed(earlier);
  }

  @ParameterizedTest
  @ValueSource(strings = {TlsIdentity.SERVER_NAME, SingleStreamConnection.SERVER_NAME})
  void limitsOnlyTheBytesOfIncompleteRequests(String serverName) throws Exception {
    var call = openStream(0, serverName);
    for (int count = 0; count < 20; count++) {
      call.write(createRequest(200));
      while (call.read().getRefusalsCount() == 0) {}
    }

    call.write(createRequest(1_500));

    assertThatThrownBy(
            () -> {
              while (call.read().getRefusalsCount() == 0) {}
            })
        .isInstanceOf(StatusException.class);
    assertIsServed(openStream(1, serverName));
  }

  @Test
  void countsTheWindowOfAStreamWhoseCallerDoesNotRead() throws Exception {
    var call = openStream(0, TlsIdentity.SERVER_NAME);
    assertIsServed(call);

    TestNetwork.waitUntil(
        "the end of the connection",
        () -> {
          try {
            while (call.write(createRequest(500), 100, TimeUnit.MILLISECONDS)) {}
          } catch (TimeoutException | StatusException | InterruptedException _) {
            // The replica has stopped reading, or has closed the connection.
          }
          return channel.getState(false) != ConnectivityState.READY;
        });
  }

  private static Wire.SubmitRequest createRequest(int entryCount) {
    var item = new Group.Item(TestNetwork.createPaymentId(0), new Operation.Cancel());
    var group =
        new Group(0, 0, Horizon.ZERO, List.of(item), Signature.of(new byte[Signature.LENGTH]));
    return SubmitMessages.createRequest(Collections.nCopies(entryCount, group)).build();
  }

  private static void assertIsServed(
      BlockingClientCall<Wire.SubmitRequest, Wire.SubmitResponse> call) throws Exception {
    call.write(createRequest(1));
    var response = call.read();
    while (response.getRefusalsCount() == 0) {
      response = call.read();
    }
    assertThat(SubmitMessages.listNumbers(response.getRefusals(0))).containsExactly(0L);
  }

  private BlockingClientCall<Wire.SubmitRequest, Wire.SubmitResponse> openStream(
      int bank, String serverName) {
    channel =
        RawStream.createChannel(
            cluster.network.banks().getFirst(), serverName, "127.0.0.1:" + server.getPort());
    resources.add(channel::shutdownNow);
    return RawStream.createStub(
            channel, cluster.network, 0, new Gateways(cluster.network).getGateway(bank))
        .submitTransfers();
  }
}
