package org.zinnia.testbed.simulation;

import org.zinnia.testbed.adversary.AdversaryCommand;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.simulation.world.Cluster;
import org.zinnia.testbed.simulation.world.ClusterOptions;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.testbed.adversary.ForkMode;
import org.zinnia.testbed.simulation.world.Host;
import java.util.stream.IntStream;
import java.util.List;
import java.util.Map;
import org.zinnia.testbed.simulation.world.MemoryDisk;
import org.zinnia.testbed.adversary.MisbehaviorMode;
import org.jspecify.annotations.Nullable;
import java.util.random.RandomGenerator;
import org.zinnia.consensus.ReplicaConfig;
import java.util.SplittableRandom;
import org.zinnia.protocol.committee.Thresholds;

/** The script of one seeded run: random faults and attacks, and then the final audit. */
final class RandomScenario {
  private static final double TRANSFER_RATE = 1;
  private static final int FLOOD_RATE = 10;
  private static final long FORK_TIMEOUT_MILLIS = 20_000;

  private final Simulation simulation;
  private final Cluster cluster;
  private final RandomGenerator random;
  private final BankSet malicious;
  private final int replicaCount;
  private String attack = "none";

  RandomScenario(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.getCluster();
    random = cluster.getRandom();
    malicious = cluster.getOptions().malicious();
    replicaCount = cluster.getOptions().replicaCount();
  }

  /** Derives the cluster from {@code seed}; a null count is chosen at random. */
  static ClusterOptions createOptions(long seed, @Nullable Integer replicas, @Nullable Integer maliciousReplicas) {
    RandomGenerator random = new SplittableRandom(seed).split();
    // Both draws are always made, so that a run is the same with and without explicit counts.
    int sizeDraw = random.nextInt(20);
    int maliciousDraw = random.nextInt(1 << 20);
    int size = replicas != null ? replicas : Math.floorMod(seed, 20) == 0 ? 31 : sizeDraw < 11 ? 4 : 7;
    List<Integer> counts = size == 31 ? List.of(0, 10, 11, 14, 17, 20) : IntStream.range(0, Thresholds.getQuorum(size)).boxed().toList();
    int maliciousCount = maliciousReplicas != null ? maliciousReplicas : counts.get(maliciousDraw % counts.size());
    BankSet malicious = RandomChoices.selectBanks(random, BankSet.of(IntStream.range(0, size).toArray()), maliciousCount);
    boolean isLarge = size > 10;
    ReplicaConfig base = ClusterOptions.DEFAULT_CONFIG;
    ReplicaConfig config = new ReplicaConfig(
        isLarge ? 400 : RandomChoices.selectElement(random, List.of(40, 150, 300)), isLarge ? 600 : base.idleBlockIntervalMillis(),
        RandomChoices.selectElement(random, List.of(0, 700, 1_500, 3_000)), base.progressTimeoutMillis(),
        RandomChoices.selectElement(random, List.of(1_000, 3_000)), isLarge ? 500 : base.gossipIntervalMillis(),
        RandomChoices.selectElement(random, List.of(4, 4_096)), base.maximumPoolBytes());
    return new ClusterOptions(
        seed, size, malicious, config, RandomChoices.selectElement(random, List.of(5, 40, 150)), !isLarge && random.nextInt(8) == 0);
  }

  /** Returns the name of the fork attempt, or "none". */
  String getAttack() {
    return attack;
  }

  /** Returns the result of {@link Simulation#finishRun}. */
  @Nullable Map<Disposition, Integer> runScript() {
    cluster.setTransferRate(TRANSFER_RATE);
    simulation.runFor(random.nextInt(2_500));
    if (malicious.size() > Thresholds.getFaultBound(replicaCount)) {
      runForkAndRecovery();
    } else if (malicious.isEmpty() && random.nextInt(6) == 0) {
      runSignerRollback();
    } else {
      runWithinFaultBound();
    }
    return simulation.finishRun();
  }

