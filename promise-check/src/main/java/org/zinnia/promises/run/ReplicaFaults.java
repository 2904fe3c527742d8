package org.zinnia.promises.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.zinnia.promises.client.Client;
import org.zinnia.promises.client.Conversions;
import org.zinnia.promises.record.Event.Fault;
import org.zinnia.promises.record.Event.FeedDeadline;
import org.zinnia.promises.record.Event.Fork;
import org.zinnia.promises.record.Event.OutboundLoss;
import org.zinnia.promises.record.Event.Recovered;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.testbed.cluster.ReplicaGroup;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Event.ProcessAction;
import org.zinnia.testbed.scenario.Machines;

/** Injects the faults of the replicas through the testbed, within the documented bounds. */
final class ReplicaFaults {
  /** These leave no proof, so the culprits keep their seats for a later fork. */
  private static final List<MisbehaviorMode> MISBEHAVIORS =
      List.of(
          MisbehaviorMode.SILENT,
          MisbehaviorMode.ACCUSE,
          MisbehaviorMode.CORRUPT_SYNC,
          MisbehaviorMode.WITHHOLD_BATCHES,
          MisbehaviorMode.NO_VOTES);

  /** The replicas apply an event asynchronously. */
  private static final Duration EVENT_DELIVERY_TIME = Duration.ofSeconds(2);

  /** Longer than a read waits for a quorum, and shorter than the timeout for a stall. */
  private static final Duration OUTBOUND_LOSS_TIME = Duration.ofSeconds(7);

  /** The longest wait for rejections on both branches, which a fault of a host can prevent. */
  private static final Duration DIVERGENCE_TIMEOUT = Duration.ofSeconds(10);

  private static final int UNFUNDED_COUNT_PER_BRANCH = 3;

  private static final int EPOCH_CHANGE_COUNT = 3;
  private static final long LOOKUP_INTERVAL_MILLIS = 20;

  /** Lengthens the time from the start of an epoch to its first commit. */
  private static final int EPOCH_CHANGE_DELAY_MILLIS = 400;

  /** Longer than a block interval, so that batches queue behind the consumer. */
  private static final long LIBRARY_FEED_DELAY_MILLIS = 300;

  /** Longer than the HTTP gateway keeps a feed open between two requests. */
  private static final long HTTP_FEED_DELAY_MILLIS = 3_000;

  /** Three times the interval at which a feed compares another replica with its own. */
  private static final Duration FEED_TIMEOUT = Duration.ofMinutes(1);

  private static final int FEED_DEADLINE_COUNT = 3;

  /** Several polls of the HTTP feed fall into this time. */
  private static final Duration FEED_OUTAGE_TIME = Duration.ofSeconds(10);

  private final ReplicaGroup replicas;
  private final ClusterDirectory cluster;
  private final Path hiddenReceiptFile;
  private final Recorder recorder;
  private final Hosts hosts;
  private final Consumer<String> progress;
  private final Random random;
  private final BankSet allBanks;
  private final BankSet honest;
  private BankSet culprits;
  private BankSet seats;
  private Machines machines;
  private boolean hasLostSignerState;
  private boolean isUpgraded;

  ReplicaFaults(
      ReplicaGroup replicas,
      ClusterDirectory cluster,
      ClusterShape shape,
      BankSet culprits,
      Recorder recorder,
      Hosts hosts,
      Random random,
      Consumer<String> progress) {
    this.replicas = replicas;
    this.cluster = cluster;
    hiddenReceiptFile = cluster.getHiddenReceiptFile();
    this.culprits = culprits;
    this.recorder = recorder;
    this.hosts = hosts;
    this.random = random;
    this.progress = progress;
    allBanks = shape.getAllBanks();
    honest = allBanks.subtract(culprits);
    seats = allBanks;
    machines = Machines.createInitial(shape);
  }

  static BankSet selectBanks(Random random, BankSet candidates, int count) {
    List<Integer> banks = new ArrayList<>(Conversions.toList(candidates));
    Collections.shuffle(banks, random);
    return BankSet.of(banks.stream().limit(count).mapToInt(Integer::intValue).toArray());
  }

  BankSet getSeats() {
    return seats;
  }

  /** Waits until every seat signs and has the whole history, and returns the epoch. */
  int waitUntilHealthy() throws IOException, InterruptedException, TimeoutException {
    List<StatusSample> statuses =
        waitForSeats(
            seats,
            "every seat signs and has the whole history",
            status -> status.isHealthy() && status.members().equals(seats));
    return statuses.getFirst().epoch();
  }

