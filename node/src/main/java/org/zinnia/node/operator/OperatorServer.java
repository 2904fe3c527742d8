package org.zinnia.node.operator;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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

  private final HttpServer server;
  private volatile List<Route> routes;
  private final RequestGate gate = new RequestGate();

  /** A thread blocks while its request is incomplete, so each connection has its own. */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("zinnia-operator", true));

  static {
    // The JDK's server reads these once and limits neither connections nor times by default.
    // The times are in seconds.
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqHeaderSize", "65536");
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "256");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "60");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxRspTime", "600");
  }

  private OperatorServer(HttpServer server, List<Route> routes) {
    this.server = server;
    this.routes = routes;
  }

  public static OperatorServer start(String address, List<Route> routes) throws IOException {
    HttpServer server = HttpServer.create();
    try {
      server.bind(SocketAddresses.resolveAddress(address), 0);
    } catch (IOException exception) {
      server.stop(0);
      throw new IOException(
          "cannot listen on operator_listen_address " + address + ": " + exception.getMessage(),
          exception);
    }
    OperatorServer result = new OperatorServer(server, routes);
    server.createContext("/", result::handleExchange);
    server.setExecutor(result.executor);
    server.start();
    return result;
  }

  public void setRoutes(List<Route> newRoutes) {
    routes = newRoutes;
  }

  InetSocketAddress getAddress() {
    return server.getAddress();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdown();
  }

  /** After an exception the server closes the connection, so no truncated body looks complete. */
  private void handleExchange(HttpExchange exchange) throws IOException {
    Response response = createResponse(exchange);
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    exchange.getResponseHeaders().set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    boolean isHead = exchange.getRequestMethod().equals("HEAD");
    ChunkedBody chunks = new ChunkedBody(exchange);
    if (response.download() != null && !isHead) {
      exchange.getResponseHeaders().set("Content-Type", response.contentType());
      response = writeDownload(response, chunks);
    }
    if (!chunks.isStarted()) {
      exchange.getResponseHeaders().set("Content-Type", response.contentType());
      boolean hasBody = response.body().length > 0 && !isHead;
      exchange.sendResponseHeaders(response.statusCode(), hasBody ? response.body().length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(response.body());
      }
    }
    exchange.close();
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

  private Response createResponse(HttpExchange exchange) throws IOException {
    if (!isHostAllowed(exchange.getRequestHeaders().getFirst("Host"))) {
      return Response.ofError(403, "the Host header must be localhost or an IP address");
    }
    String path = exchange.getRequestURI().getPath();
    String method =
        exchange.getRequestMethod().equals("HEAD") ? "GET" : exchange.getRequestMethod();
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
    String contentType =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Content-Type"), "");
    if (!method.equals("GET") && !contentType.startsWith("application/json")) {
      return Response.ofError(415, "Content-Type must be application/json");
    }
    try {
      return gate.handleRequest(route, exchange.getRequestURI(), exchange.getRequestBody());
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
    if (header == null || !server.getAddress().getAddress().isLoopbackAddress()) {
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
