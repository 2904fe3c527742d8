package org.zinnia.testbed.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.upgrade.UpgradeFiles;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.replica.ControlMessage;
import org.zinnia.testbed.replica.ReplicaMain;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Machines;
import org.zinnia.testbed.wan.NetworkState;

/**
 * The replicas of this machine as child processes, and the part of each event that concerns them.
 * One thread applies events; any thread may read the status.
 */
public final class ReplicaGroup implements Closeable {
  private static final long WAIT_TIMEOUT_MICROS = 90_000_000;
  private static final int FORK_BLOCK_COUNT = 4;

  private final NavigableMap<Integer, ReplicaProcess> processes = new ConcurrentSkipListMap<>();
  private final ReplicaLauncher launcher;
  private final Map<Integer, AdversaryCommand> misbehaviors = new HashMap<>();
  private final Map<Integer, Integer> syncDelaysMillis = new HashMap<>();
  private final BankSet replicas;
  private final BankSet maliciousReplicas;
  private volatile BankSet standbys = BankSet.EMPTY;

  private Machines machines;
  private NetworkState network = NetworkState.INITIAL;

  public ReplicaGroup(ReplicaLauncher launcher, BankSet replicas, BankSet maliciousReplicas) {
    this.launcher = launcher;
    this.replicas = replicas;
    this.maliciousReplicas = maliciousReplicas;
    machines = Machines.createInitial(launcher.specification().shape());
    for (int replica : replicas.toArray()) {
      addProcess(replica);
    }
  }

  public void startReplicas() throws IOException {
    applyEvent(new Event.ProcessFault(Event.ProcessAction.START, replicas, false));
  }

  public void applyEvent(Event event) throws IOException {
    network = network.applyEvent(event);
    machines = machines.applyEvent(event);
    if (event instanceof Event.ProcessFault fault) {
      applyProcessFault(fault);
      return;
    }
    if (event instanceof Event.Stage stage) {
      stageRelease(findTargets(stage.replicas()));
      return;
    }
    if (event instanceof Event.Upgrade) {
      if (replicas.contains(0)) {
        NextRelease.submitApproval(launcher);
      }
      return;
    }
    if (event instanceof Event.AwaitSigning) {
      awaitSigning();
      return;
    }
    if (event instanceof Event.AwaitFork) {
      awaitFork();
      return;
    }
    if (event instanceof Event.ChangeSeats change) {
      changeSeats(change.replicas(), change.waiverSeats());
      return;
    }
    if (event instanceof Event.LimitCpu limit) {
      for (int replica : findTargets(limit.replicas()).toArray()) {
        getProcess(replica).limitCpu(limit.percent());
      }
      return;
    }
    if (event instanceof Event.DelaySyncs delay) {
      for (int replica : findTargets(delay.replicas()).toArray()) {
        syncDelaysMillis.put(replica, delay.delayMillis());
      }
    }
    for (int replica : replicas.union(standbys).toArray()) {
      AdversaryCommand attack = createAttack(event, replica);
      if (attack instanceof AdversaryCommand.Misbehave) {
        misbehaviors.put(replica, attack);
      }
      getProcess(replica)
          .sendMessage(createMessage(replica, attack).withNextLeaders(event.getNextLeaders()));
    }
  }

  public BankSet getRunningReplicas() {
    return replicas.union(standbys).filter(replica -> getProcess(replica).isRunning());
  }

  public BankSet getRunningHonestReplicas() {
    return getRunningReplicas().subtract(maliciousReplicas);
  }

  /**
   * Returns the newest sample of each of {@code selection} whose current process has written one.
   */
  public List<StatusSample> readStatuses(BankSet selection) throws IOException {
    List<StatusSample> samples = new ArrayList<>();
    for (int replica : selection.toArray()) {
      Optional.ofNullable(getProcess(replica).readStatus()).ifPresent(samples::add);
    }
    return samples;
  }

  /** Describes each replica that has ended although no event killed it. */
  public List<String> listCrashes() {
    return processes.values().stream().flatMap(process -> process.findCrash().stream()).toList();
  }

  @Override
  public void close() throws IOException {
    killReplicas(replicas.union(standbys));
  }

  /**
   * On the standbys' host, blocks until the new epoch has begun. The banks' earlier processes stay
   * as they are.
   */
  private void changeSeats(BankSet banks, BankSet waiverSeats) throws IOException {
    ClusterSpecification specification = launcher.specification();
    String standbyHost = specification.getHost(specification.shape().replicaCount());
    if (replicas.filter(replica -> specification.getHost(replica).equals(standbyHost)).isEmpty()) {
      return;
    }
    SeatCeremony ceremony = new SeatCeremony(launcher, banks, machines);
    ceremony.createStandbys();
    BankSet added = BankSet.EMPTY;
    for (int bank : banks.toArray()) {
      int standby = machines.getCurrent(bank);
      addProcess(standby);
      added = added.add(standby);
      standbys = standbys.union(added);
      getProcess(standby).startProcess(ControlMessage.create(network, bank, null));
    }
    // A process writes its first sample once its operator API listens.
    while (readStatuses(added).size() < added.size()) {
      if (!listCrashes().isEmpty() || Thread.currentThread().isInterrupted()) {
        throw new IOException("the new replicas did not start: " + listCrashes());
      }
      LockSupport.parkNanos(200_000_000);
    }
    ceremony.submitChange(waiverSeats);
  }

