package org.zinnia.simulator.gateway;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.SimulatedConsortium;

/**
 * A bank's application, whose hosts share an order table and two gateways. At random, they do all
 * that docs/gateway.md allows.
 */
public final class Payer implements AutoCloseable {
  /** What can happen besides one submission of an order and its receipt. */
  public enum Action {
    SUBMIT_FILE,
    REPEAT_KEY,
    CANCEL,
    /** Uses a new key after each earlier one has failed. */
    PAY_AGAIN,
    /** Uses a new key at any time, and relies on the reference. */
    REPEAT_REFERENCE,
    RESTART,
    WATCH_RECEIPT,
    REVOKE,
    MAKE_READ_ONLY,
    RECEIVE_REVERSAL,
    RECEIVE_DUPLICATE,
    RECEIVE_CONFLICT,
    /** Gets the receipt of the bank's other gateway. */
    RECEIVE_FOREIGN_RECEIPT,
    RECEIVE_TOO_OLD,
    RECEIVE_REFUSAL
  }

  private static final int HOST_COUNT = 3;
  private static final int MAXIMUM_TICK_MILLIS = 400;
  private static final int MAXIMUM_AMOUNT = 80;
  private static final int MAXIMUM_OPEN_COUNT = 12;
  private static final int MAXIMUM_FILE_SIZE = 24;
  private static final UUID NIL_REFERENCE = new UUID(0, 0);

  private final GatewayNetwork network;
  private final Cluster cluster;
  private final RandomGenerator random;
  private final int bank;
  private final List<PayerHost> hosts = new ArrayList<>();
  private final List<PaymentOrder> orders = new ArrayList<>();
  private final List<String> wrongAnswers = new ArrayList<>();

  /** The process that revokes or limits the first gateway, once it has started. */
  private @Nullable ClientProcess admin;

  private boolean isActive = true;

  public Payer(GatewayNetwork network) {
    this.network = network;
    cluster = network.getCluster();
    random = network.getRandom();
    bank = random.nextInt(SimulatedConsortium.TRADING_BANK_COUNT);
    for (int index = 0; index < HOST_COUNT; index++) {
      hosts.add(startHost(index));
    }
    scheduleTick();
  }

  /** From now on it only waits for results, and moves off a gateway that may not pay. */
  public void stopOrders() {
    isActive = false;
    for (int index = 0; index < HOST_COUNT && admin != null; index++) {
      if (hosts.get(index).getGatewayId() != getGatewayId(1)) {
        restartHost(index);
      }
    }
  }

  public int getBank() {
    return bank;
  }

  public List<PaymentOrder> getOrders() {
    return Collections.unmodifiableList(orders);
  }

  /** Describes each call and each key that has no result. */
  public List<String> listOpenRequests() {
    return Stream.concat(
            hosts.stream().flatMap(host -> host.listOpenCalls().stream()),
            orders.stream().flatMap(order -> order.listOpenKeys().stream()))
        .toList();
  }

  /** Returns the results that were wrong by the client's own knowledge. */
  public List<String> getWrongAnswers() {
    return Collections.unmodifiableList(wrongAnswers);
  }

  /** Asks as a new process that knows only the genesis, like a command. Null if it fails. */
  public @Nullable PaymentLookup lookUpPayment(Function<QueryClient, PaymentLookup> query) {
    ClientProcess command = new ClientProcess(network, () -> 0);
    QueryClient queries =
        new QueryClient(command.getRuntime(), ClientProcess.createCredentials(getGatewayId(1)));
    PaymentLookup lookup = command.callBlocking(() -> query.apply(queries));
    command.terminate();
    return lookup;
  }

  @Override
  public void close() {
    hosts.forEach(PayerHost::close);
  }

  private void scheduleTick() {
    cluster.getScheduler().scheduleAfter(random.nextInt(1, MAXIMUM_TICK_MILLIS), this::runTick);
  }

  private void runTick() {
    scheduleTick();
    for (int index = 0; index < HOST_COUNT; index++) {
      hosts.get(index).pollCalls();
      if (hosts.get(index).isRefused()) {
        restartHost(index);
      }
    }
    List<PaymentOrder> open =
        orders.stream().filter(order -> !order.listOpenKeys().isEmpty()).toList();
    open.forEach(this::resumeOrder);
    if (isActive) {
      runRandomAction(random.nextInt(HOST_COUNT), open);
    }
  }

  private void resumeOrder(PaymentOrder order) {
    for (String key : order.listOpenKeys()) {
      if (hosts.stream().noneMatch(host -> host.isFollowing(key))) {
        selectElement(hosts).startCall(PayerHost.Kind.SUBMIT, order, key);
      }
    }
  }

