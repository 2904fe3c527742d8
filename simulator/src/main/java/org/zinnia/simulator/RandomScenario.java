package org.zinnia.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.invariant.Invariant;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.GovernancePlan;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

/** The script of one seeded run: random faults and attacks, and then the final audit. */
public final class RandomScenario {
  private static final double TRANSFER_RATE = 1;
  private static final int FULL_JUNK_MILLIS = 3_000;
  private static final int FLOOD_RATE = 10;
  private static final long STEP_TIMEOUT_MILLIS = 20_000;

  /** Its margin of 150 s exceeds what a leader can hold block time back. */
  private static final long RETENTION_MILLIS = 3_600_000;

  private final Simulation simulation;
  private final Cluster cluster;
  private final RandomGenerator random;
  private final RandomFaults faults;
  private final BankSet malicious;
  private String attack = "none";

  RandomScenario(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.getCluster();
    random = cluster.getRandom();
    faults = new RandomFaults(simulation);
    malicious = cluster.getOptions().malicious();
  }

  /** Derives the cluster from {@code seed}; a null count is chosen at random. */
  public static ClusterOptions createOptions(
      long seed, @Nullable Integer replicas, @Nullable Integer maliciousReplicas) {
    RandomGenerator random = new SplittableRandom(seed).split();
    // Both draws are always made, so that a run is the same with and without explicit counts.
    int sizeDraw = random.nextInt(20);
    int maliciousDraw = random.nextInt(1 << 20);
    int size =
        replicas != null ? replicas : Math.floorMod(seed, 20) == 0 ? 31 : sizeDraw < 11 ? 4 : 7;
    List<Integer> counts =
        size == 31
            ? List.of(0, 10, 11, 14, 17, 20)
            : IntStream.range(0, Thresholds.getQuorum(size)).boxed().toList();
    int maliciousCount =
        maliciousReplicas != null ? maliciousReplicas : counts.get(maliciousDraw % counts.size());
    BankSet malicious =
        RandomChoices.selectBanks(
            random, BankSet.of(IntStream.range(0, size).toArray()), maliciousCount);
    boolean isLarge = size > 10;
    ReplicaConfig base = ReplicaConfig.DEFAULT;
    // The default distance needs minutes of history, and would leave snapshots untested.
    ReplicaConfig config =
        new ReplicaConfig(
            base.blockIntervalMillis(),
            base.idleBlockIntervalMillis(),
            base.viewDurationMillis(),
            base.timeoutUnitMillis(),
            base.checkpointIntervalMillis(),
            base.gossipIntervalMillis(),
            RandomChoices.selectElement(random, List.of(4L, base.snapshotSyncDistance())),
            base.maximumPoolBytes());
    return new ClusterOptions(
        seed,
        size,
        malicious,
        config,
        RandomChoices.selectElement(random, List.of(5, 40, 150)),
        !isLarge && random.nextInt(8) == 0,
        GovernanceScenario.createPlan(random, size, malicious),
        random.nextBoolean(),
        random.nextInt(3) == 0
            ? new Retention(RETENTION_MILLIS, 1L << random.nextInt(1, 9))
            : null);
  }

  /** Returns the name of the first attack, or "none". */
  String getAttack() {
    return attack;
  }

  /**
   * Runs only the scripts that allow a restart of every replica at any time. The others bound a
   * pause, or depend on the peers' memory.
   */
  @Nullable Map<Disposition, Integer> runRestartTolerantScript(Runnable lastStep) {
    return runScript(
        () -> {
          GovernancePlan plan = cluster.getOptions().governance();
          if (plan != null) {
            new GovernanceScenario(simulation, this, plan).runScript();
          } else {
            runLaterEpoch();
          }
          lastStep.run();
        });
  }

  /** Returns the result of {@link Simulation#finishRun}. */
  @Nullable Map<Disposition, Integer> runScript() {
    return runScript(this::runRandomScript);
  }

  private @Nullable Map<Disposition, Integer> runScript(Runnable script) {
    try (ClientScenario clients =
        cluster.getOptions().hasLibraryClients() ? new ClientScenario(simulation) : null) {
      runFaults(script);
      if (clients == null) {
        return simulation.finishRun();
      }
      clients.endFaults();
      Map<Disposition, Integer> dispositions = simulation.finishRun();
      if (dispositions != null) {
        clients.auditClients();
      }

      return dispositions;
    }
  }

  private void runFaults(Runnable script) {
    cluster.setTransferRate(TRANSFER_RATE);
    BackgroundTraffic traffic = new BackgroundTraffic(simulation);
    traffic.startTraffic();
    if (!malicious.isEmpty() && random.nextBoolean()) {
      simulation.getNetwork().addPermanentFilter(new ReportInflater(cluster));
    }
    simulation.runFor(random.nextInt(2_500));
    script.run();
    traffic.stopTraffic();
  }

