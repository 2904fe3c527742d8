package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.io.NettyTransport;
import org.zinnia.io.TlsIdentity;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.gateway.common.FairQueue;

@Timeout(120)
class GatewayLimitsTest {
  @Test
  void closesConnectionsBeyondTheLimitOfAnAddressUntilOneEnds() throws Exception {
    var limiter = new ConnectionLimiter(4);
    var loops = NettyTransport.createEventLoops("test", 1);
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .bossEventLoopGroup(loops)
            .workerEventLoopGroup(loops)
            .channelFactory(() -> GatewayServer.createServerChannel(limiter))
            .build()
            .start();
    try {
      try (var first = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
        assertThat(first.getInputStream().read()).isNotNegative();
        assertThat(isAdmitted(server)).isFalse();
        assertThat(limiter.getConnectionCount()).isOne();
        assertThat(limiter.getRefusedCount()).isOne();
      }
      TestNetwork.waitUntil("a connection to be admitted", () -> isAdmitted(server));
    } finally {
      server.shutdownNow().awaitTermination();
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  @Test
  void limitsIncompleteCallsWithoutATokenAndStillServesABank(@TempDir Path directory)
      throws Exception {
    try (var cluster = new TestCluster(directory, 4);
        var runtime = new ClientRuntime(cluster.network.genesis())) {
      cluster.startAllNodes();
      var bank = cluster.network.banks().getFirst();
      // As a stream, the call sends its headers without waiting for a request.
      var method =
          GatewayServiceGrpc.getListEpochsMethod().toBuilder()
              .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
              .build();
      var statuses = new LinkedBlockingQueue<Status>();
      List<ManagedChannel> channels = new ArrayList<>();
      for (int index = 0; index <= CallLimiter.MAXIMUM_CALL_COUNT; index++) {
        if (index % 100 == 0) {
          channels.add(RawStream.createChannel(bank, TlsIdentity.SERVER_NAME));
        }
        startCall(channels.getLast(), method, statuses);
      }

      assertThat(statuses.take().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
      assertThat(
              new QueryClient(runtime, new Gateways(cluster.network).getGateway(0))
                  .atBank(0)
                  .listEpochs()
                  .getEpoch())
          .isZero();
      channels.forEach(ManagedChannel::shutdownNow);
      assertThat(statuses).noneMatch(status -> status.getCode() == Status.Code.RESOURCE_EXHAUSTED);
    }
  }

  @Test
  void refusesARequestOfManySmallElementsBeforeQueueingIt(@TempDir Path directory)
      throws Exception {
    try (var cluster = new TestCluster(directory, 4)) {
      cluster.startAllNodes();
      var channel =
          RawStream.createChannel(cluster.network.banks().getFirst(), TlsIdentity.SERVER_NAME);
      var emptyBlocks =
          Wire.ResolveBlocksRequest.newBuilder()
              .addAllBlocks(
                  Collections.nCopies(
                      400_000, Wire.ResolveBlocksRequest.Block.getDefaultInstance()));
      var unknownField =
          UnknownFieldSet.newBuilder()
              .mergeLengthDelimitedField(
                  99, ByteString.copyFrom(new byte[Limits.MAXIMUM_REQUEST_ELEMENT_COUNT]))
              .build();
      var unknownFields = Wire.ResolveBlocksRequest.newBuilder();
      unknownFields.addBlocksBuilder().setUnknownFields(unknownField);

      for (var request : List.of(emptyBlocks, unknownFields)) {
        var statuses = new LinkedBlockingQueue<Status>();
        var call = startCall(channel, GatewayServiceGrpc.getResolveBlocksMethod(), statuses);
        call.sendMessage(request.build());
        call.halfClose();

        assertThat(statuses.take().toString())
            .contains("INVALID_ARGUMENT", "more than 8192 elements");
      }
      channel.shutdownNow();
    }
  }

  @Test
  void runsATaskOfAnotherPartyBeforeABacklog() {
    var scheduled = new ArrayDeque<Runnable>();
    var queue = new FairQueue(scheduled::add, 1);
    List<String> order = new ArrayList<>();
    Runnable cancelled = () -> order.add("cancelled");
    queue.addTask("a", cancelled);
    List.of("a", "a", "a", "b").forEach(party -> queue.addTask(party, () -> order.add(party)));
    queue.removeTask("a", cancelled);

    while (!scheduled.isEmpty()) {
      scheduled.remove().run();
    }

    assertThat(order).containsExactly("a", "b", "a", "a");
  }

  static <RequestT, ResponseT> ClientCall<RequestT, ResponseT> startCall(
      Channel channel, MethodDescriptor<RequestT, ResponseT> method, Queue<Status> statuses) {
    var call = channel.newCall(method, CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            statuses.add(status);
          }
        },
        new Metadata());
    return call;
  }

  /** An HTTP/2 server sends its settings first. */
  private static boolean isAdmitted(Server server) {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      return socket.getInputStream().read() >= 0;
    } catch (IOException exception) {
      return false;
    }
  }
}