  /** A replica without its data counts against the fault bound until it has caught up. */
  private void runWithinFaultBound() {
    int spareCount = Thresholds.getFaultBound(replicaCount) - malicious.size();
    FaultInjector faults = new FaultInjector(simulation, RandomChoices.selectBanks(random, cluster.getHonestBanks(), spareCount));
    if (!malicious.isEmpty() && random.nextInt(4) == 0) {
      startAttack();
      simulation.runFor(random.nextInt(5_000));
    }
    injectFaults(faults, random.nextInt(3, 10), true);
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

  private void runForkAndRecovery() {
    FaultInjector faults = new FaultInjector(simulation, BankSet.EMPTY);
    if (random.nextInt(4) == 0) {
      injectFaults(faults, random.nextInt(1, 4), false);
      simulation.healNetwork();
    }
    cluster.getHonestHosts().forEach(Host::startReplica);
    simulation.tryRunUntil(
        () -> cluster.getHosts().stream().allMatch(host -> host.isResponsive() && host.getReplica().getStatus().isWritable()),
        FORK_TIMEOUT_MILLIS);
    List<Host> twins = startAttack();
    simulation.tryRunUntil(simulation.getMonitor()::hasForked, FORK_TIMEOUT_MILLIS);
    simulation.runFor(random.nextInt(3_000));
    if (random.nextBoolean()) {
      twins.forEach(Host::crashReplica);
    }
    simulation.healNetwork();
    if (!cluster.getHiddenReceipts().isEmpty()) {
      simulation.runFor(random.nextInt(4_000));
    }
    changeMisbehavior(malicious);
    if (random.nextBoolean()) {
      cluster.getHiddenReceipts().forEach(receipt -> cluster.presentReceipt(cluster.getHonestHosts().getFirst(), receipt));
    }
    simulation.runFor(random.nextInt(600));
    injectFaults(faults, random.nextInt(6), true);
  }

  private void injectFaults(FaultInjector faults, int faultCount, boolean isMisbehaving) {
    for (int index = 0; index < faultCount; index++) {
      if (isMisbehaving && !malicious.isEmpty() && random.nextInt(3) == 0) {
        changeMisbehavior(random.nextBoolean() ? malicious : RandomChoices.selectBanks(random, malicious, 1 + random.nextInt(malicious.size())));
      }
      faults.injectFault();
      simulation.runFor(random.nextInt(random.nextBoolean() ? 400 : 2_000));
    }
  }

  private void changeMisbehavior(BankSet banks) {
    MisbehaviorMode mode = RandomChoices.selectElement(random, List.of(MisbehaviorMode.values()));
    simulation.setMisbehavior(banks, new AdversaryCommand.Misbehave(mode, FLOOD_RATE));
  }

  /** Chooses sides that can both reach a quorum if any can. Returns the twins that it has started. */
  private List<Host> startAttack() {
    int quorum = Thresholds.getQuorum(replicaCount);
    BankSet honest = cluster.getHonestBanks();
    boolean isTwins = random.nextInt(4) == 0;
    int spareCount = Math.max(0, malicious.size() - (2 * quorum - replicaCount));
    BankSet oneSideOnly = RandomChoices.selectBanks(random, malicious, isTwins || random.nextBoolean() ? 0 : random.nextInt(spareCount + 1));
    int largestSize = Math.max(1, honest.size() - Math.max(1, quorum - malicious.size()));
    int smallestSize = Math.clamp(quorum - malicious.size() + oneSideOnly.size(), 1, largestSize);
    BankSet secondSide = RandomChoices.selectBanks(random, honest, random.nextInt(smallestSize, largestSize + 1));
    if (isTwins) {
      attack = "twins";
      return simulation.startTwins(honest.subtract(secondSide), secondSide);
    }
    ForkMode mode = RandomChoices.selectElement(random, List.of(ForkMode.values()));
    attack = mode.getName();
    simulation.startFork(new AdversaryCommand.Fork(mode, malicious, honest.subtract(secondSide), secondSide, oneSideOnly));
    return List.of();
  }
}
