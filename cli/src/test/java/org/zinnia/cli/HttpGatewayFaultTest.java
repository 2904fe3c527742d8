package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.HttpCaller.Reply;
import tools.jackson.databind.JsonNode;

/**
 * Three gateway processes take requests in turn, while they are killed and the log forks. The
 * property zinnia.http.killCount, up to 95, makes the run longer.
 */
@Timeout(900)
class HttpGatewayFaultTest {
  private static final int INSTANCE_COUNT = 3;
  private static final int KILL_COUNT = Integer.getInteger("zinnia.http.killCount", 1);
  private static final int ROUND_ORDER_COUNT = 10;
  private static final int OPENING_BALANCE = 1_000;

  @TempDir Path directory;
  private final List<GatewayInstance> instances = new CopyOnWriteArrayList<>();
  private final AtomicInteger requestCount = new AtomicInteger();
  private int orderCount;

  /** A reader of the feed, which books each event by its id. */
  private final class Books {
    final Map<String, JsonNode> events = new HashMap<>();
    final String finality;
    String cursor = "";
    int withdrawnCount;

    Books(String finality) {
      this.finality = finality;
    }

    /** Returns the height up to which the books are complete, or -1. */
    long bookBatch() {
      JsonNode batch =
          callUntilDecided("GET", "/v1/events?timeout=0&wait=" + finality + "&cursor=" + cursor, "")
              .parseBody();
      for (JsonNode event : batch.get("events")) {
        int earlierCount = events.size();
        switch (event.get("type").asString()) {
          case "transfer" ->
              assertThat(
                      events.put(event.get("id").asString(), event) == null
                          || batch.get("may_repeat").asBoolean())
                  .as("the first delivery of %s", event)
                  .isTrue();
          case "reversal" -> events.remove(event.get("id").asString());
          default -> events.values().removeIf(booked -> getHeight(booked) > getHeight(event));
        }
        withdrawnCount += Math.max(0, earlierCount - events.size());
      }
      cursor = batch.get("cursor").asString();
      return batch.get("stale").asBoolean() ? -1 : batch.get("complete_height").asLong();
    }

    void bookUntil(BooleanSupplier condition) {
      TestConsortium.waitUntil(
          () -> {
            bookBatch();
            return condition.getAsBoolean();
          });
    }
  }

  @Test
  void paysEachOrderOnceAndDeliversEachEvent() throws IOException {
    try (TestConsortium banks = new TestConsortium(directory)) {
      banks.startChain();
      Books finalBooks = new Books("final");
      Books savedBooks = new Books("saved");
      restartInstances();
      for (int round = 0; round < KILL_COUNT; round++) {
        payWhileKilling(round % INSTANCE_COUNT, ROUND_ORDER_COUNT, "final");
        finalBooks.bookBatch();
      }

      ForkedConsortium fork = new ForkedConsortium(banks, directory);
      int firstDisplacedOrder = orderCount;
      fork.runBranch(
          0,
          () -> {
            payOrders(createOrders(ROUND_ORDER_COUNT), "saved").forEach(CompletableFuture::join);
            savedBooks.bookUntil(() -> savedBooks.events.size() == orderCount);
            assertThat(runPythonExample()).isEqualTo(orderCount);
            // An instance that holds a receipt of this branch would expose the fork too early.
            instances.forEach(GatewayInstance::close);
          });
      fork.runBranch(
          1,
          () -> {
            restartInstances();
            payOrders(List.of(firstDisplacedOrder), "saved").forEach(CompletableFuture::join);
            payWhileKilling(0, 3 * ROUND_ORDER_COUNT, "saved");
          });
      fork.recoverFromFork();

      List<JsonNode> results =
          payOrders(IntStream.range(0, orderCount).boxed().toList(), "final").stream()
              .map(reply -> reply.join().parseBody())
              .toList();
      long lastHeight =
          results.stream().mapToLong(HttpGatewayFaultTest::getHeight).max().orElseThrow();
      assertThat(results).allMatch(result -> result.get("outcome").asString().equals("APPLIED"));
      for (Books books : List.of(finalBooks, savedBooks)) {
        TestConsortium.waitUntil(() -> books.bookBatch() >= lastHeight);
        assertThat(books.events.values().stream().map(HttpGatewayFaultTest::describePayment))
            .as("the %s feed", books.finality)
            .containsExactlyInAnyOrderElementsOf(
                results.stream().map(HttpGatewayFaultTest::describePayment).toList());
      }
      assertThat(finalBooks.withdrawnCount).isZero();
      assertThat(savedBooks.withdrawnCount).isEqualTo(ROUND_ORDER_COUNT);
      assertThat(runPythonExample()).isEqualTo(orderCount);
      TestConsortium.waitUntil(
          () -> {
            Reply account = callUntilDecided("GET", "/v1/accounts/0:0", "");
            boolean isCurrent = !account.parseBody().get("stale").asBoolean();
            assertThat(
                    !isCurrent
                        || account.getField("balance").equals("" + (OPENING_BALANCE - orderCount)))
                .as(account.body())
                .isTrue();
            return isCurrent;
          });
    } finally {
      instances.forEach(GatewayInstance::close);
    }
  }

