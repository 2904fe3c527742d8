package org.zinnia.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The server with stub routes, called over raw sockets. */
@Timeout(120)
class HttpServerTest {
  private static final int BUDGET_BYTES = 64 << 20;
  private static final int LARGE_RESPONSE_LENGTH = BUDGET_BYTES - (1 << 20);
  private static final int CONNECTION_LIMIT = 40;
  private static final String HEADERS = " HTTP/1.1\r\nAuthorization: Bearer token\r\n";
  private static final String CLOSE = "Connection: close\r\n\r\n";

  private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES);
  private final CompletableFuture<Request> heldRequest = new CompletableFuture<>();
  private final CompletableFuture<Response> heldResponse = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();
  private HttpServer server;
  private InetSocketAddress address;

  @BeforeEach
  void startServer() throws IOException {
    List<Route> routes =
        List.of(
            new Route(
                "POST",
                "/v1/echo/{text}",
                List.of(),
                4 << 20,
                request ->
                    createResponse(
                        ("<" + request.pathParameter() + ">").getBytes(StandardCharsets.UTF_8))),
            new Route(
                "GET",
                "/v1/large",
                List.of(),
                _ -> createResponse(new byte[LARGE_RESPONSE_LENGTH])),
            new Route(
                "GET",
                "/v1/held",
                List.of(),
                request -> {
                  heldRequest.complete(request);
                  return heldResponse;
                }));
    BearerTokens tokens = new BearerTokens(List.of("token".getBytes(StandardCharsets.UTF_8)));
    server =
        new HttpServer(new Router(routes, tokens), new HttpMetrics(), budget, CONNECTION_LIMIT);
    address =
        server.startListening(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
  }

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  /** There are more stalled callers than threads, and than the limit of connections. */
  @Test
  void servesACallerWhileOthersStall() throws IOException {
    Socket waiting = sendText("GET /v1/held" + HEADERS + CLOSE);
    heldRequest.join();
    for (int index = 0; index < CONNECTION_LIMIT; index++) {
      sendText("POST /v1/ec");
      sendText("POST /v1/echo/slow" + HEADERS + "Content-Length: 4000000\r\n\r\n{");
    }

    waitUntil(() -> callServer("POST /v1/echo/fast" + HEADERS + CLOSE).endsWith("<fast>"));

    assertThat(server.getConnectionCount()).isLessThanOrEqualTo(CONNECTION_LIMIT);
    assertThat(budget.getUsedBytes()).isZero();
    heldResponse.complete(StatusRoutes.OK);
    assertThat(readAll(waiting)).endsWith("ok\n");
  }

  @Test
  void refusesOnlyLargeRequestsWhileAnUnreadResponseFillsTheBudget() throws IOException {
    String largeRequest =
        "POST /v1/echo/large"
            + HEADERS
            + "Content-Length: 1000000\r\n"
            + CLOSE
            + " ".repeat(1_000_000);
    Socket slowReader = sendText("GET /v1/large" + HEADERS + CLOSE);
    waitUntil(() -> budget.getUsedBytes() == LARGE_RESPONSE_LENGTH);

    assertThat(callServer("POST /v1/echo/small" + HEADERS + CLOSE)).endsWith("<small>");
    assertThat(callServer(largeRequest)).startsWith("HTTP/1.1 503").contains("Retry-After: 1");

    slowReader.close();
    waitUntil(() -> budget.getUsedBytes() == 0);
    assertThat(callServer(largeRequest)).endsWith("<large>");
  }

  @Test
  void releasesTheMemoryOfAnAbandonedBody() throws IOException {
    Socket socket =
        sendText(
            "POST /v1/echo/a" + HEADERS + "Content-Length: 200000\r\n\r\n" + " ".repeat(100_000));
    waitUntil(() -> budget.getUsedBytes() > 0);

    socket.close();

    waitUntil(() -> budget.getUsedBytes() == 0);
  }

  @Test
  void refusesAnOversizedBodyBeforeItArrivesOrWhileItGrows() throws IOException {
    assertThat(
            callServer(
                "POST /v1/echo/a"
                    + HEADERS
                    + "Expect: 100-continue\r\nContent-Length: 9000000\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(
            callServer(
                "GET /v1/held"
                    + HEADERS
                    + "Transfer-Encoding: chunked\r\n\r\n"
                    + ("1000\r\n" + " ".repeat(0x1000) + "\r\n").repeat(3)
                    + "0\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(callServer("no request\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(heldRequest).isNotDone();
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    Socket socket = sendText("GET /v1/held" + HEADERS + "\r\n");
    sendInBackground(
        socket,
        ("POST /v1/echo/a" + HEADERS + "\r\n").repeat(5_000) + "POST /v1/echo/z" + HEADERS + CLOSE);
    heldRequest.join();

    heldResponse.complete(StatusRoutes.OK);

    assertThat(readAll(socket).replaceAll("(?s)HTTP/1.1 200.*?\r\n\r\n", ""))
        .isEqualTo("ok\n" + "<a>".repeat(5_000) + "<z>");
  }

  @Test
  void closesTheLongestIdleConnectionInsteadOfAnUpload() throws IOException {
    Socket upload =
        sendText(
            "POST /v1/echo/upload"
                + HEADERS
                + "Content-Length: 20001\r\n"
                + CLOSE
                + " ".repeat(20_000));
    waitUntil(() -> budget.getUsedBytes() > 0);
    Socket longestIdle = sendText("");
    waitUntil(() -> server.getConnectionCount() == 2);
    for (int index = 1; index < CONNECTION_LIMIT; index++) {
      sendText("");
    }

    assertThat(readAll(longestIdle)).isEmpty();
    upload.getOutputStream().write(' ');
    assertThat(readAll(upload)).endsWith("<upload>");
  }

  @Test
  void keepsTheConnectionsBelowTheLimitOfFileDescriptors() {
    assertThat(HttpGateway.Limits.ofProcess(64L << 30, 1_024).connectionCount()).isEqualTo(512);
    assertThat(HttpGateway.Limits.ofProcess(64L << 30, 65_536).connectionCount()).isEqualTo(50_000);
  }

  @Test
  void answersHeadWithoutABodyAndAcceptsAnAbsoluteTarget() throws IOException {
    heldResponse.complete(StatusRoutes.OK);

    assertThat(
            callServer(
                "HEAD /v1/held" + HEADERS + "\r\nPOST http://host:80/v1/echo/a" + HEADERS + CLOSE))
        .matches("(?s)HTTP/1.1 200.*content-length: 3\r\n[^<]*?\r\n\r\nHTTP/1.1 200.*<a>")
        .doesNotContain("ok\n");
    assertThat(callServer("HEAD /v1/echo/a" + HEADERS + CLOSE))
        .startsWith("HTTP/1.1 405")
        .endsWith("\r\n\r\n");
  }

  @Test
  void refusesTwoContradictoryBodyLengths() throws IOException {
    assertThat(
            callServer(
                "POST /v1/echo/a"
                    + HEADERS
                    + "Content-Length: 3\r\nTransfer-Encoding: chunked\r\n"
                    + CLOSE
                    + "0\r\n\r\n"))
        .startsWith("HTTP/1.1 400");
  }

  @Test
  void tellsTheHandlerThatItsCallerHasDisconnected() throws IOException {
    Socket socket = sendText("GET /v1/held" + HEADERS + "\r\n");
    Request request = heldRequest.join();
    assertThat(request.disconnection()).isNotDone();

    socket.close();

    waitUntil(request.disconnection()::isDone);
  }

  @Test
  void finishesARequestInProgressWhenItStops() throws IOException {
    Socket idle = sendText("");
    Socket waiting = sendText("GET /v1/held" + HEADERS + "\r\n");
    Request request = heldRequest.join();

    CompletableFuture<Void> drain =
        CompletableFuture.runAsync(() -> server.drainConnections(Duration.ofMinutes(2)));

    assertThat(readAll(idle)).isEmpty();
    waitUntil(request.isAbandoned()::getAsBoolean);
    assertThat(drain).isNotDone();
    heldResponse.complete(StatusRoutes.OK);
    assertThat(readAll(waiting)).contains("connection: close").endsWith("ok\n");
    drain.join();
  }

  private static CompletableFuture<Response> createResponse(byte[] body) {
    return CompletableFuture.completedFuture(new Response(200, "text/plain", body));
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await()
        .pollInSameThread()
        .ignoreExceptionsInstanceOf(IOException.class)
        .atMost(Duration.ofSeconds(50))
        .until(condition);
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    sockets.add(socket);
    socket.setSoTimeout(100_000);
    socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  /** The server does not read {@code text} before it has answered the earlier requests. */
  private static void sendInBackground(Socket socket, String text) {
    Thread.startVirtualThread(
        new FutureTask<>(
            () -> {
              socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
              return null;
            }));
  }

  private String callServer(String request) throws IOException {
    try (Socket socket = sendText(request)) {
      return readAll(socket);
    }
  }

  private static String readAll(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
