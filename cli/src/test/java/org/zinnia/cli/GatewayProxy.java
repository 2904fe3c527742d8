package org.zinnia.cli;

import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.io.TlsIdentity;
import org.zinnia.protocol.document.KeyFiles;

/** Makes a real replica faulty, by editing the requests and responses of its queries. */
final class GatewayProxy implements AutoCloseable {
  volatile UnaryOperator<Object> editor = UnaryOperator.identity();

  private final ManagedChannel channel;
  private final Server server;

  GatewayProxy(Path transportKeyFile, String listenAddress, String nodeAddress) throws IOException {
    var key = KeyFiles.read(transportKeyFile);
    channel =
        NettyChannelBuilder.forAddress(parseAddress(nodeAddress))
            .sslContext(TlsIdentity.createGrpcClientContext(key.getPublicKey()))
            .overrideAuthority(TlsIdentity.SERVER_NAME)
            .build();
    var service = ServerServiceDefinition.builder(GatewayServiceGrpc.getServiceDescriptor());
    for (var method : GatewayServiceGrpc.getServiceDescriptor().getMethods()) {
      service.addMethod(method, this::forwardCall);
    }
    server =
        NettyServerBuilder.forAddress(parseAddress(listenAddress))
            .sslContext(TlsIdentity.create(key).createGrpcServerContext())
            .addService(service.build())
            .build()
            .start();
  }

  @Override
  public void close() {
    server.shutdownNow();
    channel.shutdownNow();
  }

  private <RequestT, ResponseT> ServerCall.Listener<RequestT> forwardCall(
      ServerCall<RequestT, ResponseT> inbound, Metadata headers) {
    var outbound = channel.newCall(inbound.getMethodDescriptor(), CallOptions.DEFAULT);
    inbound.sendHeaders(new Metadata());
    outbound.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(ResponseT response) {
            inbound.sendMessage(editMessage(response));
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            inbound.close(status, trailers);
          }
        },
        headers);
    outbound.request(Integer.MAX_VALUE);
    inbound.request(Integer.MAX_VALUE);
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(RequestT request) {
        outbound.sendMessage(editMessage(request));
      }

      @Override
      public void onHalfClose() {
        outbound.halfClose();
      }

      @Override
      public void onCancel() {
        outbound.cancel("the inbound call was cancelled", null);
      }
    };
  }

  @SuppressWarnings("unchecked")
  private <T> T editMessage(T message) {
    return (T) editor.apply(message);
  }

  private static InetSocketAddress parseAddress(String text) {
    HostAndPort address = HostAndPort.fromString(text);
    return new InetSocketAddress(address.getHost(), address.getPort());
  }
}
