package org.zinnia.cli.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.TrustAnchorDocument;
import org.zinnia.protocol.epoch.EpochHistory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "trust",
    description = "Maintain the trust anchor, which takes the place of the genesis file.",
    subcommands = TrustCommand.Export.class,
    footer = "  zinnia trust export anchor.json --config bank0/node.toml")
public final class TrustCommand extends BaseCommand {

  @Command(
      name = "export",
      description = {
        "Write the genesis, every epoch record and the current addresses to one file.",
        "Every --genesis option accepts it. Export a new one after each epoch change."
      },
      footer = {
        "  zinnia trust export anchor.json --config bank0/node.toml",
        "  zinnia trust export anchor.json --genesis genesis.json"
      })
  static final class Export extends BaseCommand {
    @Parameters(paramLabel = "FILE", description = "The file to write.")
    private Path file;

    @Option(
        names = "--config",
        paramLabel = "FILE",
        description = "Take the epoch records from this node's data, running or stopped.")
    private @Nullable Path configFile;

    @Option(
        names = "--genesis",
        paramLabel = "FILE",
        description =
            "The genesis file or an earlier anchor. Without --config, the members are asked.")
    private @Nullable Path genesisFile;

    @Override
    public Integer call() throws IOException {
      NodeConfig config = configFile == null ? null : NodeConfig.read(configFile);
      Path trustedFile = genesisFile == null && config != null ? config.genesisFile() : genesisFile;
      if (trustedFile == null) {
        throw new CommandException(ExitCodes.USAGE, "expected --config or --genesis");
      }
      if (Files.exists(file) && Files.isSameFile(file, trustedFile)) {
        throw new CommandException(
            ExitCodes.USAGE, file + " is the trusted input; write the new anchor to another file");
      }
      EpochHistory history = fetchHistory(trustedFile, config);
      TrustAnchorDocument anchor =
          TrustAnchorDocument.of(history, TrustAnchorDocument.readFile(trustedFile).approvals());
      Documents.write(file, anchor);
      String fingerprint = anchor.computeFingerprint().toHex();
      printResult(
          createObject()
              .put("file", file.toString())
              .put("chain_id", history.getChainId().toHex())
              .put("epoch", history.getEpoch())
              .put("seat_count", history.getCommittee().getSize())
              .put("fingerprint", fingerprint),
          "Wrote %s: epoch %d with %d seats, fingerprint %s."
              .formatted(file, history.getEpoch(), history.getCommittee().getSize(), fingerprint),
          "Compare the fingerprint with other banks before you use it as --genesis.");
      return ExitCodes.SUCCESS;
    }

    private static EpochHistory fetchHistory(Path trustedFile, @Nullable NodeConfig config)
        throws IOException {
      if (config == null) {
        try (ClientRuntime runtime = GenesisOption.createRuntime(trustedFile)) {
          return new QueryClient(runtime, null).listEpochs();
        }
      }
      try (StoredChain chain =
          StoredChain.open(
              config.dataDirectory(),
              config.archive(),
              NodeLayout.readTrustedHistory(config, Documents.readAnchor(trustedFile)))) {
        return chain.newestHistory();
      }
    }
  }
}
