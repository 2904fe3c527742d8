package org.zinnia.cli.option;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name a chain, and the gateway or admin identity that calls its replicas. */
public final class CallerOptions {
  @Mixin private GenesisOption genesis;

  @Option(
      names = "--gateway",
      required = true,
      paramLabel = "BANK:INDEX",
      description = "The caller. Index 0 is the bank's admin.")
  private String gateway;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "The caller's private key.")
  private Path keyFile;

  @Option(
      names = "--replica",
      paramLabel = "BANK",
      description = "Read only from, and submit first to, this bank's replica.")
  private @Nullable Integer replicaBank;

  public int getGatewayId() {
    return IdParser.parseGatewayId(gateway);
  }

  /** Returns these options without --replica, for a read that decides whether money moves. */
  public CallerOptions withAllReplicas() {
    CallerOptions options = new CallerOptions();
    options.genesis = genesis;
    options.gateway = gateway;
    options.keyFile = keyFile;
    return options;
  }

  public ClientRuntime createRuntime() throws IOException {
    return genesis.createRuntime();
  }

  public QueryClient createQueryClient(ClientRuntime runtime) throws IOException {
    QueryClient client = new QueryClient(runtime, readCredentials());
    if (replicaBank == null) {
      return client;
    }
    // The selected replica may be an excluded one, which hides the newer epoch.
    client.listEpochs();
    return client.atBank(replicaBank);
  }

  public GatewayClient.Builder createClientBuilder(ClientRuntime runtime) throws IOException {
    return GatewayClient.builder(runtime, readCredentials())
        .setFailoverOrder(
            List.of(Objects.requireNonNullElse(replicaBank, Ids.getGatewayBank(getGatewayId()))));
  }

  /** Returns how many replicas must confirm what has no proof. --replica trusts one. */
  public int countRequiredReplicas(ClientRuntime runtime) {
    return replicaBank == null
        ? Thresholds.getFaultBound(runtime.getHistory().getCommittee().getSize()) + 1
        : 1;
  }

  /** Like {@link #countRequiredReplicas}, where a claim and its denial must not both count. */
  public int countMajority(ClientRuntime runtime) {
    return listReplicas(runtime).size() / 2 + 1;
  }

  /** Starts at the caller's own bank, so that the banks do not all ask the same replicas. */
  public List<Integer> listReplicas(ClientRuntime runtime) {
    if (replicaBank != null) {
      return List.of(replicaBank);
    }
    int ownBank = Ids.getGatewayBank(getGatewayId());
    return runtime.getHistory().getCommittee().getSeats().keySet().stream()
        .sorted(Comparator.comparing(bank -> bank < ownBank))
        .toList();
  }

  private Credentials readCredentials() throws IOException {
    return new Credentials(getGatewayId(), KeyFiles.read(keyFile));
  }
}
