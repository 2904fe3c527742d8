package org.zinnia.testbed.load;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.ClientStatus;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.protocol.crypto.FixedKeyVerifier;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.record.BlockingTask;
import org.zinnia.testbed.record.ProcessUsage;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.record.UsageSampler;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.EventPlayer;
import org.zinnia.testbed.scenario.LoadPeriod;
import org.zinnia.testbed.scenario.LoadProfile;
import org.zinnia.testbed.scenario.Order;
import org.zinnia.testbed.scenario.Scenario;
import org.zinnia.testbed.scenario.TransferRequest;

/**
 * One shard of a scenario's load. It sends each transfer at its scheduled time, whatever became of
 * the earlier ones, unless its client is full. It applies the scenario's events to its own links.
 */
public final class LoadGenerator implements Closeable {
  private static final int RATE_PER_THREAD = 8_000;
  private static final int RATE_PER_SENDER = 60_000;
  private static final long READ_INTERVAL_MILLIS = 25;
  private static final long RECEIPT_TIMEOUT_MILLIS = 3000;
  private static final long PACING_MICROS = 1000;

  /** Bounds the heap that a file's submissions take until they are final. */
  private static final int MAXIMUM_OPEN_ROW_COUNT = 1 << 19;

  /**
   * Checkpoints and feeds stop while replicas are down, so the drain waits only this long without
   * progress.
   */
  private static final long FINALITY_TIMEOUT_MICROS = 20_000_000;

