package org.zinnia.testbed.load;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.QueryClient;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.testbed.cluster.ClusterSpecification;
import org.zinnia.testbed.cluster.TestKeys;
import org.zinnia.testbed.scenario.ClusterShape;

/** The credentials of one shard's gateways, and the client runtime that they share. */
final class GatewayPool implements AutoCloseable {
  private static final int CONCURRENT_QUERY_COUNT = 128;

  private final ClusterShape shape;
  private final TestKeys keys;
  private final int[] gateways;
  private final ClientRuntime runtime;
  private final Map<Integer, Identity> identities = new HashMap<>();

  private record Identity(int gateway, Credentials credentials, long firstSequence) {}

  GatewayPool(ClusterSpecification specification, int[] gateways, ClientRuntime runtime) {
    shape = specification.shape();
    keys = new TestKeys(specification.keySeed());
    this.gateways = gateways;
    this.runtime = runtime;
  }

  /** Derives the keys and asks the cluster for each gateway's next sequence number. */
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

  EpochHistory getHistory() {
    return runtime.getHistory();
  }

  GatewayClient.Builder createClientBuilder(int gateway) {
    Identity identity = Objects.requireNonNull(identities.get(gateway));
    return GatewayClient.builder(runtime, identity.credentials)
        .setFirstSequence(identity.firstSequence);
  }

  QueryClient createQueryClient(int gateway) {
    return new QueryClient(runtime, Objects.requireNonNull(identities.get(gateway)).credentials);
  }

  @Override
  public void close() {
    runtime.close();
  }

  private Identity loadIdentity(int gateway) {
    Credentials credentials =
        new Credentials(shape.toGatewayId(gateway), keys.deriveKey(TestKeys.Role.GATEWAY, gateway));
    long firstSequence =
        new QueryClient(runtime, credentials)
            .getGateway(credentials.gatewayId()).getGatewaysList().stream()
                .flatMap(state -> state.getUsedSequencesList().stream())
                .mapToLong(Wire.Gateway.Interval::getEnd)
                .max()
                .orElse(0);
    return new Identity(gateway, credentials, firstSequence);
  }
}
