package org.zinnia.testbed.command;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.cluster.HistoryExporter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description =
        "Write the histories of this machine's replicas to DIRECTORY/records, for 'check'.",
    footer = "  zinnia-testbed cluster export --dir cluster --host a --entries")
final class ClusterExportCommand extends DetachedClusterCommand {
  @Option(
      names = "--entries",
      description = "Also export one replica's transfers. One machine must do so.")
  private boolean includesEntries;

  @Override
  public Integer call() throws IOException {
    int[] replicas = listReplicas();
    new HistoryExporter(getCluster(), getCluster().readSpecification().shape())
        .exportHistories(BankSet.of(replicas), includesEntries);
    Path directory = getCluster().getRecords().directory();
    printResult(
        createObject().put("replica_count", replicas.length).put("directory", directory.toString()),
        "Exported " + replicas.length + " histories to " + directory + ".");
    return ExitCodes.SUCCESS;
  }
}
