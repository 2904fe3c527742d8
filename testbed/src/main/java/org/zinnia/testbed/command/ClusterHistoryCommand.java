package org.zinnia.testbed.command;

import java.io.IOException;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.testbed.cluster.HistoryParts;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "history",
    description = {
      "Generate one machine's share of the history into the cluster's object store.",
      "Run all shards at the same time, each after 'cluster init --hosts' without --host."
    },
    footer = "  zinnia-testbed cluster history --dir cluster --shard 0 --shards 12")
final class ClusterHistoryCommand extends BaseCommand {
  @Mixin private ClusterOption clusterOption;

  @Option(names = "--shard", paramLabel = "INDEX", description = "This machine's share, from 0.")
  private int shardIndex;

  @Option(names = "--shards", paramLabel = "COUNT", description = "The number of machines.")
  private int shardCount = 1;

  @Override
  public Integer call() throws IOException {
    int partCount =
        HistoryParts.create(clusterOption.getCluster())
            .generateParts(shardIndex, shardCount, this::printProgress);
    printResult(
        createObject().put("part_count", partCount),
        "Stored " + partCount + " parts of the history.");
    return ExitCodes.SUCCESS;
  }
}
