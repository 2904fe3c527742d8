package org.zinnia.testbed.command;

import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.testbed.scenario.LifetimeGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "lifetime",
    description = "Print a random scenario of many epochs, for the run command.",
    footer = "  zinnia-testbed lifetime --seed 1 > /tmp/lifetime.json")
public final class LifetimeCommand extends BaseCommand {
  @Option(names = "--seed", required = true, description = "Determines the scenario.")
  private long seed;

  @Option(names = "--replicas", paramLabel = "COUNT", description = "Default: 7.")
  private int replicaCount = 7;

  @Option(
      names = "--episodes",
      paramLabel = "COUNT",
      description = "How many forks and replacements. Default: 4.")
  private int episodeCount = 4;

  @Override
  public Integer call() {
    InvalidDataException.require(
        episodeCount > 0, "--episodes is %d; expected at least 1", episodeCount);
    ObjectNode scenario = LifetimeGenerator.generateScenario(replicaCount, seed, episodeCount);
    printResult(scenario, scenario.toPrettyString().lines().toList());
    return ExitCodes.SUCCESS;
  }
}
