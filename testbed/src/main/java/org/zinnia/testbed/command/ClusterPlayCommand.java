package org.zinnia.testbed.command;

import java.nio.file.Path;
import java.util.List;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.cluster.HistoryExporter;
import org.zinnia.testbed.cluster.ReplicaGroup;
import org.zinnia.testbed.cluster.ReplicaLauncher;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.run.RunProgress;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.EventPlayer;
import org.zinnia.testbed.scenario.Scenario;
import org.zinnia.testbed.scenario.ScenarioParser;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "play",
    description = {
      "Start this machine's replicas and play their part of a scenario's events.",
      "When the scenario's drain_s is over, stop them and export their histories."
    },
    footer =
        "  zinnia-testbed cluster play --dir cluster --host a --scenario fork.json --start-time T")
final class ClusterPlayCommand extends BaseCommand {
  /** The checker needs a status sample from after the last load shard has finished. */
  private static final long FINAL_SAMPLE_MICROS = 5_000_000;

  private static final long PROGRESS_INTERVAL_MICROS = 5_000_000;

  @Mixin private ClusterOption clusterOption;
  @Mixin private HostOption hostOption;

  @Option(names = "--scenario", required = true, paramLabel = "FILE", description = "The scenario.")
  private Path scenarioFile;

  @Option(
      names = "--start-time",
      required = true,
      paramLabel = "TIME",
      description = StartTime.DESCRIPTION,
      showDefaultValue = Visibility.NEVER)
  private long startSeconds;

  @Override
  public Integer call() throws Exception {
    ClusterDirectory cluster = clusterOption.getCluster();
    ClusterSpecification specification = cluster.readSpecification();
    Scenario scenario = ScenarioParser.parseFile(scenarioFile);
    specification.requireShape(scenario.shape());
    long startMicros = StartTime.toMicros(startSeconds);
    BankSet running;
    List<String> crashes;
    try (ReplicaGroup replicas =
        new ReplicaGroup(
            new ReplicaLauncher(cluster, specification),
            hostOption.findReplicas(specification),
            scenario.getMaliciousMachines())) {
      playEvents(scenario, startMicros, replicas);
      running = replicas.getRunningHonestReplicas();
      crashes = replicas.listCrashes();
    }
    int firstHonestReplica =
        specification.shape().getAllBanks().subtract(scenario.getMaliciousReplicas()).toArray()[0];
    new HistoryExporter(cluster, specification.shape())
        .exportHistories(
            running, hostOption.findReplicas(specification).contains(firstHonestReplica));
    if (!crashes.isEmpty()) {
      throw new CommandException(ExitCodes.INVALID, String.join("; ", crashes));
    }
    printResult(
        createObject().put("exported_count", running.size()),
        "Exported the histories of replicas " + running + ".");
    return ExitCodes.SUCCESS;
  }

  private void playEvents(Scenario scenario, long startMicros, ReplicaGroup replicas)
      throws Exception {
    InvalidDataException.require(
        scenario.events().stream().noneMatch(timed -> timed.event() instanceof Event.Wait),
        "await-signing and await-fork need 'zinnia-testbed run', because machines cannot share their delay");
    replicas.startReplicas();
    try (EventPlayer player =
        new EventPlayer(
            scenario,
            startMicros,
            event -> {
              printProgress("Event: " + event.formatDescription());
              replicas.applyEvent(event);
            })) {
      long endMicros = startMicros + scenario.getDeadlineOffsetMicros() + FINAL_SAMPLE_MICROS;
      while (!player.isFinished() || WallClock.getMicros() < endMicros) {
        long nextMicros = WallClock.getMicros() + PROGRESS_INTERVAL_MICROS;
        WallClock.sleepUntil(player.isFinished() ? Math.min(nextMicros, endMicros) : nextMicros);
        printProgress(
            RunProgress.formatStates(replicas.readStatuses(replicas.getRunningReplicas())));
      }
    }
  }
}
