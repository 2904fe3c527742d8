package org.zinnia.promises.run;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.promises.client.Client;
import org.zinnia.promises.record.Event.Action;
import org.zinnia.promises.record.Order;
import org.zinnia.promises.record.Transfer;
import org.zinnia.protocol.entry.EntryId;

/** Sends new orders, repeats, cancels, lookups and reads through random clients. */
final class Workload {
  static final int ACCOUNTS_PER_BANK = 6;
  static final long OPENING_BALANCE = 20_000;

  private static final int TICK_MILLIS = 20;
  private static final int MAXIMUM_OPEN_ORDER_COUNT = 20_000;
  private static final int MAXIMUM_OPEN_HTTP_COUNT = 200;
  private static final int MAXIMUM_OPEN_READ_COUNT = 40;
  private static final int MAXIMUM_COMMAND_COUNT = 2;
  private static final int MAXIMUM_FILE_ROW_COUNT = 40;
  private static final List<Action> READS =
      List.of(
          Action.FIND_KEY,
          Action.FIND_KEY,
          Action.FIND_REFERENCE,
          Action.READ_BALANCE,
          Action.READ_BALANCE,
          Action.READ_BALANCE,
          Action.READ_PROVEN_BALANCE,
          Action.LIST_ACCOUNTS);

  private final Recorder recorder;
  private final Hosts hosts;
  private final RunOptions options;
  private final Random random;
  private final Controls controls;
  private final List<Order> orders = new ArrayList<>();
  private List<Order> lastFile = List.of();
  private List<Client> orderClients = List.of();
  private List<Client> readClients = List.of();

  /** The index of the library host that sends the busy rate, or -1. */
  private int busyHost = -1;

  Workload(Recorder recorder, Hosts hosts, RunOptions options) {
    this.recorder = recorder;
    this.hosts = hosts;
    this.options = options;
    random = new Random(options.seed());
    controls = new Controls(recorder, hosts, options.replicaCount(), random);
  }

  /** Returns when the thread is interrupted. */
  void sendLoad() {
    try {
      for (long tick = 0; ; tick++) {
        Thread.sleep(TICK_MILLIS);
        if (tick % (8_000 / TICK_MILLIS) == 0) {
          busyHost = random.nextBoolean() ? random.nextInt(hosts.libraries.size()) : -1;
        }
        if (tick % (500 / TICK_MILLIS) == 0) {
          controls.sendChanges();
        }
        sendTick();
      }
    } catch (InterruptedException _) {
      // The load has ended.
    }
  }

  /** Call this after {@link #sendLoad} has returned. */
  void endRestrictions() {
    controls.endRestrictions();
  }

  /** Presents up to {@code count} random stored receipts, which may be old or displaced. */
  void watchStoredReceipts(int count) {
    List<Recorder.StoredReceipt> receipts = new ArrayList<>(recorder.listStoredReceipts());
    Collections.shuffle(receipts, random);
    for (Recorder.StoredReceipt receipt : receipts.subList(0, Math.min(count, receipts.size()))) {
      sendOrder(select(hosts.libraries), Action.WATCH_RECEIPT, receipt.order(), receipt.encoded());
    }
  }

  private void sendTick() {
    selectClients();
    if (orderClients.isEmpty()) {
      return;
    }
    for (int index = random.nextInt(3); index > 0; index--) {
      Client client = select(orderClients);
      int bank = client == hosts.httpGateway ? hosts.banks.getFirst() : select(hosts.banks);
      if (client == hosts.commands && random.nextBoolean()) {
        sendFile(bank);
      } else if (hosts.libraries.contains(client) && random.nextInt(3) == 0) {
        sendNewOrder(client, bank, Integer.toString(controls.getGatewayIndex(bank)));
      } else {
        sendNewOrder(client, bank, "");
      }
    }
    if (busyHost >= 0 && orderClients.contains(hosts.libraries.get(busyHost))) {
      for (int index = 0; index < options.busyRate() * TICK_MILLIS / 1000; index++) {
        sendNewOrder(hosts.libraries.get(busyHost), hosts.banks.getFirst(), "");
      }
    }
    if (orders.isEmpty()) {
      return;
    }
    if (random.nextBoolean()) {
      sendVariant(selectRecent(orders), select(orderClients));
    }
    for (Order failed : recorder.takeFailedOrders()) {
      if (random.nextInt(4) == 0) {
        sendUnderNewKey(failed, select(hosts.libraries), failed.transfer().amount());
      }
    }
    if (!readClients.isEmpty()) {
      sendRead(select(readClients));
    }
    if (!hosts.isForkIsolated && random.nextInt(10) == 0) {
      watchStoredReceipts(1);
    }
  }

  /** Omits each client that has too many open requests. A command is a whole process. */
  private void selectClients() {
    orderClients = new ArrayList<>();
    readClients = new ArrayList<>();
    for (Client client : hosts.listClients()) {
      var open = recorder.listOpenRequests(client);
      if (client == hosts.commands
          && (open.size() >= MAXIMUM_COMMAND_COUNT || random.nextInt(20) > 0)) {
        continue;
      }
      long orderCount =
          open.stream().filter(request -> request.action().isFollowedUntilFinal()).count();
      if (orderCount
          < (client == hosts.httpGateway ? MAXIMUM_OPEN_HTTP_COUNT : MAXIMUM_OPEN_ORDER_COUNT)) {
        orderClients.add(client);
      }
      if (open.size() - orderCount < MAXIMUM_OPEN_READ_COUNT) {
        readClients.add(client);
      }
    }
  }