  private void stageRelease(BankSet targets) throws IOException {
    Path directory = launcher.cluster().getReplicaRoot().resolve("next-release");
    for (int replica : targets.toArray()) {
      new UpgradeFiles(NodeConfig.read(launcher.cluster().getConfigFile(replica)))
          .writeStaged(
              Files.exists(directory)
                  ? NextRelease.describeInstallation(directory)
                  : NextRelease.createInstallation(directory));
    }
  }

  private void awaitSigning() throws IOException {
    BankSet current = findTargets(machines.shape().getAllBanks());
    waitForStatuses(
        current, status -> status.state() == ReplicaState.ACTIVE && status.isSigning(), "sign");
  }

  /**
   * The branches have diverged when the malicious replicas have signed both, except for the blocks
   * in flight.
   */
  private void awaitFork() throws IOException {
    Event.Fork fork = network.fork();
    if (fork == null) {
      throw new IOException("await-fork must lie between a fork and its heal");
    }
    long sideFlags = StatusSample.getSideFlag(0) | StatusSample.getSideFlag(1);
    waitForStatuses(
        findTargets(fork.malicious().subtract(fork.oneSideOnly())),
        status -> (status.attackFlags() & sideFlags) == sideFlags,
        "sign both sides");
    BankSet honest = getRunningHonestReplicas();
    long height =
        readStatuses(honest).stream().mapToLong(StatusSample::height).max().orElse(0)
            + FORK_BLOCK_COUNT;
    waitForStatuses(honest, status -> status.height() >= height, "reach height " + height);
  }

  private void waitForStatuses(
      BankSet selection, Predicate<StatusSample> condition, String description) throws IOException {
    long deadlineMicros = WallClock.getMicros() + WAIT_TIMEOUT_MICROS;
    while (readStatuses(selection).stream().filter(condition).count() < selection.size()) {
      if (WallClock.getMicros() > deadlineMicros || Thread.currentThread().isInterrupted()) {
        throw new IOException(
            "not all of replicas %s %s after %d s"
                .formatted(selection, description, WAIT_TIMEOUT_MICROS / 1_000_000));
      }
      LockSupport.parkNanos(200_000_000);
    }
  }

  private void addProcess(int replica) {
    ReplicaMain.Role role =
        maliciousReplicas.contains(replica) ? ReplicaMain.Role.MALICIOUS : ReplicaMain.Role.HONEST;
    processes.put(replica, new ReplicaProcess(launcher, replica, role));
  }

  private @Nullable AdversaryCommand createAttack(Event event, int replica) {
    return switch (event) {
      case Event.Fork fork when machines.getCurrent(fork.malicious()).contains(replica) ->
          new AdversaryCommand.Fork(
              fork.mode(),
              fork.malicious(),
              fork.sides().get(0),
              fork.sides().get(1),
              fork.oneSideOnly());
      case Event.Misbehave misbehave
          when machines.getCurrent(misbehave.replicas()).contains(replica) ->
          new AdversaryCommand.Misbehave(
              misbehave.mode(),
              AdversaryCommand.Misbehave.DEFAULT_FLOOD_RATE,
              misbehave.replicas(),
              misbehave.leadingCount());
      case Event.Heal _ when maliciousReplicas.contains(replica) -> new AdversaryCommand.Heal();
      default -> null;
    };
  }

  private ControlMessage createMessage(int replica, @Nullable AdversaryCommand attack) {
    return ControlMessage.create(network, machines.shape().getBank(replica), attack)
        .withSyncDelay(syncDelaysMillis.getOrDefault(replica, 0));
  }

  /** Returns this machine's replicas of {@code banks}, or of the leader if that is null. */
  private BankSet findTargets(@Nullable BankSet banks) throws IOException {
    return replicas
        .union(standbys)
        .intersect(machines.getCurrent(banks == null ? findLeader() : banks));
  }

  private void applyProcessFault(Event.ProcessFault fault) throws IOException {
    BankSet targets = findTargets(fault.replicas());
    for (int replica : targets.toArray()) {
      ReplicaProcess process = getProcess(replica);
      switch (fault.action()) {
        case KILL -> killReplicas(targets);
        case STOP -> process.stopProcess();
        case START -> process.startProcess(createMessage(replica, misbehaviors.get(replica)));
        case PAUSE -> process.pauseProcess();
        case RESUME -> process.resumeProcess();
        case WIPE -> process.wipeDisk(fault.keepsSignerState());
        case COPY_DISK -> process.copyDisk();
        case RESTORE_DISK -> process.restoreDisk(fault.keepsSignerState());
      }
    }
  }

  /** Signals all of {@code targets} before it waits for any, so that they fail together. */
  private void killReplicas(BankSet targets) throws IOException {
    List<CompletableFuture<?>> exits = new ArrayList<>();
    for (int replica : targets.toArray()) {
      exits.add(getProcess(replica).killProcess());
    }
    exits.forEach(CompletableFuture::join);
  }

  /** Returns the leader that most running replicas report. */
  private BankSet findLeader() throws IOException {
    List<Integer> leaders =
        readStatuses(getRunningReplicas()).stream()
            .map(StatusSample::leader)
            .filter(leader -> leader >= 0)
            .toList();
    if (leaders.isEmpty()) {
      throw new IOException("an event names the leader, but no running replica reports one");
    }
    return BankSet.of(
        Collections.max(
            leaders, Comparator.comparingInt(leader -> Collections.frequency(leaders, leader))));
  }

  private ReplicaProcess getProcess(int replica) {
    return Objects.requireNonNull(processes.get(replica));
  }
}