  private void runRandomAction(int hostIndex, List<PaymentOrder> open) {
    PayerHost host = hosts.get(hostIndex);
    int draw = random.nextInt(100);
    if (orders.isEmpty() || (draw < 30 && open.size() < MAXIMUM_OPEN_COUNT)) {
      submitOrders(host, draw < 2 ? random.nextInt(2, MAXIMUM_FILE_SIZE) : 1);
    } else if (draw < 85) {
      boolean isOpen = !open.isEmpty() && random.nextBoolean();
      repeatOrder(
          host,
          isOpen && random.nextBoolean() ? open.getLast() : selectElement(isOpen ? open : orders));
    } else if (draw < 92) {
      host.switchSide();
    } else if (draw < 99) {
      restartHost(hostIndex);
    } else if (admin == null && !cluster.getOptions().malicious().contains(bank)) {
      withdrawGateway(host);
    }
  }

  private void submitOrders(PayerHost host, int orderCount) {
    if (orderCount > 1) {
      host.recordAction(Action.SUBMIT_FILE, orderCount);
    }
    for (int count = 0; count < orderCount; count++) {
      Operation.Transfer transfer =
          new Operation.Transfer(
              Ids.createAccountId(bank, random.nextInt(SimulatedConsortium.ACCOUNTS_PER_BANK)),
              Ids.createAccountId(
                  random.nextInt(SimulatedConsortium.TRADING_BANK_COUNT),
                  random.nextInt(SimulatedConsortium.ACCOUNTS_PER_BANK)),
              1 + random.nextInt(random.nextBoolean() ? 5 : MAXIMUM_AMOUNT),
              random.nextInt(3) == 0 ? NIL_REFERENCE : new UUID(-1, orders.size()),
              random.nextInt(4) == 0 ? cluster.getWallClockMillis() + random.nextInt(3_000) : null);
      PaymentOrder order =
          new PaymentOrder(
              orders.size(), transfer, Instant.ofEpochMilli(cluster.getOrderTimeMillis()));
      orders.add(order);
      host.startCall(PayerHost.Kind.SUBMIT, order, order.getKeys().getFirst());
    }
  }

  private void repeatOrder(PayerHost host, PaymentOrder order) {
    String key = selectElement(order.getKeys());
    int draw = random.nextInt(10);
    if (order.hasFailed() && draw < 6) {
      host.recordAction(Action.PAY_AGAIN, order);
      host.startCall(PayerHost.Kind.SUBMIT, order, order.addKey());
    } else if (draw < 2 && !order.getTransfer().reference().equals(NIL_REFERENCE)) {
      host.recordAction(Action.REPEAT_REFERENCE, order);
      host.startCall(PayerHost.Kind.SUBMIT, order, order.addKey());
    } else if (draw < 5) {
      host.recordAction(Action.CANCEL, key);
      host.startCall(PayerHost.Kind.CANCEL, order, key);
    } else if (draw == 9 && order.findAnswer(key) != null) {
      host.startCall(PayerHost.Kind.CHANGE, order, key);
    } else {
      host.recordAction(Action.REPEAT_KEY, key);
      host.startCall(PayerHost.Kind.SUBMIT, order, key);
    }
  }

  private void restartHost(int index) {
    hosts.get(index).close();
    PayerHost host = startHost(index);
    hosts.set(index, host);
    host.recordAction(Action.RESTART, Ids.formatGatewayId(host.getGatewayId()));
    for (PaymentOrder order : orders) {
      Receipt saved = order.getSavedReceipt();
      for (String key : order.listOpenKeys()) {
        if (saved != null && saved.content().id().equals(EntryId.fromKey(key))) {
          host.recordAction(Action.WATCH_RECEIPT, key);
          host.startCall(PayerHost.Kind.WATCH, order, key);
        }
      }
    }
  }

  private PayerHost startHost(int index) {
    int gatewayIndex = admin == null ? random.nextInt(2) : 1;
    return new PayerHost(network, index, getGatewayId(gatewayIndex), wrongAnswers::add);
  }

  /** The hosts of the first gateway keep sending until they restart. */
  private void withdrawGateway(PayerHost host) {
    boolean isRevoking = random.nextBoolean();
    host.recordAction(isRevoking ? Action.REVOKE : Action.MAKE_READ_ONLY, getGatewayId(0));
    int sideIndex = random.nextInt(2);
    admin = new ClientProcess(network, () -> sideIndex);
    GatewayLimits readOnly =
        new GatewayLimits(
            1,
            GatewayLimits.Role.READ_ONLY,
            0,
            1,
            GatewayLimits.NO_LIMIT,
            GatewayLimits.NO_LIMIT,
            0);
    GatewayClient.builder(
            admin.getRuntime(), ClientProcess.createCredentials(Ids.createAdminId(bank)))
        .open()
        .submit(
            isRevoking
                ? new Operation.RevokeGateway(getGatewayId(0))
                : new Operation.LimitGateway(getGatewayId(0), readOnly));
  }

  public boolean hasGateway(int gatewayId) {
    return gatewayId == getGatewayId(0) || gatewayId == getGatewayId(1);
  }

  private int getGatewayId(int index) {
    return SimulatedConsortium.getLibraryGatewayId(bank, index);
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