  void injectFault(FaultKind kind) throws IOException, InterruptedException, TimeoutException {
    BankSet some = selectBanks(random, seats, 1 + random.nextInt(1 + seats.size() / 2));
    switch (kind) {
      case KILL -> interruptProcesses(ProcessAction.KILL, some);
      case KILL_ALL -> interruptProcesses(ProcessAction.KILL, seats);
      case RESTART -> interruptProcesses(ProcessAction.STOP, random.nextBoolean() ? seats : some);
      case PAUSE -> interruptProcesses(ProcessAction.PAUSE, some);
      case PARTITION ->
          applyUntilHealed(
              new Event.Partition(List.of(some, allBanks.subtract(some)), random.nextBoolean()));
      case DROP_OUTBOUND -> dropOutboundMessages();
      case SLOW_DOWN -> {
        applyEvent(new Event.DelaySyncs(some, 50 + random.nextInt(1500)));
        applyUntilHealed(new Event.BlockUdp(selectBanks(random, seats, 1)));
        applyEvent(new Event.DelaySyncs(some, 0));
      }
      case WIPE, RESTORE -> loseDisk(kind);
      case MISBEHAVE -> misbehave();
      case REPLACE -> changeSeats();
      case FORK, HIDDEN_FORK -> forkLog(kind);
      case UPGRADE -> upgradeRelease();
      case CHANGE_EPOCH -> changeEpochs();
      case SLOW_FEEDS -> delayFeeds();
    }
    Thread.sleep(random.nextInt(4000));
  }

  private void interruptProcesses(ProcessAction action, BankSet banks)
      throws IOException, InterruptedException {
    applyEvent(new Event.ProcessFault(action, banks, false));
    sleepDuringFault();
    applyEvent(
        new Event.ProcessFault(
            action == ProcessAction.PAUSE ? ProcessAction.RESUME : ProcessAction.START,
            banks,
            false));
  }

  private void applyUntilHealed(Event event) throws IOException, InterruptedException {
    applyEvent(event);
    sleepDuringFault();
    applyEvent(new Event.Heal());
  }

  private void dropOutboundMessages() throws IOException, InterruptedException, TimeoutException {
    waitUntilHealthy();
    BankSet bank = selectBanks(random, honest, 1);
    applyEvent(new Event.Partition(List.of(bank, allBanks.subtract(bank)), true));
    Thread.sleep(EVENT_DELIVERY_TIME);
    recorder.recordEvent(new OutboundLoss(bank.toArray()[0], true));
    Waits.pollUntil(
        OUTBOUND_LOSS_TIME,
        () -> {
          hosts.readBalance(bank.toArray()[0]);
          return false;
        });
    recorder.recordEvent(new OutboundLoss(bank.toArray()[0], false));
    applyEvent(new Event.Heal());
  }

  /** A replica needs a quorum of others to catch up, so that takes at least four seats. */
  private void loseDisk(FaultKind kind) throws IOException, InterruptedException, TimeoutException {
    if (seats.size() < ClusterShape.MINIMUM_REPLICA_COUNT) {
      return;
    }
    waitUntilHealthy();
    BankSet bank = selectBanks(random, honest, 1);
    if (kind == FaultKind.RESTORE) {
      applyEvent(new Event.ProcessFault(ProcessAction.COPY_DISK, bank, false));
      sleepDuringFault();
      applyEvent(new Event.ProcessFault(ProcessAction.RESTORE_DISK, bank, true));
    } else {
      boolean keepsSignerState = random.nextInt(3) > 0;
      hasLostSignerState |= !keepsSignerState;
      applyEvent(new Event.ProcessFault(ProcessAction.WIPE, bank, keepsSignerState));
    }
    if (isUpgraded) {
      // The testbed starts the old release, and the lost disk had the path of the new one.
      applyEvent(new Event.Stage(bank));
    }
    applyEvent(new Event.ProcessFault(ProcessAction.START, bank, false));
  }

  /** Does nothing once the culprits are excluded. */
  private void misbehave() throws IOException, InterruptedException {
    BankSet liars = selectBanks(random, culprits, (seats.size() - 1) / 3);
    if (!liars.isEmpty()) {
      applyEvent(
          new Event.Misbehave(MISBEHAVIORS.get(random.nextInt(MISBEHAVIORS.size())), liars, 0));
      interruptProcesses(ProcessAction.KILL, selectBanks(random, honest, 1));
      sleepDuringFault();
      applyEvent(new Event.Misbehave(MisbehaviorMode.NONE, liars, 0));
    }
  }

  /** Readmits the excluded banks, or else gives an honest bank a new machine and new keys. */
  private void changeSeats() throws IOException, InterruptedException, TimeoutException {
    waitUntilHealthy();
    BankSet excluded = allBanks.subtract(seats);
    BankSet banks = excluded.isEmpty() ? selectBanks(random, honest, 1) : excluded;
    applyEvent(new Event.ProcessFault(ProcessAction.KILL, banks, false));
    applyEvent(
        new Event.ChangeSeats(
            excluded.isEmpty() ? Event.SeatAction.REPLACE : Event.SeatAction.READMIT,
            banks,
            BankSet.EMPTY));
    seats = allBanks;
  }

