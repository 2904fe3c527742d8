package org.zinnia.promises.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.promises.client.Client;
import org.zinnia.promises.client.Conversions;
import org.zinnia.promises.client.Identities;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Event.Action;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.testbed.cluster.ClusterInitializer;
import org.zinnia.testbed.cluster.ReplicaGroup;
import org.zinnia.testbed.cluster.ReplicaLauncher;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.WanProfile;

/** Starts a cluster and its clients, injects the faults under load, and writes the record. */
public final class Run {
  public static final String RECORD_FILE_NAME = "record.jsonl";

  private static final int FINAL_WATCH_COUNT = 2000;
  private static final long SMALL_RETENTION_ENTRY_COUNT = 1000;

  private final RunOptions options;
  private final Consumer<String> progress;
  private final ClusterDirectory cluster;
  private final ClusterShape shape;
  private final Random random;
  private final BankSet culprits;
  private final Recorder recorder;
  private final Hosts hosts;
  private final Workload workload;
  private final ReplicaGroup replicas;
  private volatile boolean injectsHostFaults = true;

  private Run(RunOptions options, Consumer<String> progress) throws IOException {
    this.options = options;
    this.progress = progress;
    int count = options.replicaCount();
    random = new Random(options.seed() * 0x9E3779B97F4A7C15L);
    cluster = new ClusterDirectory(options.directory());
    shape =
        new ClusterShape(
            count,
            Hosts.GATEWAYS_PER_BANK * count,
            Workload.ACCOUNTS_PER_BANK * count,
            Workload.OPENING_BALANCE);
    ClusterSpecification specification =
        new ClusterSpecification(
            ClusterSpecification.FORMAT_VERSION,
            shape,
            WanProfile.load(options.wan(), Path.of("")),
            List.of(),
            ClusterSpecification.reserveBasePort(count),
            options.seed());
    new ClusterInitializer(specification).createFiles(cluster, Map.of());
    // The fewest replicas that two quorums share.
    culprits =
        ReplicaFaults.selectBanks(random, shape.getAllBanks(), 2 * (count * 2 / 3 + 1) - count);
    BankSet honest = shape.getAllBanks().subtract(culprits);
    List<Integer> banks =
        new ArrayList<>(Conversions.toList(ReplicaFaults.selectBanks(random, honest, 2)));
    banks.add(culprits.toArray()[0]);
    recorder = new Recorder(cluster.directory().resolve(RECORD_FILE_NAME));
    hosts = new Hosts(cluster, recorder, banks, honest, options.seed());
    workload = new Workload(recorder, hosts, options);
    replicas =
        new ReplicaGroup(
            new ReplicaLauncher(cluster, specification), shape.getAllBanks(), culprits);
  }

  /** Writes {@link #RECORD_FILE_NAME} in the directory of {@code options}. */
  public static void recordRun(RunOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    Run run = new Run(options, progress);
    try (run.recorder;
        run.replicas) {
      try {
        run.executeSteps();
      } catch (TimeoutException | IOException exception) {
        run.recorder.recordEvent(new Event.Failure(exception.toString()));
      } finally {
        run.hosts.isForkIsolated = false;
        for (Client client : run.hosts.listClients()) {
          run.recorder.killClient(client);
        }
      }
      run.replicas
          .listCrashes()
          .forEach(crash -> run.recorder.recordEvent(new Event.Failure(crash)));
    }
  }

