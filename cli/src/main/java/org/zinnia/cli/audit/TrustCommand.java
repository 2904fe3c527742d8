package org.zinnia.cli.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
import org.zinnia.protocol.document.RecordFile;
import org.zinnia.protocol.document.TrustAnchorDocument;
import org.zinnia.protocol.epoch.EpochHistory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "trust",
    description = "Maintain the trust anchor, which takes the place of the genesis file.",
    subcommands = {TrustCommand.Export.class, TrustCommand.Records.class},
    footer = "  zinnia trust export anchor.json --config bank0/node.toml")
public final class TrustCommand extends BaseCommand {

  /** A command that writes the newest epochs of a node or of the members. */
  abstract static class TrustVerb extends BaseCommand {
    @Parameters(paramLabel = "FILE", description = "The file to write.")
    Path file;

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

    abstract void writeHistory(EpochHistory history, Path trustedFile) throws IOException;

    @Override
    public final Integer call() throws IOException {
      NodeConfig config = configFile == null ? null : NodeConfig.read(configFile);
      Path trustedFile = genesisFile == null && config != null ? config.genesisFile() : genesisFile;
      if (trustedFile == null) {
        throw new CommandException(ExitCodes.USAGE, "expected --config or --genesis");
      }
      if (Files.exists(file) && Files.isSameFile(file, trustedFile)) {
        throw new CommandException(
            ExitCodes.USAGE, file + " is the trusted input; write the new anchor to another file");
      }
      writeHistory(fetchHistory(trustedFile, config), trustedFile);
      return ExitCodes.SUCCESS;
    }

    private static EpochHistory fetchHistory(Path trustedFile, @Nullable NodeConfig config)
        throws IOException {
      if (config == null) {
        try (ClientRuntime runtime = GenesisOption.createRuntime(trustedFile)) {
          return new QueryClient(runtime, null).listEpochs().loadAllRecords();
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

  @Command(
      name = "export",
      description = {
        "Write the genesis, the current committee and its addresses to one file.",
        "After epoch 8 the epoch records go to a second file, FILE.records.",
        "Every --genesis option accepts it. Export a new one after each epoch change."
      },
      footer = {
        "  zinnia trust export anchor.json --config bank0/node.toml",
        "  zinnia trust export anchor.json --genesis genesis.json"
      })
  static final class Export extends TrustVerb {
    @Override
    void writeHistory(EpochHistory history, Path trustedFile) throws IOException {
      TrustAnchorDocument anchor =
          TrustAnchorDocument.of(history, TrustAnchorDocument.readFile(trustedFile).approvals());
      String fingerprint = anchor.computeFingerprint().toHex();
      ObjectNode json =
          createObject()
              .put("file", file.toString())
              .put("chain_id", history.getChainId().toHex())
              .put("epoch", history.getEpoch())
              .put("seat_count", history.getCommittee().getSize())
              .put("fingerprint", fingerprint);
      List<String> lines = new ArrayList<>();
      lines.add(
          "Wrote %s: epoch %d with %d seats, fingerprint %s."
              .formatted(file, history.getEpoch(), history.getCommittee().getSize(), fingerprint));
      if (anchor.summary() != null) {
        // The records come first: they also serve the anchor that this command replaces.
        Documents.resolveOutput(file, TrustAnchorDocument.class);
        RecordFile records = RecordFile.ofAnchor(file);
        records.writeRecords(history);
        json.put("records_file", records.path().toString());
        lines.add(
            "Wrote %s. Keep it beside the anchor for nodes, and to verify files of other epochs."
                .formatted(records.path()));
      }
      Documents.write(file, anchor);
      lines.add("Compare the fingerprint with other banks before you use it as --genesis.");
      printResult(json, lines);
    }
  }

  @Command(
      name = "records",
      description = {
        "Write every epoch record to one file, for 'zinnia verify --records'.",
        "With it, the genesis file verifies a document of any epoch."
      },
      footer = "  zinnia trust records epochs.records --genesis genesis.json")
  static final class Records extends TrustVerb {
    @Override
    void writeHistory(EpochHistory history, Path trustedFile) throws IOException {
      new RecordFile(file).writeRecords(history);
      printResult(
          createObject()
              .put("file", file.toString())
              .put("chain_id", history.getChainId().toHex())
              .put("epoch", history.getEpoch()),
          "Wrote %s: %d epoch records.".formatted(file, history.getEpoch()));
    }
  }
}