  /** One honest replica misses the last commit certificates of each epoch. */
  private void changeEpochs() throws IOException, InterruptedException, TimeoutException {
    for (int count = 0; count < EPOCH_CHANGE_COUNT; count++) {
      int epoch = waitUntilHealthy();
      EpochChange change = new EpochChange(cluster, epoch);
      change.signChange(allBanks);
      BankSet lagging = selectBanks(random, honest, 1);
      Thread lookups = Thread.ofPlatform().start(() -> sendLookups(lagging.toArray()[0]));
      try {
        applyEvent(new Event.DelaySyncs(seats.subtract(lagging), EPOCH_CHANGE_DELAY_MILLIS));
        applyEvent(new Event.Partition(List.of(lagging, allBanks.subtract(lagging)), false));
        long height = recorder.getHighestHeight();
        Waits.pollUntil(DIVERGENCE_TIMEOUT, () -> recorder.getHighestHeight() > height + 2);
        recordFault("end epoch " + epoch + " by a committee change");
        change.submitChange();
        applyEvent(new Event.Heal());
        change.awaitChange();
        waitForSeats(
            seats,
            "every seat signs in the next epoch",
            status -> status.isHealthy() && status.epoch() > epoch);
        Thread.sleep(EVENT_DELIVERY_TIME);
        applyEvent(new Event.DelaySyncs(seats, 0));
      } finally {
        lookups.interrupt();
        lookups.join();
      }
    }
  }

  private void sendLookups(int replica) {
    try {
      while (true) {
        Thread.sleep(LOOKUP_INTERVAL_MILLIS);
        hosts.findNewestOrder(hosts.selectLibrary(), replica);
      }
    } catch (InterruptedException _) {
      // The epoch change has ended.
    }
  }

  /** The restart of a host would reopen its feeds, so the hosts have no faults meanwhile. */
  private void delayFeeds() throws IOException, InterruptedException, TimeoutException {
    waitUntilHealthy();
    hosts.faultLock.lockInterruptibly();
    try {
      recordFault("delay the consumers of the feeds");
      hosts.delayFeeds(hosts.libraries.getFirst(), LIBRARY_FEED_DELAY_MILLIS);
      hosts.delayFeeds(hosts.httpGateway, HTTP_FEED_DELAY_MILLIS);
      BankSet bank = BankSet.of(hosts.banks.getFirst());
      applyEvent(new Event.ProcessFault(ProcessAction.STOP, bank, false));
      Thread.sleep(FEED_OUTAGE_TIME);
      applyEvent(new Event.ProcessFault(ProcessAction.START, bank, false));
      waitUntilHealthy();
      for (int count = 0; count < FEED_DEADLINE_COUNT; count++) {
        long height = recorder.getHighestHeight();
        Waits.pollUntil(FEED_TIMEOUT, () -> hosts.hasCompleteFeeds(height));
        recorder.recordEvent(new FeedDeadline(height));
      }
      hosts.delayFeeds(hosts.libraries.getFirst(), 0);
      hosts.delayFeeds(hosts.httpGateway, 0);
    } finally {
      hosts.faultLock.unlock();
    }
  }

  /** Does not wait until the staged release is warm. */
  private void upgradeRelease() throws IOException, InterruptedException, TimeoutException {
    applyEvent(new Event.Stage(seats));
    Thread.sleep(random.nextInt(40_000));
    List<Long> oldProcessIds =
        waitForSeats(seats, "every seat signs", StatusSample::isHealthy).stream()
            .map(StatusSample::processId)
            .toList();
    applyEvent(new Event.Upgrade());
    isUpgraded = true;
    Thread.sleep(random.nextInt(2000));
    interruptProcesses(
        ProcessAction.KILL, selectBanks(random, seats, random.nextInt(seats.size())));
    waitForSeats(
        seats,
        "every seat signs in a new process",
        status -> status.isHealthy() && !oldProcessIds.contains(status.processId()));
  }

