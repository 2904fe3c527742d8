package org.zinnia.cli.option;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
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

  /** A read that needs all its answers from one replica. */
  @FunctionalInterface
  public interface ReplicaRead<T> {
    T readFrom(QueryClient client, int replicaBank) throws IOException, InterruptedException;
  }

  public int getGatewayId() {
    return IdParser.parseGatewayId(gateway);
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

  /**
   * Runs {@code read} at the caller's own replica, and from the start at each other one until one
   * completes it. An event feed that fails over by itself repeats events and keeps its cursor.
   */
  public <T> T readFromOneReplica(ClientRuntime runtime, ReplicaRead<T> read)
      throws IOException, InterruptedException {
    QueryClient client = new QueryClient(runtime, readCredentials());
    List<String> failures = new ArrayList<>();
    for (int bank : listReplicas(runtime)) {
      try {
        return read.readFrom(client.atBank(bank), bank);
      } catch (UnavailableException | CommandException exception) {
        failures.add(exception.getMessage());
      }
    }
    throw new CommandException(ExitCodes.UNAVAILABLE, failures.getFirst());
  }

  public GatewayClient.Builder createClientBuilder(ClientRuntime runtime) throws IOException {
    return GatewayClient.builder(runtime, readCredentials())
        .setFailoverOrder(
            List.of(Objects.requireNonNullElse(replicaBank, Ids.getGatewayBank(getGatewayId()))));
  }

  public Path getDefaultJournal() {
    return Path.of(keyFile + ".journal");
  }

  private List<Integer> listReplicas(ClientRuntime runtime) {
    if (replicaBank != null) {
      return List.of(replicaBank);
    }
    int ownBank = Ids.getGatewayBank(getGatewayId());
    return runtime.getHistory().getCommittee().getSeats().keySet().stream()
        .sorted(Comparator.comparing(bank -> bank != ownBank))
        .toList();
  }

  private Credentials readCredentials() throws IOException {
    return new Credentials(getGatewayId(), KeyFiles.read(keyFile));
  }
}
