package org.zinnia.testbed.layout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.PortRanges;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.WanProfile;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The content of cluster.json. Equal specifications give the same genesis on every machine.
 *
 * @param hosts replica {@code r} runs on {@code hosts[r % hosts.size()]}; empty for one machine
 * @param basePort replica {@code r} listens on {@code basePort + 3r} and the two ports above it
 * @param keySeed determines every private key, so the keys protect nothing
 */
public record ClusterSpecification(
    int formatVersion,
    ClusterShape shape,
    WanProfile wan,
    List<String> hosts,
    int basePort,
    long keySeed) {
  public static final int FORMAT_VERSION = 1;
  public static final int PORTS_PER_REPLICA = 3;
  private static final String LOOPBACK = "127.0.0.1";
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  /** Ordinals are port offsets. */
  public enum Endpoint {
    PEER,
    GATEWAY,
    OPERATOR
  }

  public ClusterSpecification {
    InvalidDataException.require(
        formatVersion == FORMAT_VERSION,
        "format_version is %d, expected %d",
        formatVersion,
        FORMAT_VERSION);
    int maximumBasePort = 65_536 - PORTS_PER_REPLICA * shape.replicaCount();
    InvalidDataException.require(
        basePort >= 1024 && basePort <= maximumBasePort,
        "base port is %d; expected 1024 to %d",
        basePort,
        maximumBasePort);
    hosts.forEach(
        host ->
            InvalidDataException.require(
                host.matches("[A-Za-z0-9._-]+"),
                "host \"%s\" is no host name or IPv4 address",
                host));
  }

  static ClusterSpecification readFile(Path file) throws IOException {
    try {
      return MAPPER.readValue(Files.readAllBytes(file), ClusterSpecification.class);
    } catch (JacksonException exception) {
      throw new InvalidDataException(file + ": " + exception.getOriginalMessage());
    }
  }

  public byte[] formatJson() {
    return MAPPER.writeValueAsBytes(this);
  }

  public void requireShape(ClusterShape scenarioShape) {
    InvalidDataException.require(
        shape.equals(scenarioShape),
        "the scenario has %s, but the cluster has %s",
        scenarioShape,
        shape);
  }

  /** The last host, which has the fewest replicas, also runs the standbys. */
  public String getHost(int replica) {
    if (hosts.isEmpty()) {
      return LOOPBACK;
    }
    return replica < shape.replicaCount() ? hosts.get(replica % hosts.size()) : hosts.getLast();
  }

  /** Returns the replicas of {@code host}, which must be null exactly for a one-machine cluster. */
  public BankSet findReplicas(@Nullable String host) {
    if (hosts.isEmpty()) {
      InvalidDataException.require(
          host == null,
          "--host is %s, but the cluster was created without --hosts",
          String.valueOf(host));
      return shape.getAllBanks();
    }
    InvalidDataException.require(
        host != null && hosts.contains(host), "--host must be one of %s", hosts);
    return shape.getAllBanks().filter(replica -> getHost(replica).equals(host));
  }

  public String getAddress(int replica, Endpoint endpoint) {
    return formatAddress(
        endpoint == Endpoint.OPERATOR ? LOOPBACK : getHost(replica), replica, endpoint);
  }

  /** Returns the keys of node.toml that hold the listen addresses of {@code replica}. */
  public Map<String, Object> createListenOptions(int replica) {
    Map<String, Object> options = new LinkedHashMap<>();
    for (Endpoint endpoint : Endpoint.values()) {
      options.put(
          Event.formatName(endpoint) + "_listen_address", getListenAddress(replica, endpoint));
    }
    return options;
  }

  /**
   * Returns the specification from which the standbys take their addresses. On one machine, another
   * cluster may use the ports above this one's.
   */
  public ClusterSpecification findStandbyPorts(int highestReplica) throws IOException {
    int standbyBasePort = hosts.isEmpty() ? reserveBasePort(highestReplica + 1) : basePort;
    return new ClusterSpecification(formatVersion, shape, wan, hosts, standbyBasePort, keySeed);
  }

  /** A machine's own name can resolve to a loopback address, so replicas on hosts bind to all. */
  private String getListenAddress(int replica, Endpoint endpoint) {
    return formatAddress(
        hosts.isEmpty() || endpoint == Endpoint.OPERATOR ? LOOPBACK : "0.0.0.0", replica, endpoint);
  }

  /** Returns how many replicas share the machine of {@code replica}. */
  public int countColocatedReplicas(int replica) {
    return findReplicas(hosts.isEmpty() ? null : getHost(replica)).size();
  }

  private String formatAddress(String host, int replica, Endpoint endpoint) {
    return host + ":" + (basePort + PORTS_PER_REPLICA * replica + endpoint.ordinal());
  }

  /** Returns a base port at which {@code replicaCount} replicas can listen on this machine. */
  public static int reserveBasePort(int replicaCount) {
    return PortRanges.reservePorts(replicaCount * PORTS_PER_REPLICA);
  }
}
