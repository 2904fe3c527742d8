package org.zinnia.testbed.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.check.CheckResult;
import org.zinnia.testbed.check.Promise;
import org.zinnia.testbed.check.PromiseChecker;
import org.zinnia.testbed.cluster.ClusterInitializer;
import org.zinnia.testbed.cluster.HistoryExporter;
import org.zinnia.testbed.cluster.HistoryGenerator;
import org.zinnia.testbed.cluster.LogAudit;
import org.zinnia.testbed.cluster.ReplicaGroup;
import org.zinnia.testbed.cluster.ReplicaLauncher;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.load.LoadGenerator;
import org.zinnia.testbed.load.Shard;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.report.ReportWriter;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.EventPlayer;
import org.zinnia.testbed.scenario.Scenario;

/** Plays a scenario on this machine, from an empty directory to the reports. */
public final class ScenarioRunner {
  private static final long STARTUP_TIMEOUT_MICROS = 180_000_000;
  private static final long POLL_MILLIS = 200;

  /** Time to open the clients before the first transfer is due. */
  private static final long BACKFILL_TIMEOUT_MICROS = 120_000_000;

  private static final long START_DELAY_MICROS = 1_000_000;

  private final ClusterDirectory cluster;
  private final Options options;
  private final RunObserver observer;

  /** After the load it has the events as they were played, with the operator's steps. */
  private Scenario scenario;

  /**
   * {@code loadThreadCount} 0 derives the count from the rate. {@code nodeOptions} are keys of
   * node.toml.
   */
  public record Options(boolean keepsData, int loadThreadCount, Map<String, Object> nodeOptions) {
    public static final Options DEFAULT = new Options(false, 0, Map.of());
  }

  public ScenarioRunner(
      Scenario scenario, Path outputDirectory, Options options, RunObserver observer) {
    this.scenario = scenario;
    this.cluster = new ClusterDirectory(outputDirectory);
    this.options = options;
    this.observer = observer;
  }

  public CheckResult runScenario() throws IOException, InterruptedException, ExecutionException {
    ClusterSpecification specification = createCluster();
    ReplicaGroup replicas =
        new ReplicaGroup(
            new ReplicaLauncher(cluster, specification),
            scenario.shape().getAllBanks(),
            scenario.getMaliciousMachines());
    Thread cleanup = new Thread(() -> removeCluster(replicas));
    Runtime.getRuntime().addShutdownHook(cleanup);
    List<String> crashes;
    try {
      HistoryGenerator.generateHistory(cluster, scenario.shape().getAllBanks(), observer::onPhase);
      playScenario(replicas);
      waitForSignatures(replicas);
      cluster.waitForSamples(replicas.getRunningReplicas());
      crashes = replicas.listCrashes();
      BankSet running = replicas.getRunningHonestReplicas();
      replicas.close();
      observer.onPhase("Exporting the histories and checking every promise");
      new HistoryExporter(cluster, scenario.shape()).exportHistories(running, true);
      new LogAudit(cluster).auditExportedReplica(scenario);
    } finally {
      removeCluster(replicas);
      Runtime.getRuntime().removeShutdownHook(cleanup);
    }
    CheckResult result = PromiseChecker.checkRun(cluster.createCheckInput(scenario));
    crashes.forEach(
        crash -> result.verdicts().addViolation(Promise.HONEST_REPLICAS_RECOVER, crash));
    ReportWriter.writeFiles(result, cluster.directory());
    return result;
  }

  private ClusterSpecification createCluster() throws IOException {
    DiskBudget.requireFreeSpace(cluster.directory(), scenario);
    ClusterShape shape = scenario.shape();
    observer.onPhase(
        String.format(
            Locale.ROOT,
            "Creating %d replicas, %,d gateways and %,d accounts",
            shape.replicaCount(),
            shape.gatewayCount(),
            shape.accountCount()));
    ClusterSpecification specification =
        new ClusterSpecification(
            ClusterSpecification.FORMAT_VERSION,
            shape,
            scenario.wan(),
            List.of(),
            ClusterSpecification.reserveBasePort(shape.replicaCount()),
            new SplittableRandom().nextLong(1L << 53));
    Map<String, Object> nodeOptions = ClusterInitializer.createTimingOptions(scenario);
    nodeOptions.putAll(options.nodeOptions);
    new ClusterInitializer(specification).createFiles(cluster, nodeOptions);
    return specification;
  }

