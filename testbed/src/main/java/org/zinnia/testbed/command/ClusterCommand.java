package org.zinnia.testbed.command;

import org.zinnia.cli.base.BaseCommand;
import picocli.CommandLine.Command;

@Command(
    name = "cluster",
    description = "Manage a test cluster on this machine or on several.",
    footer = {
      "  zinnia-testbed cluster init --dir /tmp/cluster --replicas 4",
      "  zinnia-testbed cluster start --dir /tmp/cluster"
    },
    subcommands = {
      ClusterInitCommand.class,
      ClusterHistoryCommand.class,
      ClusterStartCommand.class,
      ClusterStatusCommand.class,
      ClusterStopCommand.class,
      ClusterPlayCommand.class,
      ClusterExportCommand.class
    })
public final class ClusterCommand extends BaseCommand {}