  private void runRandomScript() {
    GovernancePlan plan = cluster.getOptions().governance();
    if (plan != null) {
      new GovernanceScenario(simulation, this, plan).runScript();
    } else if (malicious.isEmpty() && random.nextInt(8) == 0) {
      runSignerRollback();
    } else if (countSurplusSeats() >= 0) {
      int choice = malicious.isEmpty() ? -1 : random.nextInt(5);
      if (choice == 0) {
        runRetiredKeyAttack();
      }
      // A skip of the clocks costs a view, which the bounds on pauses do not allow for.
      if (choice < 2 || cluster.getOptions().retention() != null || runTimedAttack()) {
        runWithinFaultBound();
      }
    } else if (malicious.size() <= Thresholds.getMaximumFreshSeats(getCommittee().getSize())
        && cluster.getOptions().retention() == null
        && random.nextInt(12) == 0) {
      // Only more seats than the fault bound can make a replica join their timeouts.
      simulation.runUntilCommitted(3);
      attackEpochChange();
    } else {
      runForkAndRecovery();
      if (random.nextInt(3) == 0
          && settleCluster()
          && simulation.getMonitor().getEpochChangeCount() > 0) {
        runLaterEpoch();
      }
      if (random.nextBoolean() && settleCluster()) {
        faults.damageDisplacedBlocks();
      }
    }
  }

  /** With enough unproven accomplices the next epoch forks too. Otherwise old disks come back. */
  private void runLaterEpoch() {
    if (countSurplusSeats() < 0) {
      runForkAndRecovery();
    } else {
      runWithinFaultBound();
    }
  }

  /** Returns whether the malicious replicas still have their seats. */
  private boolean runTimedAttack() {
    simulation.runUntilCommitted(3);
    TimedAttack timed = new TimedAttack(simulation);
    MisbehaviorMode mode = RandomChoices.selectElement(random, List.of(MisbehaviorMode.values()));
    // Only a backlog of junk at its full size tests the fair queueing.
    boolean isFullSize =
        mode.isJunk() && cluster.getOptions().replicaCount() < 31 && random.nextInt(4) == 0;
    int durationMillis = isFullSize ? FULL_JUNK_MILLIS : random.nextInt(5_000, 13_000);
    var command =
        new AdversaryCommand.Misbehave(
            mode, isFullSize ? AdversaryCommand.Misbehave.DEFAULT_FLOOD_RATE : FLOOD_RATE);
    if (mode == MisbehaviorMode.RECOVERY_TIMEOUTS) {
      attackEpochChange();
      return false;
    }
    if (mode.needsLeadership() || random.nextBoolean()) {
      simulation.moveLeadTo(
          RandomChoices.selectElement(random, cluster.getHosts(malicious)).getBank());
    }
    switch (random.nextInt(6)) {
      case 0 -> timed.checkDuring(() -> runAdaptiveAttack(durationMillis));
      case 1 -> {
        recordAttack("selective");
        SelectiveAttacker attacker = new SelectiveAttacker(simulation);
        if (cluster.getOptions().replicaCount() < 31 && random.nextBoolean()) {
          BankSet voters = cluster.getHonestBanks().subtract(BankSet.of(attacker.getLeader()));
          BankSet others =
              RandomChoices.selectBanks(random, voters, random.nextInt(voters.size() - 1));
          attacker.sendFillerBatches(cluster.getHonestBanks().subtract(voters).union(others));
        } else if (random.nextBoolean()) {
          attacker.sendBurst(random.nextInt(1, 9), 1 << random.nextInt(7, 13), random.nextInt(2));
        }
        timed.checkDuring(() -> attacker.attackFor(durationMillis));
      }
      default -> {
        recordAttack(mode.getName());
        timed.attackOrdering(command, durationMillis);
      }
    }
    if (isFullSize) {
      simulation.setMisbehavior(malicious, new AdversaryCommand.Misbehave(mode, FLOOD_RATE));
    }
    return !timed.hasEpochEnded();
  }

  private void attackEpochChange() {
    MisbehaviorMode mode = MisbehaviorMode.RECOVERY_TIMEOUTS;
    recordAttack(mode.getName());
    new TimedAttack(simulation).attackEpochChange(new AdversaryCommand.Misbehave(mode, FLOOD_RATE));
  }

