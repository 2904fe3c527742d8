package org.zinnia.client.transport;

import com.google.common.net.HostAndPort;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.URLDecoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.BoundedParser;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.SingleStreamConnection;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.tls.AccessToken;
import org.zinnia.io.NettyTransport;
import org.zinnia.io.TlsIdentity;

/** A SubmitTransfers call that owns its connection. Use it only on {@code loop}. */
final class SubmitCall extends ClientCall<Wire.SubmitRequest, Wire.SubmitResponse> {
  private final HostAndPort address;
  private final SslContext tlsContext;
  private final NettyLoop loop;
  private final Executor resolverExecutor;
  private final Connection connection = new Connection();
  private Listener<Wire.SubmitResponse> listener = new Listener<>() {};
  private String authorization = "";
  private @Nullable ChannelFuture attempt;
  private boolean isClosed;

  SubmitCall(
      HostAndPort address, SslContext tlsContext, NettyLoop loop, Executor resolverExecutor) {
    this.address = address;
    this.tlsContext = tlsContext;
    this.loop = loop;
    this.resolverExecutor = resolverExecutor;
  }

  /** Sends only the access token of {@code headers}. */
  @Override
  public void start(Listener<Wire.SubmitResponse> responseListener, Metadata headers) {
    listener = responseListener;
    authorization = Objects.requireNonNull(headers.get(AccessToken.HEADER));
    resolverExecutor.execute(
        () -> {
          try {
            List<InetAddress> hosts = List.of(InetAddress.getAllByName(address.getHost()));
            loop.execute(() -> connectFirst(hosts));
          } catch (UnknownHostException exception) {
            loop.execute(() -> failConnecting(exception));
          }
        });
  }

  @Override
  public void request(int messageCount) {
    connection.requestMessages(messageCount);
  }

  @Override
  public void sendMessage(Wire.SubmitRequest request) {
    connection.sendMessage(request);
  }

  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {
    connection.onStreamFailure(Status.CANCELLED.withDescription(message).withCause(cause));
  }

  @Override
  public void halfClose() {
    throw new UnsupportedOperationException("a gateway ends its submit stream with cancel");
  }

  /** Tries the other {@code hosts} if the first one fails. */
  private void connectFirst(List<InetAddress> hosts) {
    if (isClosed) {
      return;
    }
    ChannelFuture current =
        new Bootstrap()
            .group(loop.getEventLoop())
            .channel(NettyTransport.getChannelType())
            .handler(new ChannelInboundHandlerAdapter())
            .connect(hosts.getFirst(), address.getPort());
    attempt = current;
    current.addListener(
        unused -> {
          if (current.isSuccess()) {
            current
                .channel()
                .pipeline()
                .addLast(
                    tlsContext.newHandler(
                        current.channel().alloc(),
                        SingleStreamConnection.SERVER_NAME,
                        address.getPort()),
                    connection);
          } else if (hosts.size() > 1) {
            connectFirst(hosts.subList(1, hosts.size()));
          } else {
            failConnecting(current.cause());
          }
        });
  }

  private void failConnecting(Throwable cause) {
    connection.onStreamFailure(
        Status.UNAVAILABLE.withDescription("cannot connect to " + address).withCause(cause));
  }

  private final class Connection extends SingleStreamConnection<Wire.SubmitResponse> {
    private @Nullable Status trailerStatus;

    Connection() {
      super(
          BoundedParser.createResponseParser(GatewayServiceGrpc.getSubmitTransfersMethod()),
          NettyTransport.FLOW_CONTROL_WINDOW,
          Limits.MAXIMUM_RESPONSE_BYTES);
    }

    /** The TLS handler holds these writes until it has verified the replica. */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      context.write(Http2CodecUtil.connectionPrefaceBuf());
      startConnection(context, new Http2Settings().pushEnabled(false));
      sendHeaders(
          new DefaultHttp2Headers()
              .method("POST")
              .scheme("https")
              .authority(TlsIdentity.SERVER_NAME)
              .path("/" + GatewayServiceGrpc.getSubmitTransfersMethod().getFullMethodName())
              .add("content-type", CONTENT_TYPE)
              .add("te", "trailers")
              .add(AccessToken.HEADER.name(), authorization),
          false);
    }

    @Override
    protected void onHeaders(Http2Headers headers, boolean endsStream) {
      if (endsStream) {
        // URLDecoder reads a plus sign as a space, and gRPC's percent-encoding does not.
        String message = headers.get(MESSAGE_HEADER, "").toString().replace("+", "%2B");
        trailerStatus =
            Status.fromCodeValue(headers.getInt(STATUS_HEADER, Status.Code.UNKNOWN.value()))
                .withDescription(URLDecoder.decode(message, StandardCharsets.UTF_8));
      }
    }

    @Override
    protected void onMessage(Wire.SubmitResponse response) {
      if (!isClosed) {
        listener.onMessage(response);
      }
    }

    @Override
    protected void onEndOfStream() {
      closeConnection(Status.INTERNAL.withDescription("the stream ends without trailers"));
    }

    @Override
    protected void onWritable() {}

    @Override
    protected void onStreamFailure(Status status) {
      closeConnection(status);
    }

    @Override
    protected void onClosed(Status status) {
      isClosed = true;
      if (attempt != null) {
        attempt.channel().close();
      }
      listener.onClose(Objects.requireNonNullElse(trailerStatus, status), new Metadata());
    }
  }
}