  private void executeSteps() throws IOException, InterruptedException, TimeoutException {
    Retention retention =
        options.retentionSeconds() == 0
            ? Retention.DEFAULT
            : new Retention(options.retentionSeconds() * 1000L, SMALL_RETENTION_ENTRY_COUNT);
    recorder.recordEvent(
        new Event.Setup(
            options.seed(),
            shape.replicaCount(),
            Workload.OPENING_BALANCE,
            Conversions.toList(culprits),
            retention.minimumMillis()));
    ReplicaFaults faults =
        new ReplicaFaults(replicas, cluster, shape, culprits, recorder, hosts, random, progress);
    replicas.startReplicas();
    for (Client client : hosts.listClients()) {
      hosts.startClient(client);
    }
    faults.waitUntilHealthy();
    if (options.retentionSeconds() > 0) {
      approveRetention(retention);
    }
    Thread load = Thread.ofPlatform().start(workload::sendLoad);
    Thread hostFaults = Thread.ofPlatform().start(this::injectHostFaults);
    try {
      Waits.waitUntil("the first transfer is saved", () -> recorder.getHighestHeight() > 0);
      for (FaultKind kind : options.faults()) {
        faults.injectFault(kind);
      }
    } finally {
      injectsHostFaults = false;
      hostFaults.join();
      load.interrupt();
      load.join();
    }
    progress.accept("deciding the open orders");
    faults.waitUntilHealthy();
    decideOrders();
    progress.accept("reading the histories");
    readHistories(faults.getSeats());
  }

  private void approveRetention(Retention retention) throws IOException, InterruptedException {
    Operation approval = new Operation.ApproveRetention(retention, System.currentTimeMillis());
    try (ClientRuntime runtime = new ClientRuntime(cluster.readGenesis())) {
      for (int bank = 0; bank < shape.replicaCount(); bank++) {
        try (GatewayClient admin =
            GatewayClient.builder(runtime, new Identities(cluster, 0).createCredentials(bank))
                .open()) {
          SubmissionResult result = admin.submit(approval).awaitFinal(Waits.TIMEOUT);
          if (result.getOutcome() == SubmissionResult.Kind.UNKNOWN) {
            throw new IOException("bank " + bank + " has no receipt for " + approval);
          }
        }
      }
    }
  }

  private void injectHostFaults() {
    try {
      while (!Waits.pollUntil(hosts.selectFaultInterval(), () -> !injectsHostFaults)) {
        hosts.faultLock.lockInterruptibly();
        try {
          hosts.injectFault(shape.getAllBanks());
        } finally {
          hosts.faultLock.unlock();
        }
      }
    } catch (IOException | InterruptedException exception) {
      recorder.recordEvent(new Event.Failure("a fault of a host failed with " + exception));
    }
  }

  private void decideOrders() throws IOException, InterruptedException, TimeoutException {
    hosts.repeatControls();
    workload.endRestrictions();
    workload.watchStoredReceipts(FINAL_WATCH_COUNT);
    waitForResponses();
    recorder.listUndecidedOrders().forEach(hosts::repeatOrCancel);
    waitForResponses();
  }

  private void readHistories(BankSet seats)
      throws IOException, InterruptedException, TimeoutException {
    long height = recorder.getHighestHeight();
    for (Client client : hosts.listClients()) {
      for (Recorder.Feed feed : hosts.listFeeds(client)) {
        Waits.waitUntil(
            feed + " reaches height " + height,
            () -> {
              Event.Batch batch = recorder.findLastBatch(feed);
              return batch != null && batch.completeHeight() >= height;
            });
      }
    }
    for (int replica : seats.toArray()) {
      Client client = hosts.libraries.get(replica % hosts.libraries.size());
      for (int bank : hosts.banks) {
        recorder.sendRequest(
            client, Action.READ_HISTORY, bank, null, replica, Long.toString(height));
        recorder.sendRequest(client, Action.READ_BALANCE, bank, null, replica, bank + ":0");
      }
    }
    waitForResponses();
    recorder.recordEvent(new Event.End(height, Conversions.toList(seats)));
  }

  private void waitForResponses() throws IOException, InterruptedException, TimeoutException {
    for (Client client : hosts.listClients()) {
      Waits.waitUntil(
          client.getName() + " has answered every request",
          () -> recorder.listOpenRequests(client).size() <= hosts.listFeeds(client).size());
    }
  }
}
