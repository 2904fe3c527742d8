package org.zinnia.testbed.command;

import java.io.IOException;
import org.zinnia.cli.base.ExitCodes;
import picocli.CommandLine.Command;

@Command(
    name = "status",
    description = "Show each replica's state and addresses. Exits with 3 if one is not running.",
    footer = "  zinnia-testbed cluster status --dir /tmp/cluster")
final class ClusterStatusCommand extends DetachedClusterCommand {
  @Override
  public Integer call() throws IOException {
    return printStatuses() ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
  }
}