  private void runWithinFaultBound() {
    // A replica without its data counts against the fault bound, and sits out an epoch change.
    boolean isReconfiguring = random.nextInt(4) == 0;
    Committee committee = getCommittee();
    int absenceBound =
        committee.getSize() - committee.getSupermajority() - getMaliciousSeats().size();
    int diskLossCount = isReconfiguring ? Math.max(0, absenceBound) : countSurplusSeats();
    faults.allowDiskLoss(
        RandomChoices.selectBanks(random, committee.getBanks().subtract(malicious), diskLossCount));
    if (!getMaliciousSeats().isEmpty() && random.nextInt(5) == 0) {
      startFork(/* allowsTwins= */ true);
      simulation.runFor(random.nextInt(5_000));
    }
    injectFaults(random.nextInt(3, random.nextInt(8) == 0 ? 30 : 9));
    if (isReconfiguring) {
      submitCommitteeChange(absenceBound < 0);
      injectFaults(random.nextInt(8));
    }
  }

  /**
   * A rollback of the signer state is safe only if an answering peer has seen a later vote, so this
   * script has no other fault.
   */
  private void runSignerRollback() {
    Host host = RandomChoices.selectElement(random, cluster.getHonestHosts());
    MemoryDisk backup = host.getDisk().copyWithSignerState(host.getDisk().getSignerState());
    simulation.runFor(random.nextInt(4_000));
    host.replaceDisk(backup);
    simulation.runFor(cluster.getOptions().maximumDelayMillis() + random.nextInt(10, 1_500));
  }

  /**
   * Retires every honest key, and attacks with those keys once every replica knows the new epoch.
   */
  private void runRetiredKeyAttack() {
    GovernanceDriver governanceDriver = simulation.getGovernanceDriver();
    governanceDriver.submitChange(
        0,
        cluster.getHonestHosts().stream()
            .map(host -> governanceDriver.rekeyReplica(host, 0))
            .toList());
    if (simulation.tryRunUntil(() -> getCommittee().getEpoch() > 0, STEP_TIMEOUT_MILLIS)
        && settleCluster()) {
      recordAttack("retired-keys");
      int sender = RandomChoices.selectBanks(random, malicious, 1).toArray()[0];
      RetiredKeyAttacker attacker = new RetiredKeyAttacker(simulation, sender);
      attacker.runRandomAttacks();
    }
  }

  private void runForkAndRecovery() {
    for (int faultCount = random.nextInt(-8, 4); faultCount > 0; faultCount--) {
      faults.injectFault();
    }
    settleCluster();
    if (getMaliciousSeats().isEmpty()) {
      // An epoch change during the faults has excluded the last malicious seat.
      return;
    }
    List<Host> twins = List.of();
    if (random.nextInt(8) == 0) {
      runAdaptiveAttack(random.nextInt(4_000, 16_000));
    } else {
      int epoch = getCommittee().getEpoch();
      twins = startFork(/* allowsTwins= */ true);
      simulation.tryRunUntil(() -> simulation.getMonitor().hasForked(epoch), STEP_TIMEOUT_MILLIS);
      simulation.runFor(random.nextInt(3_000));
      if (random.nextInt(5) == 0
          && getCommittee().getEpoch() == epoch
          && Invariant.EPOCH_HAS_ONE_SUCCESSOR.isPromised(cluster.getOptions())) {
        // Each side starts an epoch change before it knows of the fork.
        simulation.getGovernanceDriver().submitChange(getCommittee().getEpoch(), List.of());
        simulation.runFor(random.nextInt(8_000));
      }
      for (int faultCount = random.nextInt(-6, 3); faultCount > 0; faultCount--) {
        faults.injectFault();
      }
    }
    faults.takeBackups();
    if (random.nextBoolean()) {
      twins.forEach(Host::crashReplica);
    }
    simulation.healNetwork();
    if (!cluster.getHiddenReceipts().isEmpty()) {
      simulation.runFor(random.nextInt(4_000));
    }
    changeMisbehavior(malicious);
    Host auditor = RandomChoices.selectElement(random, cluster.getHonestHosts());
    if (random.nextBoolean() && auditor.isResponsive()) {
      cluster.getHiddenReceipts().forEach(receipt -> cluster.presentReceipt(auditor, receipt));
    }
    injectFaults(random.nextInt(8));
  }

  /**
   * Ends all faults of the network, and returns whether every honest replica then accepts writes.
   */
  private boolean settleCluster() {
    simulation.healNetwork();
    simulation.restoreHonestHosts();
    return simulation.tryRunUntil(
        () ->
            cluster.getHonestHosts().stream()
                .allMatch(
                    host ->
                        host.isResponsive()
                            && host.getReplica().getStatus().isWritable()
                            && host.getReplica().getHead().history().getEpoch()
                                == simulation.getMonitor().getEpochChangeCount()),
        STEP_TIMEOUT_MILLIS);
  }

