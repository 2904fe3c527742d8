package org.zinnia.testbed.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.testbed.cluster.ClusterInitializer;
import org.zinnia.testbed.cluster.HistoryGenerator;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.ScenarioParser;
import org.zinnia.testbed.scenario.WanProfile;
import org.zinnia.testbed.store.TestObjectStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Create the genesis, keys and node directories of a test cluster.",
      "With --hosts, the same arguments give the same cluster on every machine."
    },
    footer = {
      "  zinnia-testbed cluster init --dir /tmp/cluster --replicas 7 --wan reference",
      "  zinnia-testbed cluster init --dir cluster --replicas 31 --gateways 4000 --hosts a,b,c,d,e"
    })
final class ClusterInitCommand extends BaseCommand {
  private static final int DEFAULT_HOST_BASE_PORT = 7500;

  @Mixin private ClusterOption clusterOption;

  @Option(
      names = "--replicas",
      paramLabel = "COUNT",
      description = "The number of banks, each with one replica.")
  private int replicaCount = 4;

  @Option(
      names = "--gateways",
      paramLabel = "COUNT",
      description = "The number of gateways over all banks.")
  private int gatewayCount = 128;

  @Option(
      names = "--accounts",
      paramLabel = "COUNT",
      description = "The number of accounts over all banks.")
  private int accountCount = 10_000;

  @Option(
      names = "--opening-balance",
      paramLabel = "AMOUNT",
      description = "Each account's balance, in cents.")
  private long openingBalance = 1_000_000;

  @Option(
      names = "--wan",
      paramLabel = "PROFILE",
      description = "The emulated network: none, reference, heavy-loss, harsh or a file.")
  private String wan = "none";

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "NAME",
      showDefaultValue = Visibility.NEVER,
      description = "The machines. Replica r runs on host r modulo their number.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The first of three ports for each replica. Default: a free range, or 7500 with --hosts.")
  private @Nullable Integer basePort;

  @Option(names = "--seed", paramLabel = "NUMBER", description = "Determines every private key.")
  private long keySeed = 1;

  @Option(
      names = "--history-bytes",
      paramLabel = "BYTES",
      description = "The size of a valid history to generate.")
  private long historyBytes;

  @Option(
      names = "--scenario",
      paramLabel = "FILE",
      description =
          "Take the counts, the balance, the history and the retention from this scenario.")
  private @Nullable Path scenarioFile;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "With --hosts: generate the history for this machine's replicas.")
  private @Nullable String host;

  @Option(
      names = "--archive-url",
      paramLabel = "URL",
      description =
          "The URL that 'zinnia-testbed store' has printed. It holds all but the end of a history.")
  private @Nullable String archiveUrl;

  @Mixin private NodeOptions nodeOptions;

  @Override
  public Integer call() throws IOException {
    ClusterShape shape =
        scenarioFile != null
            ? ScenarioParser.parseFile(scenarioFile).shape()
            : new ClusterShape(
                replicaCount, gatewayCount, accountCount, openingBalance, historyBytes);
    int firstPort =
        basePort != null
            ? basePort
            : hosts.isEmpty()
                ? ClusterSpecification.reserveBasePort(shape.replicaCount())
                : DEFAULT_HOST_BASE_PORT;
    ClusterSpecification specification =
        new ClusterSpecification(
            ClusterSpecification.FORMAT_VERSION,
            shape,
            WanProfile.load(wan, Path.of("")),
            hosts,
            firstPort,
            keySeed);
    ClusterDirectory cluster = clusterOption.getCluster();
    Map<String, Object> options = nodeOptions.getValues();
    Path credentialsFile = cluster.directory().resolve("archive-credentials");
    if (archiveUrl != null) {
      options.put("archive_url", archiveUrl);
      options.put("archive_credentials_file", credentialsFile.toString());
    }
    new ClusterInitializer(specification).createFiles(cluster, options);
    if (archiveUrl != null) {
      TestObjectStore.writeCredentials(credentialsFile);
    }
    if (hosts.isEmpty() || host != null) {
      HistoryGenerator.generateHistory(
          cluster, specification.findReplicas(host), this::printProgress);
    }
    String chainId = cluster.readGenesis().computeChainId().toHex();
    printResult(
        createObject()
            .put("chain_id", chainId)
            .put("genesis", cluster.getGenesisFile().toString())
            .put("key_directory", cluster.getKeyDirectory().toString())
            .put("base_port", firstPort),
        "Created " + shape.replicaCount() + " replicas of chain " + chainId + ".",
        "Genesis: " + cluster.getGenesisFile(),
        "Keys:    "
            + cluster.getKeyDirectory()
            + " (admin-B.key of bank B, gateway-B-1.key of gateway B:1)",
        "Next:    zinnia-testbed cluster start --dir "
            + cluster.directory()
            + (hosts.isEmpty() ? "" : " --host NAME"));
    return ExitCodes.SUCCESS;
  }
}
