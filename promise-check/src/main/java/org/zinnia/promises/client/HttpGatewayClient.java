package org.zinnia.promises.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.ZinniaCommand;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Event.Action;
import org.zinnia.promises.record.Order;
import org.zinnia.promises.record.Transfer;
import org.zinnia.protocol.document.Documents;
import org.zinnia.testbed.layout.ClusterSpecification;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** One process of {@code zinnia gateway serve}, which serves one bank, and its caller. */
public final class HttpGatewayClient implements Client {
  private static final Set<Action> ACTIONS =
      EnumSet.of(
          Action.SUBMIT,
          Action.CANCEL,
          Action.FIND_KEY,
          Action.FIND_REFERENCE,
          Action.READ_BALANCE,
          Action.FOLLOW_SAVED,
          Action.FOLLOW_FINAL,
          Action.DELAY_FEEDS);
  private static final int BULK_INTERVAL_MILLIS = 1000;
  private static final int POLL_INTERVAL_MILLIS = 100;

  private final Identities identities;
  private final int bank;
  private final Consumer<Event> recorder;
  private final RequestThreads threads;
  private final String address = "127.0.0.1:" + ClusterSpecification.reserveBasePort(1);
  private final String token = UUID.randomUUID().toString();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Event.Request> bulkRequests = new ArrayList<>();
  private volatile @Nullable Process process;
  private volatile long feedDelayMillis;

  /** A broken connection has the status 503. */
  private record Reply(int status, JsonNode body) {}

  public HttpGatewayClient(Identities identities, int bank, Consumer<Event> recorder) {
    this.identities = identities;
    this.bank = bank;
    this.recorder = recorder;
    threads = new RequestThreads(recorder);
  }

  @Override
  public String getName() {
    return "http";
  }

  @Override
  public boolean supportsAction(Action action, int requestBank) {
    return requestBank == bank && ACTIONS.contains(action);
  }

  @Override
  public void sendRequest(Event.Request request) {
    if (request.action() == Action.DELAY_FEEDS) {
      feedDelayMillis = Long.parseLong(request.argument());
    } else if (request.action() == Action.FOLLOW_SAVED || request.action() == Action.FOLLOW_FINAL) {
      threads.startCall(request, () -> followFeed(request));
    } else if (request.action() != Action.SUBMIT || request.id() % 2 == 0 || !addToBulk(request)) {
      threads.startCall(request, () -> executeRequest(request));
    }
  }

  @Override
  public void startProcess() throws IOException {
    Path tokenFile = Files.writeString(identities.resolveFile("token"), token);
    List<String> arguments =
        new ArrayList<>(
            List.of("gateway", "serve", "--listen=" + address, "--token-file=" + tokenFile));
    arguments.addAll(identities.createCallerOptions(bank));
    Process started = JavaProcesses.startProcess(identities, ZinniaCommand.class, arguments);
    process = started;
    threads.startCall(
        getName(),
        () -> {
          int exitCode = started.waitFor();
          if (process != null) {
            throw new IOException("the process has exited with " + exitCode);
          }
        });
  }

  @Override
  public void killProcess() throws InterruptedException {
    Process current = process;
    process = null;
    if (current != null) {
      threads.endCalls(current::destroyForcibly);
    }
  }

  /** Returns false if the next bulk request already has the key or the reference. */
  private synchronized boolean addToBulk(Event.Request request) {
    Order order = requireNonNull(request.order());
    for (Event.Request other : bulkRequests) {
      Order otherOrder = requireNonNull(other.order());
      if (otherOrder.key().equals(order.key())
          || otherOrder.transfer().reference().equals(order.transfer().reference())) {
        return false;
      }
    }
    bulkRequests.add(request);
    if (bulkRequests.size() == 1) {
      threads.startCall("a bulk request", this::sendBulk);
    }
    return true;
  }