  private void playScenario(ReplicaGroup replicas)
      throws IOException, InterruptedException, ExecutionException {
    observer.onPhase("Starting one process for each replica");
    replicas.startReplicas();
    try (LoadGenerator load =
        new LoadGenerator(cluster, scenario, Shard.ALL, options.loadThreadCount)) {
      waitUntilActive(replicas);
      load.prepareGateways();
      observer.onPhase(
          String.format(Locale.ROOT, "Sending %,.0f transfers a second", scenario.load().rate()));
      long startMicros = WallClock.getMicros() + START_DELAY_MICROS;
      try (EventPlayer player =
          new EventPlayer(
              scenario,
              startMicros,
              event -> {
                observer.onEvent(event);
                replicas.applyEvent(event);
              })) {
        LocalView view = new LocalView(replicas, player, load, startMicros);
        new LoadSupervisor(scenario, load, observer).runLoad(startMicros, view);
        List<Scenario.TimedEvent> events = new ArrayList<>(player.listPlayedEvents());
        events.addAll(scenario.events().subList(events.size(), scenario.events().size()));
        events.addAll(view.operatorSteps);
        scenario = scenario.withEvents(events);
      }
    }
  }

  /** Only a whole block tells the checker which replica accepted each of its entries. */
  private void waitForSignatures(ReplicaGroup replicas) throws IOException, InterruptedException {
    long deadlineMicros = WallClock.getMicros() + scenario.scaleTimeout(BACKFILL_TIMEOUT_MICROS);
    while (WallClock.getMicros() < deadlineMicros
        && replicas.readStatuses(replicas.getRunningHonestReplicas()).stream()
            .anyMatch(status -> status.hasSignatureGap() && !status.isStale())) {
      Thread.sleep(200);
    }
  }

  private void waitUntilActive(ReplicaGroup replicas) throws IOException, InterruptedException {
    long startMicros = WallClock.getMicros();
    long timeoutMicros = scenario.scaleTimeout(STARTUP_TIMEOUT_MICROS);
    for (int pollCount = 1; ; pollCount++) {
      List<StatusSample> statuses = replicas.readStatuses(scenario.shape().getAllBanks());
      long activeCount =
          statuses.stream()
              .filter(
                  status ->
                      status.isHealthy() && status.height() > scenario.shape().getHistoryHeight())
              .count();
      if (activeCount == scenario.shape().replicaCount()) {
        return;
      }
      if (!replicas.listCrashes().isEmpty()) {
        throw new IOException(replicas.listCrashes().getFirst());
      }
      if (WallClock.getMicros() - startMicros > timeoutMicros) {
        throw new IOException(
            "after "
                + timeoutMicros / 1_000_000
                + " s the replicas are "
                + RunProgress.formatStates(statuses));
      }
      if (pollCount % 50 == 0) {
        observer.onPhase(
            statuses.size()
                + " replicas have started, and "
                + activeCount
                + " have committed a block");
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private synchronized void removeCluster(ReplicaGroup replicas) {
    try {
      replicas.close();
      if (!options.keepsData) {
        FileTrees.deleteTree(cluster.getReplicaRoot());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private final class LocalView implements LoadSupervisor.ClusterView {
    private final ReplicaGroup replicas;
    private final EventPlayer player;
    private final LoadGenerator load;
    private final long startMicros;
    private final List<Scenario.TimedEvent> operatorSteps = new ArrayList<>();
    private long lastStepMicros;

    LocalView(ReplicaGroup replicas, EventPlayer player, LoadGenerator load, long startMicros) {
      this.startMicros = startMicros;
      this.replicas = replicas;
      this.player = player;
      this.load = load;
    }

    @Override
    public List<StatusSample> readStatuses() throws IOException {
      return replicas.readStatuses(replicas.getRunningHonestReplicas());
    }

    @Override
    public EventPlayer getPlayer() {
      return player;
    }

    @Override
    public long playOperatorSteps() throws IOException, InterruptedException, ExecutionException {
      if (lastStepMicros == 0 && player.isFinished()) {
        for (Event event :
            new LostBranchOperator(cluster, replicas, scenario.getReplicasWithLostDisk())
                .readAdvisedEvents()) {
          double atSeconds =
              (double) (WallClock.getMicros() - startMicros) / 1e6
                  - scenario.load().warmupSeconds();
          operatorSteps.add(new Scenario.TimedEvent(atSeconds, event));
          observer.onEvent(event);
          replicas.applyEvent(event);
          lastStepMicros = WallClock.getMicros();
        }
      }
      return lastStepMicros;
    }

    @Override
    public boolean isSettled() throws IOException, InterruptedException, ExecutionException {
      List<StatusSample> statuses = readStatuses();
      long requiredHeight = load.getHighestReceiptHeight();
      return player.isFinished()
          && statuses.size() == replicas.getRunningHonestReplicas().size()
          && statuses.stream()
              .allMatch(
                  status ->
                      status.isHealthy()
                          && status.epoch() == load.getEpoch()
                          && status.height() >= requiredHeight);
    }
  }
}
