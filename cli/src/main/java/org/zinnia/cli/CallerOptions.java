package org.zinnia.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;
import picocli.CommandLine.Option;

/** The options that name a chain, and the gateway or admin identity that calls its replicas. */
final class CallerOptions {
  @Option(
      names = "--genesis",
      required = true,
      paramLabel = "FILE",
      description = "The genesis file.")
  private Path genesisFile;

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

  int getGatewayId() {
    return IdParser.parseGatewayId(gateway);
  }

  ClientRuntime createRuntime() throws IOException {
    return new ClientRuntime(Documents.readGenesis(genesisFile));
  }

  QueryClient createQueryClient(ClientRuntime runtime) throws IOException {
    QueryClient client = new QueryClient(runtime, readCredentials());
    return replicaBank == null ? client : client.atBank(replicaBank);
  }

  /** The journal is beside the key file unless {@code journalDirectory} is given. */
  GatewayClient openGatewayClient(
      ClientRuntime runtime, @Nullable Path journalDirectory, long firstSequence)
      throws IOException {
    return GatewayClient.builder(runtime, readCredentials())
        .setJournalDirectory(
            journalDirectory == null ? Path.of(keyFile + ".journal") : journalDirectory)
        .setFailoverOrder(
            List.of(Objects.requireNonNullElse(replicaBank, Ids.getGatewayBank(getGatewayId()))))
        .setFirstSequence(firstSequence)
        .open();
  }

  long findNextSequence(ClientRuntime runtime) throws IOException {
    return new QueryClient(runtime, readCredentials()).findNextSequence(getGatewayId());
  }

  private Credentials readCredentials() throws IOException {
    return new Credentials(getGatewayId(), KeyFiles.read(keyFile));
  }
}
