package org.zinnia.node.operator;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.io.NettyTransport;
import org.zinnia.io.SocketAddresses;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.node.host.ReplicaUnavailableException;
import org.zinnia.protocol.codec.InvalidDataException;

/** Serves {@link Route}s on its own threads, so that it answers while the core thread is busy. */
public final class OperatorServer implements AutoCloseable {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";
  private static final Logger LOG = LoggerFactory.getLogger(OperatorServer.class);

  static final int MAXIMUM_CONNECTION_COUNT = 256;
  private static final int MAXIMUM_HEADER_LENGTH = 64 << 10;

  private final EventLoopGroup loops = NettyTransport.createEventLoops("zinnia-operator-io", 1);
  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("zinnia-operator", true));
  private final RequestGate gate = new RequestGate();

  /** The oldest first. Event loop only. */
  private final Set<OperatorConnection> connections = new LinkedHashSet<>();

  private final boolean isLoopback;
  private final ChannelFuture binding;
  private volatile List<Route> routes;

  private OperatorServer(InetSocketAddress address, List<Route> routes) {
    this.routes = routes;
    isLoopback = address.getAddress().isLoopbackAddress();
    binding =
        new ServerBootstrap()
            .group(loops)
            .channel(NettyTransport.getServerChannelType())
            .childOption(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
  }

  public static OperatorServer start(String address, List<Route> routes) throws IOException {
    try {
      OperatorServer server = new OperatorServer(SocketAddresses.resolveAddress(address), routes);
      if (!server.binding.isSuccess()) {
        server.close();
        throw new IOException(server.binding.cause().getMessage(), server.binding.cause());
      }
      return server;
    } catch (IOException exception) {
      throw new IOException(
          "cannot listen on operator_listen_address " + address + ": " + exception.getMessage(),
          exception);
    }
  }

  public void setRoutes(List<Route> newRoutes) {
    routes = newRoutes;
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) binding.channel().localAddress();
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    executor.shutdown();
  }

  /** At the limit the oldest stalled connection goes, so stalled ones cannot block the listener. */
  private void acceptConnection(Channel channel) {
    OperatorConnection connection =
        new OperatorConnection(
            channel, (request, sender) -> executor.execute(() -> handleRequest(request, sender)));
    connections.add(connection);
    var _ = channel.closeFuture().addListener(_ -> connections.remove(connection));
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(MAXIMUM_HEADER_LENGTH)),
            new HttpServerExpectContinueHandler(),
            connection);
    if (connections.size() > MAXIMUM_CONNECTION_COUNT) {
      connections.stream()
          .filter(OperatorConnection::isWaitingForCaller)
          .findFirst()
          .ifPresent(OperatorConnection::closeConnection);
    }
  }

  private void handleRequest(HttpRequest request, OperatorConnection connection) {
    try {
      Response response = createResponse(request, connection.openBody());
      ChunkedBody chunks = new ChunkedBody(connection, createHeader(response));
      if (response.download() != null && !request.method().equals(HttpMethod.HEAD)) {
        response = writeDownload(response, chunks);
      }
      connection.finishResponse(
          chunks.isStarted() ? LastHttpContent.EMPTY_LAST_CONTENT : encodeResponse(response));
    } catch (IOException | RejectedExecutionException _) {
      // Without its last chunk, no truncated body looks complete.
      connection.closeConnection();
    }
  }

  private static HttpResponse createHeader(Response response) {
    HttpResponse header =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.statusCode()));
    header
        .headers()
        .set("Connection", "close")
        .set("Content-Type", response.contentType())
        .set("X-Content-Type-Options", "nosniff")
        .set("Cache-Control", "no-store")
        .set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    return header;
  }

  private static FullHttpResponse encodeResponse(Response response) {
    HttpResponse header = createHeader(response);
    return new DefaultFullHttpResponse(
        header.protocolVersion(),
        header.status(),
        Unpooled.wrappedBuffer(response.body()),
        header.headers().setInt("Content-Length", response.body().length),
        EmptyHttpHeaders.INSTANCE);
  }

  /** Returns {@code response}, or the error of a failure before the first byte. */
  private Response writeDownload(Response response, ChunkedBody chunks) throws IOException {
    try {
      return gate.writeDownload(response, chunks);
    } catch (Exception exception) {
      if (chunks.isStarted()) {
        throw new IOException("the download failed after its first byte", exception);
      }
      return describeFailure(exception);
    }
  }

  private Response createResponse(HttpRequest request, InputStream body) throws IOException {
    if (request.decoderResult().isFailure()) {
      return Response.ofError(400, request.decoderResult().cause().getMessage());
    }
    if (!isHostAllowed(request.headers().get("Host"))) {
      return Response.ofError(403, "the Host header must be localhost or an IP address");
    }
    URI uri;
    try {
      uri = new URI(request.uri());
    } catch (URISyntaxException exception) {
      return Response.ofError(400, exception.getMessage());
    }
    String path = Objects.requireNonNullElse(uri.getPath(), "");
    String method = request.method().equals(HttpMethod.HEAD) ? "GET" : request.method().name();
    List<Route> candidates = routes.stream().filter(route -> route.matchesPath(path)).toList();
    Route route =
        candidates.stream()
            .filter(candidate -> candidate.method().equals(method))
            .findFirst()
            .orElse(null);
    if (route == null) {
      return candidates.isEmpty()
          ? Response.ofError(404, "no resource at " + path)
          : Response.ofError(
              405,
              "method "
                  + method
                  + " is not one of "
                  + candidates.stream().map(Route::method).toList());
    }
    // A browser cannot send this type to another origin without a preflight request.
    String contentType = request.headers().get("Content-Type", "");
    if (!method.equals("GET") && !contentType.startsWith("application/json")) {
      return Response.ofError(415, "Content-Type must be application/json");
    }
    try {
      return gate.handleRequest(route, uri, body);
    } catch (RequestGate.IncompleteBodyException exception) {
      throw exception;
    } catch (Exception exception) {
      return describeFailure(
          exception instanceof ExecutionException && exception.getCause() != null
              ? exception.getCause()
              : exception);
    }
  }

  /** Keeps a web page from reaching a loopback listener through a DNS name that it controls. */
  private boolean isHostAllowed(@Nullable String header) {
    if (header == null || !isLoopback) {
      return true;
    }
    String host = header.replaceFirst(":[0-9]+$", "");
    return host.equals("localhost")
        || NetUtil.isValidIpV4Address(host)
        || NetUtil.isValidIpV6Address(host);
  }

  private static Response describeFailure(Throwable failure) {
    return switch (failure) {
      case InvalidDataException _ -> Response.ofError(400, failure.getMessage());
      case ReplicaUnavailableException _, DataUnavailableException _ ->
          Response.ofError(503, failure.getMessage());
      case TimeoutException _ ->
          Response.ofError(503, "the replica did not answer within the timeout");
      default -> {
        LOG.error("an operator request failed", failure);
        yield Response.ofError(500, "internal error: " + failure);
      }
    };
  }
}