  void injectFaults(int faultCount) {
    for (int index = 0; index < faultCount; index++) {
      if (!malicious.isEmpty() && random.nextInt(3) == 0) {
        changeMisbehavior(
            random.nextBoolean()
                ? malicious
                : RandomChoices.selectBanks(
                    random, malicious, 1 + random.nextInt(malicious.size())));
      }
      faults.injectFault();
      if (!getMaliciousSeats().isEmpty() && random.nextInt(8) == 0) {
        runAdaptiveAttack(random.nextInt(6_000));
      }
    }
  }

  private void runAdaptiveAttack(long durationMillis) {
    recordAttack("adaptive");
    new AdaptiveAttacker(simulation).attackFor(durationMillis);
  }

  /**
   * Re-keys some honest seats and readmits excluded banks. Without a waiver the malicious seats
   * could block it.
   */
  private void submitCommitteeChange(boolean needsWaiver) {
    Committee committee = getCommittee();
    int epoch = committee.getEpoch();
    GovernanceDriver governanceDriver = simulation.getGovernanceDriver();
    BankSet honestSeats = committee.getBanks().subtract(malicious);
    List<SeatChange> seats = new ArrayList<>();
    for (Host host :
        cluster.getHosts(RandomChoices.selectBanks(random, honestSeats, random.nextInt(3)))) {
      seats.add(governanceDriver.rekeyReplica(host, epoch));
    }
    for (int bank :
        RandomChoices.selectBanks(
                random, malicious.subtract(committee.getBanks()), random.nextInt(3))
            .toArray()) {
      seats.add(governanceDriver.addCleanMachine(bank, epoch));
    }
    governanceDriver.submitChange(epoch, seats);
    if (needsWaiver) {
      cluster
          .getScheduler()
          .scheduleAfter(
              random.nextInt(3_000), () -> governanceDriver.submitWaiver(epoch, honestSeats));
    }
  }

  void changeMisbehavior(BankSet banks) {
    MisbehaviorMode mode = RandomChoices.selectElement(random, List.of(MisbehaviorMode.values()));
    simulation.setMisbehavior(banks, new AdversaryCommand.Misbehave(mode, FLOOD_RATE));
  }

  /**
   * Chooses sides that can both reach a quorum if any can. Returns the twins that it has started.
   */
  List<Host> startFork(boolean allowsTwins) {
    Committee committee = getCommittee();
    int quorum = committee.getQuorum();
    BankSet attackers = getMaliciousSeats();
    BankSet honest = committee.getBanks().subtract(attackers);
    boolean isTwins = allowsTwins && committee.getEpoch() == 0 && random.nextInt(4) == 0;
    int surplusCount = Math.max(0, attackers.size() - (2 * quorum - committee.getSize()));
    int oneSideCount =
        isTwins
            ? 0
            : RandomChoices.selectElement(
                random, List.of(0, surplusCount, random.nextInt(surplusCount + 1)));
    BankSet oneSideOnly = RandomChoices.selectBanks(random, attackers, oneSideCount);
    int largestSize = Math.max(1, honest.size() - Math.max(1, quorum - attackers.size()));
    int smallestSize = Math.clamp(quorum - attackers.size() + oneSideOnly.size(), 1, largestSize);
    BankSet secondSide =
        RandomChoices.selectBanks(random, honest, random.nextInt(smallestSize, largestSize + 1));
    if (isTwins) {
      recordAttack("twins");
      return countSurplusSeats() < 0 && secondSide.size() < honest.size() && random.nextInt(3) > 0
          ? new TwinAttacks(simulation, honest.subtract(secondSide), secondSide).runRandomAttack()
          : simulation.startTwins(honest.subtract(secondSide), secondSide);
    }
    if (oneSideOnly.isEmpty() && random.nextInt(3) == 0) {
      recordAttack("echo");
      simulation.startEchoAttack(honest.subtract(secondSide), secondSide);
      return List.of();
    }
    ForkMode mode = RandomChoices.selectElement(random, List.of(ForkMode.values()));
    recordAttack(mode.getName());
    simulation.startFork(
        new AdversaryCommand.Fork(
            mode, attackers, honest.subtract(secondSide), secondSide, oneSideOnly));
    return List.of();
  }

  private void recordAttack(String name) {
    attack = attack.equals("none") ? name : attack;
  }

  private Committee getCommittee() {
    return cluster.getNewestHistory().getCommittee();
  }

  private BankSet getMaliciousSeats() {
    Committee committee = getCommittee();
    return malicious.filter(
        bank ->
            committee
                .getKeys(bank)
                .contains(cluster.getHost(bank).getReplicaKeys().getFirst().getPublicKey()));
  }

  /** Returns the fault bound of the current committee minus its malicious seats. */
  private int countSurplusSeats() {
    return Thresholds.getFaultBound(getCommittee().getSize()) - getMaliciousSeats().size();
  }
}
