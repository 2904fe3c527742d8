package org.zinnia.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.codec.InvalidDataException;

/** Runs against a scripted server on the loopback interface. */
@Timeout(120)
class S3ObjectStoreTest {
  private static final String KEY_ID = "AKIAEXAMPLEKEYID";
  private static final String SECRET = "example-secret";

  @TempDir Path directory;
  private final List<HttpExchange> requests = new CopyOnWriteArrayList<>();
  private volatile HttpHandler handler;
  private HttpServer server;
  private Path credentialsFile;
  private S3ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          requests.add(exchange);
          handler.handle(exchange);
        });
    server.start();
    credentialsFile = directory.resolve("credentials");
    writeCredentials(KEY_ID);
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/bucket/bank0";
    store = new S3ObjectStore(S3Bucket.parseUrl(url, "eu-west-1", credentialsFile));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void repeatsAThrottledUploadAndUsesReplacedCredentials() throws IOException {
    handler = exchange -> sendAnswer(exchange, requests.size() == 1 ? 503 : 200, "");

    // The length gives each call 10 s, for a loaded machine.
    store.putObject("name", ObjectStore.Content.wrapBytes(new byte[8 << 20]));
    writeCredentials("AKIAREPLACED");
    store.putObject("name", ObjectStore.Content.wrapBytes(new byte[8 << 20]));

    assertThat(requests).hasSize(3);
    assertThat(requests.getFirst().getRequestURI()).hasPath("/bucket/bank0/name");
    assertThat(requests.getFirst().getRequestHeaders().getFirst("Content-MD5")).isNotNull();
    assertThat(requests.getFirst().getRequestHeaders().getFirst("Authorization")).contains(KEY_ID);
    assertThat(requests.getLast().getRequestHeaders().getFirst("Authorization"))
        .contains("AKIAREPLACED", "eu-west-1");
  }

  @Test
  void sendsNothingWithoutCredentials() throws IOException {
    Files.writeString(credentialsFile, "aws_secret_access_key = " + SECRET);

    assertThatThrownBy(this::readRange)
        .hasMessageContaining("lacks aws_access_key_id")
        .hasMessageNotContaining(SECRET);
    assertThat(requests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "400, ExpiredToken, IOException",
    "403, InvalidAccessKeyId, IOException",
    "403, SignatureDoesNotMatch, IOException",
    "403, InvalidObjectState, IOException",
    "403, AccessDenied, AmbiguousRefusalException",
    "404, NoSuchBucket, AmbiguousRefusalException",
    "404, NoSuchKey, MissingObjectException",
    "307, " + KEY_ID + ", IOException"
  })
  void reportsAnErrorWithoutTheServersText(int status, String code, String exceptionName) {
    handler =
        exchange -> {
          exchange.getResponseHeaders().add("Location", "/elsewhere");
          sendAnswer(
              exchange,
              status,
              "<Error><Code>%s</Code><Message>%s</Message></Error>".formatted(code, KEY_ID));
        };

    assertThatThrownBy(this::readRange)
        .hasMessageEndingWith("status " + status + (code.equals(KEY_ID) ? "" : " " + code))
        .hasNoCause()
        .matches(error -> error.getClass().getSimpleName().equals(exceptionName));
    assertThat(requests).as("no redirect is followed").hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {206, 403})
  void stopsReadingAnEndlessAnswer(int status) {
    handler = exchange -> sendEndlessAnswer(exchange, status, new byte[1 << 16], 0);

    assertThatThrownBy(this::readRange)
        .hasMessageContaining(status == 206 ? "did not return" : "status 403");
  }

  @Test
  void refusesAShortRange() {
    handler = exchange -> sendAnswer(exchange, 206, "short");

    assertThatThrownBy(this::readRange).isInstanceOf(ObjectStore.MissingObjectException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsACallThatGetsNoAnswerOrOneByteAtATime(boolean sendsBytes) {
    handler = sendsBytes ? exchange -> sendEndlessAnswer(exchange, 206, new byte[1], 100) : _ -> {};

    assertThatThrownBy(() -> store.readRange("name", "", 0, new byte[10_000]))
        .hasMessageEndingWith("no complete answer in time");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "https://user:hunter2@host/bucket",
        "https://host/bucket?hunter2",
        "https://host",
        "https://host/bucket/../hunter2",
        "s3://bucket/hunter2",
        "https://ho st/hunter2"
      })
  void refusesAnInvalidUrlWithoutQuotingIt(String url) {
    assertThatThrownBy(() -> S3Bucket.parseUrl(url, "us-east-1", credentialsFile))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageNotContaining("hunter2");
  }

  /** The length gives the call 10 s, for a loaded machine. */
  private void readRange() throws IOException {
    store.readRange("name", ObjectStore.NEWEST_VERSION, 0, new byte[8 << 20]);
  }

  private void writeCredentials(String keyId) throws IOException {
    Files.writeString(
        credentialsFile,
        "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n".formatted(keyId, SECRET));
  }

  private static void sendAnswer(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.US_ASCII));
    }
  }

  private static void sendEndlessAnswer(
      HttpExchange exchange, int status, byte[] piece, long intervalMillis) throws IOException {
    exchange.sendResponseHeaders(status, 0);
    while (true) {
      exchange.getResponseBody().write(piece);
      exchange.getResponseBody().flush();
      LockSupport.parkNanos(intervalMillis * 1_000_000);
    }
  }
}