  private void restartInstances() {
    instances.clear();
    for (int index = 0; index < INSTANCE_COUNT; index++) {
      instances.add(new GatewayInstance(directory, ""));
    }
    instances.forEach(GatewayInstance::awaitUrl);
  }

  /** Kills one instance at the first result, while the other requests are in progress. */
  private void payWhileKilling(int instanceIndex, int count, String finality) {
    instances.forEach(GatewayInstance::awaitUrl);
    List<CompletableFuture<Reply>> replies = payOrders(createOrders(count), finality);
    CompletableFuture.anyOf(replies.toArray(CompletableFuture<?>[]::new)).join();
    instances.get(instanceIndex).close();
    instances.set(instanceIndex, new GatewayInstance(directory, ""));
    replies.forEach(CompletableFuture::join);
  }

  private List<Integer> createOrders(int count) {
    orderCount += count;
    return IntStream.range(orderCount - count, orderCount).boxed().toList();
  }

  /**
   * Sends each order to two instances at once. It has no reference, so only its key protects it.
   */
  private List<CompletableFuture<Reply>> payOrders(List<Integer> orders, String finality) {
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int order : orders) {
      replies.add(
          payOrder(order, finality)
              .thenCombine(
                  payOrder(order, finality),
                  (first, second) -> {
                    assertThat(first.getField("outcome"))
                        .isEqualTo(second.getField("outcome"))
                        .isEqualTo("APPLIED");
                    return first;
                  }));
    }
    return replies;
  }

  private CompletableFuture<Reply> payOrder(int order, String finality) {
    return CompletableFuture.supplyAsync(
        () -> {
          // Staggered, so that a kill finds requests at different steps.
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(order % ROUND_ORDER_COUNT * 40L));
          return callUntilDecided(
              "PUT",
              "/v1/payments/order-" + order + "?wait=" + finality,
              HttpCaller.formatOrder(1, ""));
        },
        Thread::startVirtualThread);
  }

  /** Follows the documented rule: it repeats after a 202, a 5xx or no response. */
  private Reply callUntilDecided(String method, String path, String body) {
    AtomicReference<Reply> decided = new AtomicReference<>();
    TestConsortium.waitUntil(
        () -> {
          try {
            Reply reply = new HttpCaller(selectUrl()).call(method, path, body);
            assertThat(reply.statusCode()).as(reply.body()).isIn(200, 202, 503);
            decided.set(reply);
            return reply.statusCode() == 200;
          } catch (UncheckedIOException _) {
            return false;
          }
        });
    return decided.get();
  }

  /** Like a load balancer, it skips the instance that is restarting. */
  private String selectUrl() {
    List<String> urls =
        instances.stream().flatMap(instance -> instance.findUrl().stream()).toList();
    return urls.get(requestCount.getAndIncrement() % urls.size());
  }

  /** Books the saved feed with the example's own code, and returns the sum in its database. */
  private int runPythonExample() {
    ProcessBuilder builder =
        new ProcessBuilder(
                "python3",
                "-B",
                "-c",
                "from pay_and_book import *; book_events('saved'); print(*books.execute('SELECT sum(amount) FROM events').fetchone())")
            .directory(directory.toFile())
            .redirectErrorStream(true);
    builder
        .environment()
        .put("PYTHONPATH", Path.of("../examples/python").toAbsolutePath().toString());
    builder.environment().put("ZINNIA_URL", selectUrl());
    builder.environment().put("ZINNIA_TOKEN", HttpCaller.TOKEN);
    try {
      Process process = builder.start();
      try {
        process.onExit().orTimeout(2, TimeUnit.MINUTES).join();
        return Integer.parseInt(
            new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip());
      } finally {
        process.destroyForcibly();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static long getHeight(JsonNode entry) {
    return entry.get("height").asLong();
  }

  private static String describePayment(JsonNode entry) {
    return entry.get("payment_id").asString() + " at height " + getHeight(entry);
  }
}
