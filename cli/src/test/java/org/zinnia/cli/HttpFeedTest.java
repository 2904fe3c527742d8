package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.HttpCaller.Reply;
import org.zinnia.client.grpc.Wire;
import tools.jackson.databind.JsonNode;

/** Books the saved feed of bank 0 through two gateway processes, which take requests in turn. */
@Timeout(600)
class HttpFeedTest {
  @TempDir Path directory;
  private final List<GatewayInstance> instances = new ArrayList<>();
  private final List<GatewayProxy> proxies = new ArrayList<>();
  private final Map<String, JsonNode> books = new HashMap<>();
  private TestConsortium banks;
  private String cursor = "";
  private int pollCount;
  private int orderCount;

  @BeforeEach
  void startChain() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
    instances.add(new GatewayInstance(directory, ""));
    instances.add(new GatewayInstance(directory, ""));
  }

  @AfterEach
  void stopProcesses() throws IOException {
    instances.forEach(GatewayInstance::close);
    proxies.forEach(GatewayProxy::close);
    banks.close();
  }

  @Test
  void deliversTheEventsThatOtherReplicasOmittedDuringAnOutage() throws IOException {
    for (String machine : List.of("bank1", "bank2", "bank3")) {
      proxies.add(banks.restartBehindProxy(machine));
      proxies.getLast().editor =
          message ->
              message instanceof Wire.EventBatch batch
                  ? batch.toBuilder().clearBlocks().build()
                  : message;
    }
    banks.waitUntilSigning(0, TestConsortium.BANK_COUNT);
    banks.stopNode("bank0");
    long omittedHeight = payOrder();
    TestConsortium.waitUntil(() -> readDeliveredHeight() >= omittedHeight);
    assertThat(books).isEmpty();

    banks.startNode("bank0");
    banks.waitUntilSigning(0, TestConsortium.BANK_COUNT);
    // Each request finds a new event, so its feed ends with its first batch.
    TestConsortium.waitUntil(
        () -> {
          payOrder();
          return bookBatch().path("complete_height").asLong(0) >= omittedHeight;
        });

    assertThat(books.values()).map(HttpFeedTest::getHeight).contains(omittedHeight);
    TestConsortium.waitUntil(() -> !bookBatch().get("stale").asBoolean());
    assertThat(books).hasSize(orderCount);
  }

  /** A batch covers 64 blocks. The second payment follows a response of the same instance. */
  @Test
  void reportsNoEndOfTheFeedBeforeAnEarlierPayment() {
    instances.removeLast().close();
    TestConsortium.waitUntil(() -> banks.getHost("bank0").getStatus().committedTip().height() > 70);

    for (int round = 0; round < 3; round++) {
      payOrder();
      TestConsortium.waitUntil(
          () -> {
            JsonNode batch = bookBatch();
            return batch.get("events").isEmpty() && !batch.get("stale").asBoolean();
          });

      assertThat(books).hasSize(orderCount);
    }
  }

  /** Returns the height of the saved payment. */
  private long payOrder() {
    String path = "/v1/payments/order-" + orderCount++ + "?wait=saved&timeout=100";
    String body = HttpCaller.formatOrder(1, "");
    Reply reply = new HttpCaller(instances.getFirst().awaitUrl()).call("PUT", path, body);
    assertThat(reply.getField("outcome")).as(reply.body()).isEqualTo("APPLIED");
    return getHeight(reply.parseBody());
  }

  private long readDeliveredHeight() {
    assertThat(bookBatch().get("stale").asBoolean()).isTrue();
    try (var input =
        new GZIPInputStream(
            new ByteArrayInputStream(
                Base64.getUrlDecoder().decode(cursor.substring("saved1.".length()))))) {
      return Wire.EventCursor.parseFrom(input)
          .getFeedState()
          .getDelivered()
          .getPosition()
          .getHeight();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private JsonNode bookBatch() {
    String url = instances.get(pollCount++ % instances.size()).awaitUrl();
    Reply reply =
        new HttpCaller(url).call("GET", "/v1/events?wait=saved&timeout=0&cursor=" + cursor, "");
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    JsonNode batch = reply.parseBody();
    for (JsonNode event : batch.get("events")) {
      assertThat(event.get("type").asString()).isEqualTo("transfer");
      boolean isNew = books.put(event.get("id").asString(), event) == null;
      assertThat(isNew || batch.get("may_repeat").asBoolean()).as(reply.body()).isTrue();
    }
    cursor = batch.get("cursor").asString();
    return batch;
  }

  private static long getHeight(JsonNode entry) {
    return entry.get("height").asLong();
  }
}
