package org.zinnia.testbed.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.load.LoadGenerator;
import org.zinnia.testbed.load.Shard;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.run.LoadSupervisor;
import org.zinnia.testbed.run.ProgressPrinter;
import org.zinnia.testbed.scenario.LoadProfile;
import org.zinnia.testbed.scenario.Scenario;
import org.zinnia.testbed.scenario.ScenarioParser;
import org.zinnia.testbed.scenario.WanProfile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "load",
    description = "Send open-loop load to a running cluster, and record it in DIRECTORY/records.",
    footer = {
      "  zinnia-testbed load --dir /tmp/cluster --rate 1000 --duration 30",
      "  zinnia-testbed load --dir cluster --scenario fork.json --shard 7 --shards 100 --start-time T"
    })
public final class LoadCommand extends BaseCommand {
  static final String THREADS_DESCRIPTION =
      "The load generator's event loops; 0 derives the count from the rate.";

  /** That of the reference profile, for a network that applies it itself. */
  private static final int DEFAULT_REGION_COUNT = 5;

  @Mixin private ClusterOption clusterOption;

  @Option(
      names = "--scenario",
      paramLabel = "FILE",
      description = "Send this scenario's load and follow its events on the gateways' links.")
  private @Nullable Path scenarioFile;

  @Option(
      names = "--rate",
      paramLabel = "COUNT",
      description = "Transfers a second over all shards. Default: 1000.")
  private @Nullable Double rate;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The time after the warm-up. Default: 10.")
  private @Nullable Double durationSeconds;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "The time that no figure covers. Default: 0.")
  private @Nullable Double warmupSeconds;

  @Option(
      names = "--shard",
      paramLabel = "INDEX",
      description = "This machine's shard of the gateways, from 0.")
  private int shardIndex;

  @Option(names = "--shards", paramLabel = "COUNT", description = "The number of shards.")
  private int shardCount = 1;

  @Option(
      names = "--regions",
      paramLabel = "COUNT",
      description =
          "Shard and bank i are in region i %% COUNT. A hot bank's gateways run on all shards of its"
              + " region. Default: the regions of the WAN profile, or 5 without one.")
  private @Nullable Integer regionCount;

  @Option(names = "--start-time", paramLabel = "TIME", description = StartTime.DESCRIPTION)
  private @Nullable Long startSeconds;

  @Option(names = "--threads", paramLabel = "COUNT", description = THREADS_DESCRIPTION)
  private int threadCount;

  @Override
  public Integer call() throws Exception {
    ClusterDirectory cluster = clusterOption.getCluster();
    Scenario scenario = createScenario(cluster.readSpecification());
    LoadGenerator.Summary summary;
    try (LoadGenerator load =
        new LoadGenerator(cluster, scenario, createShard(scenario), threadCount)) {
      printProgress("Connecting the gateways.");
      load.prepareGateways();
      long startMicros =
          startSeconds == null
              ? WallClock.getMicros() + 1_000_000
              : StartTime.toMicros(startSeconds);
      summary =
          new LoadSupervisor(scenario, load, new ProgressPrinter(this::printProgress, true))
              .runLoad(startMicros, LoadSupervisor.ClusterView.NONE);
    }
    printSummary(summary);
    return summary.counts().getPendingCount() == 0 ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
  }

  private Shard createShard(Scenario scenario) {
    int defaultCount =
        scenario.wan().equals(WanProfile.NONE)
            ? DEFAULT_REGION_COUNT
            : scenario.wan().regions().size();
    return new Shard(shardIndex, shardCount, Objects.requireNonNullElse(regionCount, defaultCount));
  }

  private Scenario createScenario(ClusterSpecification specification) throws IOException {
    if (scenarioFile != null) {
      if (rate != null || durationSeconds != null || warmupSeconds != null) {
        throw new CommandException(
            ExitCodes.USAGE, "--scenario excludes --rate, --duration and --warmup");
      }
      return ScenarioParser.parseFile(scenarioFile);
    }
    LoadProfile profile =
        LoadProfile.createSteady(
            Objects.requireNonNullElse(rate, 1000.0),
            Objects.requireNonNullElse(durationSeconds, 10.0),
            Objects.requireNonNullElse(warmupSeconds, 0.0),
            /* followsFeeds= */ false);
    if (!(profile.rate() > 0 && profile.durationSeconds() > 0 && profile.warmupSeconds() >= 0)) {
      throw new CommandException(
          ExitCodes.USAGE, "--rate and --duration must be above 0, and --warmup at least 0");
    }
    return new Scenario(
        specification.shape(),
        specification.wan(),
        1,
        profile,
        ScenarioParser.DEFAULT_DRAIN_SECONDS,
        /* isAudited= */ false,
        List.of());
  }

  private void printSummary(LoadGenerator.Summary summary) {
    LoadGenerator.Counts counts = summary.counts();
    double p50Millis = (double) summary.latencies().getValueAtPercentile(50) / 1e3;
    double p99Millis = (double) summary.latencies().getValueAtPercentile(99) / 1e3;
    ObjectNode json =
        createObject()
            .put("submitted_count", counts.submittedCount())
            .put("saved_count", counts.savedCount())
            .put("pending_count", counts.getPendingCount())
            .put("reverted_count", counts.revertedCount())
            .put("load_cpu_s", (double) summary.cpuMicros() / 1e6);
    json.putObject("latency_ms").put("p50", p50Millis).put("p99", p99Millis);
    printResult(
        json,
        String.format(
            Locale.ROOT,
            "%,d sent, %,d saved, %,d pending, %,d reverted; p50 %,.0f ms, p99 %,.0f ms",
            counts.submittedCount(),
            counts.savedCount(),
            counts.getPendingCount(),
            counts.revertedCount(),
            p50Millis,
            p99Millis));
  }
}
