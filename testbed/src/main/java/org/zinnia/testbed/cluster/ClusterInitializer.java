package org.zinnia.testbed.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.GenesisDocument;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.layout.TestKeys;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Scenario;

/** Creates the genesis, the keys and the node directories of a test cluster. */
public final class ClusterInitializer {
  private static final int CURRENCY = Currency.parseCode("USD");

  /** The free space below which a test replica refuses writes; a run checks its own needs first. */
  private static final long MINIMUM_FREE_BYTES = 64 << 20;

  private final ClusterSpecification specification;
  private final ClusterShape shape;
  private final TestKeys keys;

  public ClusterInitializer(ClusterSpecification specification) {
    this.specification = specification;
    shape = specification.shape();
    keys = new TestKeys(specification.keySeed());
  }

  /** Returns the node options that apply the timing scale of {@code scenario}. */
  public static Map<String, Object> createTimingOptions(Scenario scenario) {
    Map<String, Object> options = new TreeMap<>();
    if (scenario.timingScale() > 1) {
      ReplicaConfig defaults = ReplicaConfig.DEFAULT;
      Map.of(
              "block_interval_ms",
              defaults.blockIntervalMillis(),
              "batch_interval_ms",
              NodeConfig.DEFAULT_BATCH_INTERVAL_MILLIS)
          .forEach(
              (key, millis) ->
                  options.put(key, Math.round((double) millis * scenario.timingScale())));
      Map.of(
              "idle_block_interval_ms", defaults.idleBlockIntervalMillis(),
              "timeout_unit_ms", defaults.timeoutUnitMillis(),
              "gossip_interval_ms", defaults.gossipIntervalMillis(),
              "peer_timeout_ms", NodeConfig.DEFAULT_PEER_TIMEOUT_MILLIS)
          .forEach((key, millis) -> options.put(key, scenario.scaleTimeout(millis)));
    }
    return options;
  }

  /** {@code nodeOptions} are keys of node.toml for every replica. */
  public void createFiles(ClusterDirectory cluster, Map<String, Object> nodeOptions)
      throws IOException {
    for (Path path :
        List.of(
            cluster.getSpecificationFile(),
            cluster.getGenesisFile(),
            cluster.getReplicaRoot(),
            cluster.getRecords().directory())) {
      InvalidDataException.require(
          !Files.exists(path), "%s already exists; choose a new directory", path);
    }
    Files.createDirectories(cluster.getRecords().directory());
    Files.createDirectories(cluster.getLogDirectory());
    GenesisDocument genesis = GenesisDocument.of(createGenesis());
    for (int bank = 0; bank < shape.replicaCount(); bank++) {
      genesis = genesis.addApproval(keys.deriveKey(TestKeys.Role.ADMIN, bank));
    }
    Documents.write(cluster.getGenesisFile(), genesis);
    for (int replica = 0; replica < shape.replicaCount(); replica++) {
      NodeLayout.initialize(
          cluster.getReplicaDirectory(replica),
          cluster.getGenesisFile(),
          keys.deriveKey(TestKeys.Role.TRANSPORT, replica),
          keys.deriveKey(TestKeys.Role.REPLICA, replica),
          createNodeOptions(replica, nodeOptions));
    }
    writeClientKeys(cluster);
    DurableFiles.createFile(cluster.getSpecificationFile(), specification.formatJson());
  }

  /** Writes each bank's admin key and the key of its first gateway, for use with {@code zinnia}. */
  private void writeClientKeys(ClusterDirectory cluster) throws IOException {
    Path directory = Files.createDirectories(cluster.getKeyDirectory());
    for (int bank = 0; bank < shape.replicaCount(); bank++) {
      KeyFiles.write(
          directory.resolve("admin-" + bank + ".key"), keys.deriveKey(TestKeys.Role.ADMIN, bank));
      if (bank < shape.gatewayCount()) {
        KeyFiles.write(
            directory.resolve("gateway-" + bank + "-1.key"),
            keys.deriveKey(TestKeys.Role.GATEWAY, bank));
      }
    }
  }

  Genesis createGenesis() {
    List<Genesis.Gateway> gateways =
        IntStream.range(0, shape.gatewayCount())
            .parallel()
            .mapToObj(
                gateway ->
                    new Genesis.Gateway(
                        shape.toGatewayId(gateway), getPublicKey(TestKeys.Role.GATEWAY, gateway)))
            .sorted(Comparator.comparingInt(Genesis.Gateway::gatewayId))
            .toList();
    List<Genesis.AccountRange> accounts =
        IntStream.range(0, shape.replicaCount())
            .mapToObj(
                bank ->
                    new Genesis.AccountRange(
                        Ids.createAccountId(bank, 0),
                        shape.countAccounts(bank),
                        CURRENCY,
                        shape.openingBalance(),
                        0))
            .toList();
    return new Genesis(
        "Zinnia test cluster",
        IntStream.range(0, shape.replicaCount()).mapToObj(this::createMember).toList(),
        gateways,
        accounts,
        shape.retention());
  }

  private Member createMember(int bank) {
    ReplicaIdentity identity =
        new ReplicaIdentity(
            getPublicKey(TestKeys.Role.REPLICA, bank),
            getPublicKey(TestKeys.Role.TRANSPORT, bank),
            specification.getAddress(bank, ClusterSpecification.Endpoint.PEER),
            specification.getAddress(bank, ClusterSpecification.Endpoint.GATEWAY));
    // A location code that ends in 0 marks a test BIC.
    String bic = String.format(Locale.ROOT, "TESTZZZ0%03d", bank);
    return new Member("Test Bank " + bank, bic, getPublicKey(TestKeys.Role.ADMIN, bank), identity);
  }

  private Map<String, Object> createNodeOptions(int replica, Map<String, Object> overrides) {
    Map<String, Object> options = new TreeMap<>(specification.createListenOptions(replica));
    options.put("minimum_free_bytes", MINIMUM_FREE_BYTES);
    options.put("reserve_bytes", 0);
    if (specification.countColocatedReplicas(replica) > 1) {
      options.put("worker_threads", 0);
    }
    options.putAll(overrides);
    return options;
  }

  private PublicKey getPublicKey(TestKeys.Role role, int number) {
    return keys.deriveKey(role, number).getPublicKey();
  }
}
