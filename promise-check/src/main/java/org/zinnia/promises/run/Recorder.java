package org.zinnia.promises.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.promises.client.Client;
import org.zinnia.promises.record.Control;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Event.Action;
import org.zinnia.promises.record.Execution;
import org.zinnia.promises.record.Line;
import org.zinnia.promises.record.Order;

/** Writes the record, and holds what the banks' databases would: it outlives their hosts. */
final class Recorder implements AutoCloseable {
  private static final int MAXIMUM_STORED_RECEIPT_COUNT = 50_000;

  private final Writer output;
  private final Map<Long, Event.Request> openRequests = new LinkedHashMap<>();
  private final Set<String> runningClients = new HashSet<>();
  private final Map<String, Order> undecidedOrders = new LinkedHashMap<>();
  private final Set<AdminEntry> undecidedControls = new LinkedHashSet<>();
  private final Map<String, Integer> unfundedCounts = new HashMap<>();
  private final List<Order> failedOrders = new ArrayList<>();
  private final List<StoredReceipt> storedReceipts = new ArrayList<>();
  private final Map<Feed, Event.Batch> lastBatches = new HashMap<>();
  private final Map<Long, String> blockHashes = new HashMap<>();
  private long requestCount;
  private long highestHeight;
  private @Nullable Order newestSavedOrder;
  private boolean hasConflictingReceipts;

  record StoredReceipt(Order order, String encoded) {}

  record AdminEntry(int bank, long sequence, Control control) {}

  record Feed(String client, Action action, int bank) {}

  Recorder(Path file) throws IOException {
    output = Files.newBufferedWriter(file);
  }

  /** Does nothing while {@code client} is killed. */
  synchronized void sendRequest(
      Client client,
      Action action,
      int bank,
      @Nullable Order order,
      @Nullable Integer replica,
      String argument) {
    if (runningClients.contains(client.getName())) {
      if (order != null && (action == Action.SUBMIT || action == Action.CANCEL)) {
        undecidedOrders.put(order.id(), order);
      }
      openRequest(
          client,
          new Event.Request(
              ++requestCount, client.getName(), action, bank, order, null, replica, argument));
    }
  }

  /** While {@code client} is killed, it only keeps {@code entry} for a later repeat. */
  synchronized void sendControl(Client client, AdminEntry entry) {
    undecidedControls.add(entry);
    if (runningClients.contains(client.getName())) {
      openRequest(
          client,
          new Event.Request(
              ++requestCount,
              client.getName(),
              Action.SEND_CONTROL,
              entry.bank,
              null,
              entry.control,
              null,
              Long.toString(entry.sequence)));
    }
  }

  /** Stops waiting for the library's submissions through one gateway, and returns their orders. */
  synchronized List<Order> abandonOrders(int bank, int gatewayIndex) {
    List<Event.Request> abandoned =
        openRequests.values().stream()
            .filter(request -> request.action() == Action.SUBMIT && isFromLibrary(request))
            .filter(
                request ->
                    request.bank() == bank
                        && request.argument().equals(Integer.toString(gatewayIndex)))
            .toList();
    abandoned.forEach(request -> openRequests.remove(request.id()));
    return abandoned.stream().map(request -> Objects.requireNonNull(request.order())).toList();
  }

