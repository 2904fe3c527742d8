package org.zinnia.node.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchIOException;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.document.Documents;

class OperatorServerTest {
  private static final List<Route> ROUTES =
      List.of(
          new Route("GET", "/files/*", (uri, _) -> Response.ofText(200, uri.getPath())),
          new Route("POST", "/json", (_, body) -> Response.ofJson(200, Documents.parseJson(body))));

  @Test
  void servesTheConsoleWhileTheReplicaLoads() throws IOException {
    try (var server = OperatorServer.start("127.0.0.1:0", OperatorRoutes.createLoadingRoutes());
        var page =
            URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/")
                .toURL()
                .openStream()) {
      assertThat(page).asString(StandardCharsets.UTF_8).contains("console/console.js");
    }
  }

  @Test
  @Timeout(120)
  void servesATableBesideAnUnreadDownloadAndThenEndsThatDownload() throws Exception {
    var hasStarted = new CountDownLatch(1);
    var hasTable = new CountDownLatch(1);
    var failure = new CompletableFuture<IOException>();
    Response.Download endless =
        output -> {
          hasStarted.countDown();
          Uninterruptibles.awaitUninterruptibly(hasTable);
          failure.complete(
              catchIOException(
                  () -> {
                    while (true) {
                      output.write(new byte[1 << 16]);
                    }
                  }));
        };
    var routes =
        List.of(
            new Route("GET", "/file", (_, _) -> Response.ofDownload("application/zip", endless)),
            new Route(
                "GET",
                "/table",
                (_, _) -> Response.ofDownload("application/json", output -> output.write('0'))));
    try (var server = OperatorServer.start("127.0.0.1:0", routes);
        var socket = new Socket(server.getAddress().getAddress(), server.getAddress().getPort())) {
      socket
          .getOutputStream()
          .write("GET /file HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      hasStarted.await();

      try (var table =
          URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/table")
              .toURL()
              .openStream()) {
        assertThat(table).hasContent("0");
      } finally {
        hasTable.countDown();
      }

      assertThat(failure.get()).hasMessageContaining("cannot send the response");
    }
  }

  /** These callers read often enough that no write times out. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @Timeout(120)
  void servesADownloadBesideCallersThatReadSlowly(int slowCount) throws Exception {
    var startCount = new Semaphore(0);
    var failureCount = new AtomicInteger();
    Response.Download endless =
        output -> {
          startCount.release();
          try {
            while (true) {
              output.write(new byte[1 << 16]);
            }
          } finally {
            failureCount.incrementAndGet();
          }
        };
    var routes =
        List.of(
            new Route("GET", "/large", (_, _) -> Response.ofDownload("application/zip", endless)),
            new Route(
                "GET",
                "/small",
                (_, _) -> Response.ofDownload("text/csv", output -> output.write('0'))));
    try (var readers = Executors.newVirtualThreadPerTaskExecutor();
        var server = OperatorServer.start("127.0.0.1:0", routes)) {
      URI root = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      for (int index = 0; index < slowCount; index++) {
        var _ = readers.submit(() -> readSlowly(root.resolve("/large")));
      }
      startCount.acquire(slowCount);

      try (var small = root.resolve("/small").toURL().openStream()) {
        assertThat(small).hasContent("0");
        if (slowCount == 1) {
          assertThat(failureCount).hasValue(0);
        }
      } finally {
        readers.shutdownNow();
      }
    }
  }

  private static Void readSlowly(URI uri) throws IOException, InterruptedException {
    try (var input = uri.toURL().openStream()) {
      while (input.readNBytes(1 << 16).length > 0) {
        Thread.sleep(50);
      }
    }
    return null;
  }

  @Test
  void reportsADownloadThatFailsBeforeOrAfterItsFirstByte()
      throws IOException, InterruptedException {
    Route route =
        new Route(
            "GET",
            "/*",
            (uri, _) ->
                Response.ofDownload(
                    "text/csv",
                    output -> {
                      if (uri.getPath().equals("/after")) {
                        output.write('a');
                      }
                      throw new DataUnavailableException("the block is missing");
                    }));
    try (var server = OperatorServer.start("127.0.0.1:0", List.of(route));
        var client = HttpClient.newHttpClient()) {
      URI root = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      var handler = HttpResponse.BodyHandlers.ofString();

      var response = client.send(HttpRequest.newBuilder(root.resolve("/before")).build(), handler);

      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body()).contains("the block is missing");
      assertThatIOException()
          .isThrownBy(
              () -> client.send(HttpRequest.newBuilder(root.resolve("/after")).build(), handler));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GET /files/a, localhost:1, text/plain, 0, 200",
    "HEAD /files/a, [::1]:1, text/plain, 0, 200",
    "GET /files/a, rebound.example, text/plain, 0, 403",
    "GET /other, 127.0.0.1, text/plain, 0, 404",
    "GET /json, 127.0.0.1, text/plain, 0, 405",
    "POST /json, 127.0.0.1, application/json, 1, 200",
    "POST /json, 127.0.0.1, application/json, 2, 400",
    "POST /json, 127.0.0.1, text/plain, 1, 415",
    "POST /json, 127.0.0.1, application/json, 16777217, 413"
  })
  void answersWithTheExpectedStatus(
      String requestLine, String host, String contentType, int bodyLength, int expectedStatus)
      throws IOException {
    try (var server = OperatorServer.start("127.0.0.1:0", ROUTES);
        var socket = new Socket(server.getAddress().getAddress(), server.getAddress().getPort())) {
      // "0" is valid JSON, and "00" is not.
      String request =
          "%s HTTP/1.1\r\nHost: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(requestLine, host, contentType, bodyLength, "0".repeat(bodyLength));
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));

      String statusLine =
          new BufferedReader(
                  new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII))
              .readLine();
      assertThat(statusLine).startsWith("HTTP/1.1 " + expectedStatus);
    }
  }
}
