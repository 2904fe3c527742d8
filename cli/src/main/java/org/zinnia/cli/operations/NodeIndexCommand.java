package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.ConfigOption;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.storage.PaymentIndexBuild;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "index",
    description = {
      "Build the index of payments beside a running node of version 0.3.0 or earlier, which shortens the upgrade's outage.",
      "Run it as the node's user. A later run continues where this one ends.",
      "Exit code 0: the index covers the whole log. 3: it lacks blocks, or a node of this version is running."
    },
    footer = "  zinnia node index --config bank0/node.toml --output ready-0.json")
final class NodeIndexCommand extends BaseCommand {
  @Mixin private ConfigOption configOption;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "If the index is complete, create this file for 'zinnia node check-upgrade'.")
  private @Nullable Path outputFile;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = configOption.readConfig();
    printProgress("Reading the blocks of " + config.dataDirectory());
    PaymentIndexBuild.Result result =
        PaymentIndexBuild.buildIndex(config.dataDirectory(), config.archive());
    if (outputFile != null && result.isComplete()) {
      UpgradeReadiness.sign(
              Documents.readAnchor(config.genesisFile()).getChainId(),
              result.tipHeight(),
              KeyFiles.read(config.transportKeyFile()))
          .writeFile(outputFile);
    }
    printResult(
        createObject()
            .put("complete", result.isComplete())
            .put("lowest_height", result.lowestHeight())
            .put("height", result.tipHeight())
            .put("key_count", result.keyCount()),
        "The index has %d keys of the heights %d to %d.%s"
            .formatted(
                result.keyCount(),
                result.lowestHeight(),
                result.tipHeight(),
                result.isComplete()
                    ? ""
                    : " The node lacks the earlier blocks, or its archive does not supply them."));
    return result.isComplete() ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
  }
}