  synchronized void recordEvent(Event event) {
    try {
      output.write(new Line(event).formatJson() + "\n");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    if (event instanceof Event.Response response) {
      Event.Request request = openRequests.get(response.requestId());
      if (request != null) {
        applyResponse(request, response);
      }
    }
  }

  /** Kills {@code client}, and returns the requests that it leaves open. */
  List<Event.Request> killClient(Client client) throws InterruptedException {
    synchronized (this) {
      runningClients.remove(client.getName());
    }
    client.killProcess();
    synchronized (this) {
      recordEvent(new Event.ClientKilled(client.getName()));
      List<Event.Request> abandoned = listOpenRequests(client);
      abandoned.forEach(request -> openRequests.remove(request.id()));
      return abandoned;
    }
  }

  /** Returns false if {@code client} is already running. */
  synchronized boolean startClient(Client client) throws IOException {
    boolean isNew = runningClients.add(client.getName());
    if (isNew) {
      client.startProcess();
    }
    return isNew;
  }

  synchronized List<Event.Request> listOpenRequests(Client client) {
    return openRequests.values().stream()
        .filter(request -> request.client().equals(client.getName()))
        .toList();
  }

  synchronized List<Order> listUndecidedOrders() {
    return List.copyOf(undecidedOrders.values());
  }

  synchronized List<AdminEntry> listUndecidedControls() {
    return List.copyOf(undecidedControls);
  }

  /**
   * Returns how many receipts for insufficient funds {@code client} has had that were not final.
   */
  synchronized int getUnfundedCount(Client client) {
    return unfundedCounts.getOrDefault(client.getName(), 0);
  }

  /** Returns the orders that have been finally rejected or cancelled since the last call. */
  synchronized List<Order> takeFailedOrders() {
    List<Order> orders = List.copyOf(failedOrders);
    failedOrders.clear();
    return orders;
  }

  synchronized List<StoredReceipt> listStoredReceipts() {
    return List.copyOf(storedReceipts);
  }

  synchronized Event.@Nullable Batch findLastBatch(Feed feed) {
    return lastBatches.get(feed);
  }

  synchronized long getHighestHeight() {
    return highestHeight;
  }

  /** Returns the order of the first receipt at {@link #getHighestHeight}. */
  synchronized @Nullable Order findNewestSavedOrder() {
    return newestSavedOrder;
  }

  synchronized boolean hasConflictingReceipts() {
    return hasConflictingReceipts;
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }

  private void openRequest(Client client, Event.Request request) {
    recordEvent(request);
    if (!request.action().isHostFault()) {
      openRequests.put(request.id(), request);
    }
    client.sendRequest(request);
  }

  private void applyResponse(Event.Request request, Event.Response response) {
    if (response instanceof Event.Batch batch) {
      lastBatches.put(new Feed(request.client(), request.action(), request.bank()), batch);
      return;
    }
    if (response instanceof Event.Result result) {
      if (request.order() != null) {
        applyResult(request.order(), result, request.action());
      }
      Execution execution = result.execution();
      if (execution != null && isFromLibrary(request) && request.action().isFollowedUntilFinal()) {
        if (!execution.isFinal()) {
          if (execution.outcome().equals("INSUFFICIENT_FUNDS")) {
            unfundedCounts.merge(request.client(), 1, Integer::sum);
          }
          return;
        }
        if (request.control() != null) {
          undecidedControls.remove(
              new AdminEntry(
                  request.bank(), Long.parseLong(request.argument()), request.control()));
        }
      }
    }
    openRequests.remove(request.id());
  }

  private static boolean isFromLibrary(Event.Request request) {
    return request.client().startsWith("library");
  }

  private void applyResult(Order order, Event.Result result, Action action) {
    Execution execution = result.execution();
    boolean isFinal = execution != null && execution.isFinal();
    if (action.isFollowedUntilFinal() && (isFinal || result.verdict() == Event.Verdict.TOO_OLD)) {
      boolean isFirst = undecidedOrders.remove(order.id()) != null;
      if (isFirst && execution != null && !execution.isApplied()) {
        failedOrders.add(order);
      }
    }
    if (execution == null) {
      return;
    }
    newestSavedOrder = execution.height() > highestHeight ? order : newestSavedOrder;
    highestHeight = Math.max(highestHeight, execution.height());
    Execution.Block block = execution.block();
    if (block != null) {
      String previous = blockHashes.put(execution.height(), block.hash());
      hasConflictingReceipts |=
          !Objects.requireNonNullElse(previous, block.hash()).equals(block.hash());
    }
    if (!result.detail().isEmpty() && storedReceipts.size() < MAXIMUM_STORED_RECEIPT_COUNT) {
      storedReceipts.add(new StoredReceipt(order, result.detail()));
    }
  }
}