  private void sendNewOrder(Client client, int bank, String argument) {
    Order order = addNewOrder(bank, System.currentTimeMillis());
    sendOrder(client, Action.SUBMIT, order, argument);
    if (random.nextInt(8) == 0) {
      sendVariant(order, select(hosts.libraries));
    }
  }

  /** Submits a new payment file, or the last one again. */
  private void sendFile(int bank) {
    if (lastFile.isEmpty() || random.nextInt(3) > 0) {
      long nowMillis = System.currentTimeMillis();
      lastFile =
          Stream.generate(() -> addNewOrder(bank, nowMillis))
              .limit(1 + random.nextInt(MAXIMUM_FILE_ROW_COUNT))
              .toList();
    }
    // A kill of the host must not come between two rows.
    synchronized (recorder) {
      for (Order order : lastFile) {
        sendOrder(hosts.commands, Action.SUBMIT, order, Integer.toString(lastFile.size()));
      }
    }
  }

  private Order addNewOrder(int bank, long nowMillis) {
    Long deadlineMillis =
        random.nextInt(12) == 0 ? nowMillis + select(List.of(-500, 60, 300, 2000, 8000)) : null;
    // An order is not created after its deadline.
    return addOrder(
        nowMillis - 500,
        new Transfer(
            selectAccount(bank),
            selectAccount(select(hosts.banks)),
            1 + random.nextInt(random.nextInt(6) == 0 ? 15_000 : 500),
            new UUID(random.nextLong(), random.nextLong()).toString(),
            deadlineMillis));
  }

  /** Repeats or cancels {@code order}, or reuses its key or its reference for another one. */
  private void sendVariant(Order order, Client client) {
    long amount = order.transfer().amount();
    switch (random.nextInt(10)) {
      case 0, 1, 2 -> sendOrder(client, Action.CANCEL, order, "");
      case 3, 4 -> sendUnderNewKey(order, client, amount);
      case 5 -> sendUnderNewKey(order, client, amount + 1);
      case 6 ->
          sendOrder(
              client,
              Action.SUBMIT,
              new Order(
                  order.key(), order.id(), order.createdMillis(), copyTransfer(order, amount + 1)),
              "");
      default -> sendOrder(client, Action.SUBMIT, order, "");
    }
  }

  /** Keeps the creation time, so the reference must be paid once even beyond the retention. */
  private void sendUnderNewKey(Order order, Client client, long amount) {
    sendOrder(
        client, Action.SUBMIT, addOrder(order.createdMillis(), copyTransfer(order, amount)), "");
  }

  private void sendRead(Client client) {
    Action action = select(READS);
    int bank = select(hosts.banks);
    boolean isLibrary = hosts.libraries.contains(client);
    Integer replica = isLibrary && random.nextBoolean() ? select(hosts.honestReplicas) : null;
    if (action == Action.FIND_KEY || action == Action.FIND_REFERENCE) {
      Order order = selectRecent(orders);
      sendIfSupported(client, action, getBank(order), order, replica, "");
    } else {
      sendIfSupported(client, action, bank, null, replica, selectAccount(bank));
    }
    sendIfSupported(client, Action.READ_STATUS, bank, null, select(hosts.honestReplicas), "");
  }

  private void sendOrder(Client client, Action action, Order order, String argument) {
    sendIfSupported(client, action, getBank(order), order, null, argument);
  }

  private void sendIfSupported(
      Client client,
      Action action,
      int bank,
      @Nullable Order order,
      @Nullable Integer replica,
      String argument) {
    if (client.supportsAction(action, bank)) {
      recorder.sendRequest(client, action, bank, order, replica, argument);
    }
  }

  private Order addOrder(long createdMillis, Transfer transfer) {
    String key = "order " + orders.size() + "/%";
    String id = Transfer.parseBank(transfer.debit()) + "/" + EntryId.fromKey(key).toHex();
    orders.add(new Order(key, id, createdMillis, transfer));
    return orders.getLast();
  }

  static int getBank(Order order) {
    return Transfer.parseBank(order.transfer().debit());
  }

  private static Transfer copyTransfer(Order order, long amount) {
    Transfer transfer = order.transfer();
    return new Transfer(
        transfer.debit(),
        transfer.credit(),
        amount,
        transfer.reference(),
        transfer.deadlineMillis());
  }

  private String selectAccount(int bank) {
    return bank + ":" + random.nextInt(1 + random.nextInt(ACCOUNTS_PER_BANK));
  }

  private <T> T select(List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  /** Returns any element, or one whose distance from the end is log-uniform. */
  private <T> T selectRecent(List<T> candidates) {
    return random.nextInt(4) == 0
        ? select(candidates)
        : candidates.get(
            candidates.size() - (int) Math.pow(candidates.size(), random.nextDouble()));
  }
}