  private final ClusterDirectory cluster;
  private final Scenario scenario;
  private final Shard shard;
  private final GatewayLinks links;
  private final GatewayPool pool;
  private final ReceiptSamples samples;
  private final Map<Integer, GatewayClient> clients = new HashMap<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("load-", 0).daemon().factory());
  private final List<Future<?>> tasks = new CopyOnWriteArrayList<>();
  private final List<FeedProgress> feeds = new ArrayList<>();
  private final List<Workload> workloads;
  private @Nullable Session session;
  private volatile @Nullable Future<?> revealTask;
  private final Phaser activeSenders = new Phaser(1);
  private volatile boolean isFinishing;
  private volatile long cpuMicros;
  private long unsettledMicros;
  private int previousUnaccountedCount;
  private long previousFeedEventCount;

  public record Counts(long submittedCount, long savedCount, long revertedCount) {
    public long getPendingCount() {
      return submittedCount - savedCount;
    }
  }

  /** {@code latencies} are in microseconds and exclude the warm-up, as does {@code cpuMicros}. */
  public record Summary(Counts counts, Histogram latencies, long cpuMicros) {}

  private record Session(
      String name, GatewayRecorder recorder, OrderRepeater repeater, EventPlayer player) {}

  /** {@code threadCount} is the number of client event loops; 0 derives it from the rate. */
  public LoadGenerator(ClusterDirectory cluster, Scenario scenario, Shard shard, int threadCount)
      throws IOException {
    this.cluster = cluster;
    this.scenario = scenario;
    this.shard = shard;
    ClusterSpecification specification = cluster.readSpecification();
    specification.requireShape(scenario.shape());
    int[] gateways = shard.listGateways(scenario);
    double peakRate =
        LoadPeriod.splitLoad(scenario).stream()
            .mapToDouble(period -> period.computeRate(gateways))
            .max()
            .orElseThrow();
    int loopCount =
        threadCount > 0
            ? threadCount
            : Math.min(
                2 + (int) (peakRate / RATE_PER_THREAD), Runtime.getRuntime().availableProcessors());
    LoadHeap.touchPages(scenario.estimateTransferCount(gateways));
    workloads = Workload.openAll(scenario, gateways, 1 + (int) (peakRate / RATE_PER_SENDER));
    links = new GatewayLinks(specification.wan());
    samples = new ReceiptSamples(shard);
    FixedKeyVerifier verifier = FixedKeyVerifier.create();
    verifier.warmUp(Duration.ZERO);
    EpochHistory history = new EpochHistory(cluster.readGenesis(), verifier);
    pool =
        new GatewayPool(
            specification,
            scenario,
            gateways,
            share -> new ClientRuntime(history, (int) Math.ceil(share * loopCount), links));
  }

  /** Requires a cluster that answers reads. */
  public void prepareGateways() throws InterruptedException, ExecutionException {
    pool.loadIdentities();
  }

  /** Returns at once. */
  public void startLoad(long startMicros, @Nullable EventPlayer leader) throws IOException {
    LoadProfile profile = scenario.load();
    String name = startMicros / 1000 + "-" + shard.index();
    TrafficRecord.Started started =
        new TrafficRecord.Started(
            startMicros,
            startMicros + profile.getWarmupMicros(),
            startMicros + profile.getEndMicros(),
            shard.index(),
            shard.count());
    GatewayRecorder recorder =
        new GatewayRecorder(
            scenario.shape(),
            pool::getHistory,
            cluster.getRecords().getGatewayFile(name),
            samples,
            started);
    Duration receiptTimeout = Duration.ofMillis(scenario.scaleTimeout(RECEIPT_TIMEOUT_MILLIS));
    for (int gateway : pool.getGateways()) {
      clients.put(
          gateway,
          pool.createClientBuilder(gateway)
              .setListener(recorder)
              .setReceiptTimeout(receiptTimeout)
              .setGroupLimit(profile.groupLimit())
              .open());
    }
    EventPlayer.Handler handler = event -> applyEvent(event, recorder);
    OrderRepeater repeater =
        new OrderRepeater(scenario, Map.copyOf(clients), recorder, started.loadEndMicros());
    EventPlayer player =
        leader == null
            ? new EventPlayer(scenario, startMicros, handler)
            : new EventPlayer(leader, handler);
    Session startedSession = new Session(name, recorder, repeater, player);
    session = startedSession;
    for (Workload workload : workloads) {
      activeSenders.register();
      tasks.add(
          startTask("load-sender", () -> sendTransfers(workload, startMicros, startedSession)));
    }
    startTask(
        "usage-sampler",
        new UsageSampler(cluster.getRecords().getShardUsageFile(shard.index()), () -> 0, null)
            ::runSampling);
    tasks.add(startTask("load-probe", () -> measureCpu(started)));
    long readIntervalMillis = scenario.scaleTimeout(READ_INTERVAL_MILLIS * shard.count());
    startTask(
        "load-probe", () -> new ReadProbe(scenario, pool, recorder).runReads(readIntervalMillis));
    startTask("load-probe", new FinalityProbe(Map.copyOf(clients), recorder)::recordStatuses);
    startFeeds(recorder);
  }

  public Counts getCounts() {
    return getSession().recorder.getCounts();
  }

  /** Returns the highest block of the newest epoch for which a gateway holds a receipt. */
  public long getHighestReceiptHeight() {
    return getSession().recorder.getHighestHeight(getEpoch());
  }

  /** Returns the newest epoch that the gateways have verified. */
  public int getEpoch() {
    return pool.getHistory().getEpoch();
  }

  /**
   * Returns whether the load and the events are over and every transfer has a receipt whose fate is
   * known. Throws the failure of any of the generator's threads.
   */
  public boolean isDrained() throws InterruptedException, ExecutionException {
    boolean isSent =
        getSession().player.isFinished() && !getSession().repeater.hasScheduledRepeat();
    for (Future<?> task : tasks) {
      if (task.isDone()) {
        task.get();
      } else {
        isSent = false;
      }
    }
    if (pool.hasEpochConflict()) {
      return isSent;
    }
    int epoch = getEpoch();
    List<ClientStatus> statuses = clients.values().stream().map(GatewayClient::getStatus).toList();
    boolean isSettled =
        isSent
            && getCounts().getPendingCount() == 0
            && (epoch > 0 || scenario.listForks().isEmpty())
            && feeds.stream().noneMatch(FeedProgress::isAwaitingBranch)
            && statuses.stream()
                .allMatch(status -> status.epoch() == epoch && status.pendingCount() == 0);
    int unaccountedCount = statuses.stream().mapToInt(ClientStatus::unaccountedCount).sum();
    long nowMicros = WallClock.getMicros();
    long feedEventCount = feeds.stream().mapToLong(FeedProgress::getEventCount).sum();
    boolean hasProgress =
        unaccountedCount != previousUnaccountedCount || feedEventCount != previousFeedEventCount;
    unsettledMicros = isSettled && !hasProgress ? unsettledMicros : nowMicros;
    previousFeedEventCount = feedEventCount;
    previousUnaccountedCount = unaccountedCount;
    return isSettled
        && ((!hasProgress
                && statuses.stream().allMatch(status -> status.nonFinalCount() == 0)
                && feeds.stream()
                    .allMatch(feed -> feed.hasDeliveredHeight(epoch, getHighestReceiptHeight())))
            || nowMicros - unsettledMicros > FINALITY_TIMEOUT_MICROS);
  }

  /** Returns the most common reason why gateways have pending transfers, or an empty string. */
  public String findCommonError() {
    return clients.values().stream()
        .map(GatewayClient::getStatus)
        .filter(status -> status.pendingCount() > 0)
        .collect(Collectors.groupingBy(ClientStatus::lastError, Collectors.counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse("");
  }

  /** Completes the records, and writes the latency histogram and the sample files. */
  public Summary finishLoad() throws IOException {
    Session current = getSession();
    // A sender that is behind its schedule never sleeps, so it would not see an interrupt.
    isFinishing = true;
    int unaccountedCount =
        clients.values().stream().mapToInt(client -> client.getStatus().unaccountedCount()).sum()
            + (revealTask == null || revealTask.isDone() ? 0 : 1);
    threads.shutdownNow();
    // A transfer that is submitted after the records have closed would appear to be forged.
    activeSenders.arriveAndAwaitAdvance();
    current.recorder.writeRecord(
        new TrafficRecord.Finished(WallClock.getMicros(), cpuMicros, unaccountedCount));
    current.recorder.close();
    samples.writeFiles(cluster.directory(), pool.getHistory());
    return new Summary(
        getCounts(),
        current.recorder.writeLatencies(cluster.getRecords().getLatencyFile(current.name)),
        cpuMicros);
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    workloads.forEach(Workload::close);
    clients.values().forEach(GatewayClient::close);
    clients.clear();
    pool.close();

    if (session != null) {
      session.player.close();
      session.recorder.close();
    }
  }

  /** Gateway number b, the first of bank b, reads that bank's feeds. */
  private void startFeeds(GatewayRecorder recorder) {
    for (int bank : scenario.getSavedFeedBanks().filter(clients::containsKey).toArray()) {
      boolean hasFinalFeed = scenario.getFinalFeedBanks().contains(bank);
      for (boolean isFinal : hasFinalFeed ? List.of(false, true) : List.of(false)) {
        FeedProbe probe =
            new FeedProbe(
                scenario.shape().getHistoryHeight(),
                pool.createQueryClient(bank),
                new FeedRecorder(new TrafficRecord.Feed(bank, isFinal), hasFinalFeed, recorder));
        startTask("load-feed", probe::runFeed);
        // A malicious replica that keeps its seat need not serve its bank.
        if (!scenario.listForks().isEmpty() || !scenario.getMaliciousReplicas().contains(bank)) {
          feeds.add(probe.getProgress());
        }
      }
    }
  }

  private void applyEvent(Event event, GatewayRecorder recorder) {
    links.applyEvent(event);
    if (event instanceof Event.Reveal) {
      revealTask =
          startTask(
              "load-probe",
              new HiddenReceiptHolder(cluster.getHiddenReceiptFile(), pool, recorder)
                  ::revealReceipt);
      tasks.add(revealTask);
    }
  }

  private void sendTransfers(Workload workload, long startMicros, Session current)
      throws InterruptedException {
    GatewayRecorder recorder = current.recorder;
    ClusterShape shape = scenario.shape();
    RandomGenerator references = ThreadLocalRandom.current();
    Semaphore openRows = workload.isBulk() ? new Semaphore(MAXIMUM_OPEN_ROW_COUNT) : null;
    try {
      for (TransferRequest request = workload.createNextRequest();
          request != null && !isFinishing;
          request = workload.createNextRequest()) {
        long scheduledMicros =
            startMicros + current.player.awaitTransferOffset(request.offsetMicros());
        // Waking once a millisecond costs half a millisecond of latency and saves most system
        // calls.
        WallClock.sleepUntil(Math.ceilDiv(scheduledMicros, PACING_MICROS) * PACING_MICROS);
        while (openRows != null && !openRows.tryAcquire(100, TimeUnit.MILLISECONDS)) {
          if (isFinishing) {
            return;
          }
        }
        Order order = pool.createOrder(request.gateway());
        Operation transfer =
            new Operation.Transfer(
                shape.toAccountId(request.debitAccount()),
                shape.toAccountId(request.creditAccount()),
                request.amount(),
                new UUID(references.nextLong(), references.nextLong()));
        Instant createdAt = Instant.ofEpochMilli(scheduledMicros / 1000);
        recorder.recordSubmission(scheduledMicros, request, order.number(), workload.isBulk());
        GatewayClient client = Objects.requireNonNull(clients.get(order.gateway()));
        Submission submission =
            SubmissionRetry.submitUntilAccepted(
                () -> client.submit(order.computeId(), transfer, createdAt),
                pool::hasEpochConflict);
        submission.getSaved().thenRun(() -> recorder.recordLatency(scheduledMicros));
        submission
            .getFinal()
            .whenComplete(
                (_, failure) -> {
                  if (openRows != null) {
                    openRows.release();
                  }
                  if (failure == null) {
                    recorder.recordFinalResult(scheduledMicros, order);
                  } else {
                    recorder.recordFailure(order, failure);
                  }
                });
        current.repeater.offerOrder(order, transfer, createdAt);
      }
    } catch (RejectedExecutionException exception) {
      // The checker decides whether the scenario permits two successors.
      if (!pool.hasEpochConflict()) {
        throw exception;
      }
    } finally {
      activeSenders.arriveAndDeregister();
    }
  }

  private void measureCpu(TrafficRecord.Started started) throws InterruptedException {
    WallClock.sleepUntil(started.warmupEndMicros());
    long firstMicros = ProcessUsage.getCpuMicros();
    WallClock.sleepUntil(started.loadEndMicros());
    cpuMicros = ProcessUsage.getCpuMicros() - firstMicros;
  }

  private Future<?> startTask(String threadName, BlockingTask task) {
    return threads.submit(
        () -> {
          Thread.currentThread().setName(threadName);
          task.run();
          return true;
        });
  }

  private Session getSession() {
    return Objects.requireNonNull(session, "the load has not started");
  }
}
