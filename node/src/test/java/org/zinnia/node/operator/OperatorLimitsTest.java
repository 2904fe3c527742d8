package org.zinnia.node.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.io.SocketAddresses;
import org.zinnia.node.TestCluster;
import org.zinnia.node.hook.NodeHooks;

/** Sends oversized and incomplete requests to the operator API of one node. */
@Timeout(120)
class OperatorLimitsTest {
  private static final String POST_HEADER =
      """
      POST /v1/evidence HTTP/1.1\r
      Host: localhost\r
      Content-Type: application/json\r
      Content-Length: 1000000\r
      \r
      """;

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startNode() throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startNode(0, Map.of(), NodeHooks.NONE);
  }

  @AfterAll
  static void stopNode() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/evidence", "/v1/scrub", "/v1/readiness"})
  void refusesABodyWhoseTreeWouldExhaustTheHeap(String path) {
    String body = "[" + "{},".repeat(RequestGate.MAXIMUM_BODY_LENGTH / 3 - 2) + "{}]";

    var response = cluster.sendRequest(0, path, body.getBytes(StandardCharsets.US_ASCII));

    assertThat(response.statusCode()).isEqualTo(413);
    assertThat(response.body()).contains("524288 JSON tokens");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "GET /livez HT", POST_HEADER + "["})
  void closesTheOldestStalledConnectionAtTheLimit(String prefix) throws IOException {
    InetSocketAddress address =
        SocketAddresses.resolveAddress(cluster.readConfig(0).operatorListenAddress());
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < OperatorServer.MAXIMUM_CONNECTION_COUNT) {
        sockets.add(new Socket(address.getAddress(), address.getPort()));
        sockets.getLast().getOutputStream().write(prefix.getBytes(StandardCharsets.US_ASCII));
      }

      assertThat(cluster.sendRequest(0, "/v1/status", null).statusCode()).isEqualTo(200);

      sockets.getFirst().setSoTimeout(30_000);
      assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 15000000, 413", "1, 900000, 400", "16, 900000, 400"})
  void repeatsOnlyTheStartOfAnInvalidValue(int stringCount, int length, int expectedStatus) {
    String strings =
        String.join(",", Collections.nCopies(stringCount, '"' + "a".repeat(length) + '"'));
    String body = (stringCount == 1 ? "{\"type\": %s}" : "{\"type\": [%s]}").formatted(strings);

    var response = cluster.sendRequest(0, "/v1/evidence", body.getBytes(StandardCharsets.UTF_8));

    assertThat(response.body().length()).isLessThan(10_000);
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
  }

  @Test
  void answersWhileOtherRequestsAreIncomplete() throws IOException {
    InetSocketAddress address =
        SocketAddresses.resolveAddress(cluster.readConfig(0).operatorListenAddress());
    List<String> prefixes =
        List.of("GET /livez HT", POST_HEADER + "[", POST_HEADER + " ".repeat(66_000));
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 30; index++) {
        Socket socket = new Socket(address.getAddress(), address.getPort());
        sockets.add(socket);
        socket
            .getOutputStream()
            .write(prefixes.get(index % prefixes.size()).getBytes(StandardCharsets.US_ASCII));
      }

      assertThat(cluster.sendRequest(0, "/livez", null).statusCode()).isEqualTo(200);
      assertThat(cluster.sendRequest(0, "/v1/status", null).statusCode()).isEqualTo(200);
      assertThat(cluster.sendRequest(0, "/v1/evidence", new byte[] {'0'}).statusCode())
          .isEqualTo(400);

      // The server has not closed the first connection, so no answer depended on its timeout.
      Socket first = sockets.getFirst();
      first
          .getOutputStream()
          .write("TP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      assertThat(first.getInputStream().readNBytes(12))
          .asString(StandardCharsets.US_ASCII)
          .isEqualTo("HTTP/1.1 200");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
