package org.zinnia.testbed.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.layout.TestKeys;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Order;
import org.zinnia.testbed.scenario.Scenario;
import org.zinnia.testbed.wan.NetworkState;

/** The credentials of one shard's gateways, and the client runtimes that they share. */
final class GatewayPool implements AutoCloseable {
  private static final int CONCURRENT_QUERY_COUNT = 128;
  private static final int ATTEMPT_COUNT = 120;
  private static final long RETRY_MILLIS = 1000;

  private final ClusterShape shape;
  private final TestKeys keys;
  private final int[] gateways;
  private final Map<Integer, ClientRuntime> runtimeByGateway = new HashMap<>();
  private final List<ClientRuntime> runtimes = new ArrayList<>();
  private final Map<Integer, Identity> identities = new HashMap<>();

  private record Identity(int gateway, Credentials credentials, AtomicLong nextOrderNumber) {}

  /** {@code runtimeFactory} takes the share of the gateways that the runtime will serve. */
  GatewayPool(
      ClusterSpecification specification,
      Scenario scenario,
      int[] gateways,
      DoubleFunction<ClientRuntime> runtimeFactory) {
    shape = specification.shape();
    keys = new TestKeys(specification.keySeed());
    this.gateways = gateways;
    // A runtime's cache would carry one side's certificates to the other, and expose the fork.
    Map<List<Boolean>, List<Integer>> groups =
        Arrays.stream(gateways)
            .boxed()
            .collect(Collectors.groupingBy(gateway -> listSides(scenario, gateway)));
    for (List<Integer> group : groups.values()) {
      runtimes.add(runtimeFactory.apply((double) group.size() / gateways.length));
      group.forEach(gateway -> runtimeByGateway.put(gateway, runtimes.getLast()));
    }
  }

  /** Derives the keys and asks the cluster for each gateway's next order number. */
  void loadIdentities() throws InterruptedException, ExecutionException {
    ExecutorService executor =
        Executors.newFixedThreadPool(CONCURRENT_QUERY_COUNT, Thread.ofVirtual().factory());
    try {
      List<Future<Identity>> results =
          Arrays.stream(gateways)
              .mapToObj(gateway -> executor.submit(() -> loadIdentity(gateway)))
              .toList();
      for (Future<Identity> result : results) {
        identities.put(result.get().gateway, result.get());
      }
    } finally {
      executor.shutdownNow();
    }
  }

  int[] getGateways() {
    return gateways;
  }

  /** Returns the longest history that any gateway has verified. */
  EpochHistory getHistory() {
    return runtimes.stream()
        .map(ClientRuntime::getHistory)
        .max(Comparator.comparingInt(EpochHistory::getEpoch))
        .orElseThrow();
  }

  GatewayClient.Builder createClientBuilder(int gateway) {
    Identity identity = Objects.requireNonNull(identities.get(gateway));
    return GatewayClient.builder(getRuntime(gateway), identity.credentials);
  }

  Order createOrder(int gateway) {
    return new Order(gateway, getNextOrderNumber(gateway).getAndIncrement());
  }

  /** Returns the order that is {@code age} before the gateway's last one. It need not exist. */
  Order getRecentOrder(int gateway, int age) {
    return new Order(gateway, getNextOrderNumber(gateway).get() - 1 - age);
  }

  QueryClient createQueryClient(int gateway) {
    return new QueryClient(
        getRuntime(gateway), Objects.requireNonNull(identities.get(gateway)).credentials);
  }

  /** {@code gatewayId} may belong to another shard. */
  QueryClient createOwnerClient(int gatewayId) {
    return new QueryClient(
        getRuntime(gateways[0]), deriveCredentials(shape.toGatewayNumber(gatewayId)));
  }

  /** Returns whether some gateways have stopped, because an epoch has two successors. */
  boolean hasEpochConflict() {
    return runtimes.stream().anyMatch(runtime -> runtime.findEpochConflict() != null);
  }

  @Override
  public void close() {
    runtimes.forEach(ClientRuntime::close);
  }

  private AtomicLong getNextOrderNumber(int gateway) {
    return Objects.requireNonNull(identities.get(gateway)).nextOrderNumber;
  }

  private Credentials deriveCredentials(int gateway) {
    return new Credentials(
        shape.toGatewayId(gateway), keys.deriveKey(TestKeys.Role.GATEWAY, gateway));
  }

  private ClientRuntime getRuntime(int gateway) {
    return Objects.requireNonNull(runtimeByGateway.get(gateway));
  }

  private List<Boolean> listSides(Scenario scenario, int gateway) {
    return scenario.listForks().stream()
        .map(fork -> NetworkState.isOnSecondSide(fork, shape.toGatewayId(gateway)))
        .toList();
  }

  /** Retries, because the first connections to a cluster that has just started can time out. */
  private Identity loadIdentity(int gateway) throws InterruptedException {
    Credentials credentials = deriveCredentials(gateway);
    QueryClient client = new QueryClient(getRuntime(gateway), credentials);
    for (int attempt = 1; ; attempt++) {
      try {
        return new Identity(
            gateway, credentials, new AtomicLong(findUnusedNumber(client, gateway)));
      } catch (UnavailableException exception) {
        if (attempt == ATTEMPT_COUNT) {
          throw exception;
        }
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }

  /** Searches past the orders of the generated history and of earlier loads. */
  private long findUnusedNumber(QueryClient client, int gateway) {
    LongPredicate isUsed =
        number -> client.findPayment(new Order(gateway, number).computeId()).receipt() != null;
    long used = shape.getHistoryOrderCount() - 1;
    long step = 1;
    for (; isUsed.test(used + step); step *= 2) {
      used += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      used += isUsed.test(used + step) ? step : 0;
    }
    return used + 1;
  }
}
