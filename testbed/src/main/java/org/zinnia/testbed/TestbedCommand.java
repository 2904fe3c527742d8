package org.zinnia.testbed;

import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.testbed.command.CheckCommand;
import org.zinnia.testbed.command.ClusterCommand;
import org.zinnia.testbed.command.DemoCommand;
import org.zinnia.testbed.command.LifetimeCommand;
import org.zinnia.testbed.command.LoadCommand;
import org.zinnia.testbed.command.LookupCommand;
import org.zinnia.testbed.command.NextReleaseCommand;
import org.zinnia.testbed.command.RepeatCommand;
import org.zinnia.testbed.command.RunCommand;
import org.zinnia.testbed.command.SimulateCommand;
import org.zinnia.testbed.command.StoreCommand;
import picocli.CommandLine.Command;

/** The {@code zinnia-testbed} executable. */
@Command(
    name = "zinnia-testbed",
    description = "Runs Zinnia clusters under load and attack, and checks every promise.",
    footer = "  zinnia-testbed run scenarios/fork.json --output-dir /tmp/fork",
    subcommands = {
      DemoCommand.class,
      RunCommand.class,
      LifetimeCommand.class,
      ClusterCommand.class,
      StoreCommand.class,
      LoadCommand.class,
      LookupCommand.class,
      RepeatCommand.class,
      NextReleaseCommand.class,
      CheckCommand.class,
      SimulateCommand.class
    })
public final class TestbedCommand extends BaseCommand {
  public static void main(String[] arguments) {
    CommandRunner.runAndExit(new TestbedCommand(), arguments);
  }
}