  /** Does nothing once the culprits are excluded. */
  private void forkLog(FaultKind kind) throws IOException, InterruptedException, TimeoutException {
    if (culprits.isEmpty()) {
      return;
    }
    int epoch = waitUntilHealthy();
    BankSet first = selectBanks(random, honest, honest.size() / 2);
    BankSet second = honest.subtract(first);
    recorder.recordEvent(new Fork(epoch, seats.size(), hasLostSignerState));
    if (kind == FaultKind.HIDDEN_FORK) {
      hideCertificate(epoch, first, second);
    } else {
      separateBranches(epoch, first, second);
    }
    if (random.nextBoolean()) {
      Thread.sleep(random.nextInt(800));
      interruptProcesses(
          random.nextBoolean() ? ProcessAction.KILL : ProcessAction.PAUSE,
          selectBanks(random, honest, 1 + random.nextInt(honest.size())));
    }

    seats =
        waitForSeats(
                honest,
                "the recovery has ended",
                status -> status.epoch() > epoch && status.isHealthy())
            .getFirst()
            .members();
    culprits = BankSet.EMPTY;
    recorder.recordEvent(new Recovered(epoch));
  }

  private void separateBranches(int epoch, BankSet first, BankSet second)
      throws IOException, InterruptedException, TimeoutException {
    int choice = random.nextInt(4);
    boolean isIsolated = choice != 0;
    // A culprit's batches go to both branches, so its gateways' transfers are kept, not replayed.
    boolean isDisjoint = choice != 1;
    hosts.setForkCuts(
        List.of(isDisjoint ? allBanks.subtract(first) : second, allBanks.subtract(second)),
        isIsolated);
    ForkMode mode = random.nextBoolean() ? ForkMode.SAME_VIEW : ForkMode.CROSS_VIEW;
    applyEvent(new Event.Fork(mode, culprits, List.of(first, second), BankSet.EMPTY, isDisjoint));
    Waits.waitUntil(
        "clients hold conflicting receipts, or a replica has seen the fork",
        () -> recorder.hasConflictingReceipts() || isForkDetected(epoch));
    Map<Client, Integer> startCounts = new HashMap<>();
    hosts.libraries.forEach(client -> startCounts.put(client, recorder.getUnfundedCount(client)));
    sleepDuringFault();
    sleepDuringFault();
    Waits.pollUntil(
        isIsolated ? DIVERGENCE_TIMEOUT : Duration.ZERO,
        () ->
            isForkDetected(epoch)
                || startCounts.entrySet().stream()
                    .allMatch(
                        start ->
                            recorder.getUnfundedCount(start.getKey())
                                >= start.getValue() + UNFUNDED_COUNT_PER_BRANCH));
    applyEvent(new Event.Heal());
    hosts.setForkCuts(List.of(BankSet.EMPTY, BankSet.EMPTY), false);
  }

  private void hideCertificate(int epoch, BankSet first, BankSet second)
      throws IOException, InterruptedException, TimeoutException {
    applyEvent(
        new Event.Fork(
            ForkMode.HIDDEN_CERTIFICATE, culprits, List.of(first, second), BankSet.EMPTY, false));
    Waits.waitUntil(
        "the culprits hold a hidden receipt, or a replica has seen the fork",
        () -> Files.exists(hiddenReceiptFile) || isForkDetected(epoch));
    sleepDuringFault();
    applyEvent(new Event.Heal());
    sleepDuringFault();
    if (Files.exists(hiddenReceiptFile)) {
      recorder.recordEvent(new Fault("present the hidden receipt"));
      hosts.presentReceipt(Documents.read(hiddenReceiptFile, ReceiptDocument.class).receipt());
    }
  }

  private boolean isForkDetected(int epoch) throws IOException {
    return replicas.readStatuses(machines.getCurrent(honest)).stream()
        .anyMatch(status -> status.isFrozen() || status.epoch() > epoch);
  }

  /**
   * Returns the statuses of {@code banks} once they are of one epoch and meet {@code condition}.
   */
  private List<StatusSample> waitForSeats(
      BankSet banks, String description, Predicate<StatusSample> condition)
      throws IOException, InterruptedException, TimeoutException {
    List<StatusSample> statuses = new ArrayList<>();
    long startMicros = System.currentTimeMillis() * 1000;
    Waits.waitUntil(
        description,
        () -> {
          statuses.clear();
          statuses.addAll(replicas.readStatuses(machines.getCurrent(banks)));
          return statuses.size() == banks.size()
              && statuses.stream()
                  .allMatch(
                      status ->
                          status.timeMicros() > startMicros
                              && status.epoch() == statuses.getFirst().epoch()
                              && condition.test(status));
        });
    return statuses;
  }

  private void sleepDuringFault() throws InterruptedException {
    Thread.sleep(List.of(200, 1500, 4000, 8000).get(random.nextInt(4)));
  }

  private void applyEvent(Event event) throws IOException {
    String description =
        event.formatDescription()
            + (event instanceof Event.ProcessFault fault && fault.keepsSignerState()
                ? ", keeping the signer state"
                : "");
    recordFault(description);
    machines = machines.applyEvent(event);
    replicas.applyEvent(event);
  }

  private void recordFault(String description) {
    recorder.recordEvent(new Fault(description));
    progress.accept(description);
  }
}
