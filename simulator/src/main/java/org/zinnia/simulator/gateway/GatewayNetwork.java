package org.zinnia.simulator.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;

/** Connects the simulated client processes to the replicas' gateway APIs. */
public final class GatewayNetwork {
  private final Cluster cluster;
  private final RandomGenerator random;
  private final ResponseForger responseForger;
  private final Map<Host, ReplicaApi> apis = new HashMap<>();
  private double resetProbability;

  /** Its random choices do not consume those of the cluster. */
  public GatewayNetwork(Cluster cluster) {
    this.cluster = cluster;
    random = new SplittableRandom(~cluster.getOptions().seed());
    responseForger = new ResponseForger(cluster, random);
    resetProbability = random.nextBoolean() ? 0 : 0.1;
  }

  /** Stops the loss of connections. Malicious replicas continue to lie. */
  public void endFaults() {
    resetProbability = 0;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  Cluster getCluster() {
    return cluster;
  }

  ResponseForger getResponseForger() {
    return responseForger;
  }

  /** Returns whether the connection breaks before the next response arrives. */
  boolean drawReset() {
    return random.nextDouble() < resetProbability;
  }

  /** Returns null unless a process with the transport key of {@code replica} is reachable. */
  @Nullable Host findHost(ReplicaIdentity replica, int sideIndex) {
    return cluster.getHosts().stream()
        .filter(
            host ->
                host.getTransportKey().equals(replica.transportKey())
                    && isReachable(host, sideIndex))
        .findFirst()
        .orElse(null);
  }

  /** During a fork, a client reaches one side's honest replicas and their malicious peers. */
  boolean isReachable(Host host, int sideIndex) {
    List<Host> side = cluster.getGateways().get(sideIndex).getReachableHosts();
    return host.isRunning()
        && (side == null
            || side.contains(host)
            || (host.isMalicious() && !cluster.getNetwork().isCut(side.getFirst(), host)));
  }

  /** {@code host} must be running. A restart gives a new object. */
  ReplicaApi getApi(Host host) {
    return apis.compute(
        host,
        (_, api) -> api != null && api.replica == host.getReplica() ? api : new ReplicaApi(host));
  }
}