  private void sendBulk() throws InterruptedException {
    Thread.sleep(BULK_INTERVAL_MILLIS);
    List<Event.Request> requests;
    synchronized (this) {
      requests = List.copyOf(bulkRequests);
      bulkRequests.clear();
    }
    ArrayNode body = JsonNodeFactory.instance.arrayNode();
    for (Event.Request request : requests) {
      Order order = requireNonNull(request.order());
      body.add(formatOrder(order).put("key", order.key()));
    }
    Reply reply = callGateway("POST", "payments", body);
    for (int index = 0; index < requests.size(); index++) {
      Event.Request request = requests.get(index);
      if (reply.status == 409) {
        threads.startCall(request, () -> executeRequest(request));
      } else {
        JsonNode result = reply.body.isArray() ? reply.body.required(index) : reply.body;
        recorder.accept(HttpResults.parseResult(request, reply.status, result, false));
      }
    }
  }

  private void executeRequest(Event.Request request) throws InterruptedException {
    Order order = request.order();
    if (order == null) {
      Reply reply = callGateway("GET", "accounts/" + request.argument(), null);
      recorder.accept(
          reply.status == 200
              ? JsonResults.parseBalances(request.id(), reply.body)
              : HttpResults.parseResult(request, reply.status, reply.body, false));
      return;
    }
    boolean acceptsSaved = request.id() % 3 == 0;
    String wait = acceptsSaved ? "?wait=saved" : "?wait=final";
    String path = "payments/" + encodeText(order.key());
    String createdAt = Instant.ofEpochMilli(order.createdMillis()).toString();
    Reply reply =
        switch (request.action()) {
          case SUBMIT -> callGateway("PUT", path + wait, formatOrder(order));
          case CANCEL ->
              callGateway(
                  "POST",
                  path + "/cancel" + wait,
                  JsonNodeFactory.instance.objectNode().put("created_at", createdAt));
          case FIND_KEY -> callGateway("GET", path + wait + "&created_at=" + createdAt, null);
          default ->
              callGateway(
                  "GET", "payments" + wait + "&reference=" + order.transfer().reference(), null);
        };
    recorder.accept(HttpResults.parseResult(request, reply.status, reply.body, acceptsSaved));
  }

  private void followFeed(Event.Request request) throws IOException, InterruptedException {
    String wait = request.action() == Action.FOLLOW_SAVED ? "saved" : "final";
    String cursor = request.argument();
    while (process != null) {
      String position = cursor.isEmpty() ? "" : "&cursor=" + encodeText(cursor);
      Reply reply = callGateway("GET", "events?timeout=2&wait=" + wait + position, null);
      if (reply.status == 200) {
        Event.Batch batch = HttpResults.parseBatch(request.id(), reply.body);
        recorder.accept(batch);
        cursor = batch.cursor();
      } else if (reply.status != 503) {
        throw new IOException("the feed has answered with " + reply);
      }
      Thread.sleep(POLL_INTERVAL_MILLIS + feedDelayMillis);
    }
  }

  private Reply callGateway(String method, String path, @Nullable JsonNode body)
      throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + address + "/v1/" + path))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .method(
                method, HttpRequest.BodyPublishers.ofString(body == null ? "" : body.toString()))
            .build();
    try {
      HttpResponse<byte[]> response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
      return new Reply(response.statusCode(), Documents.parseJson(response.body()));
    } catch (IOException exception) {
      return new Reply(503, JsonNodeFactory.instance.stringNode(exception.toString()));
    }
  }

  private static ObjectNode formatOrder(Order order) {
    Transfer transfer = order.transfer();
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("debit_account", transfer.debit())
            .put("credit_account", transfer.credit())
            .put("amount", Long.toString(transfer.amount()))
            .put("currency", "USD")
            .put("reference", transfer.reference())
            .put("created_at", Instant.ofEpochMilli(order.createdMillis()).toString());
    return transfer.deadlineMillis() == null
        ? json
        : json.put("not_after", Instant.ofEpochMilli(transfer.deadlineMillis()).toString());
  }

  private static String encodeText(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
