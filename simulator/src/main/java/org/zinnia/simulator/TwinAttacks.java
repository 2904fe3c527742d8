package org.zinnia.simulator;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.simulator.adversary.Messages;
import org.zinnia.simulator.invariant.Invariant;
import org.zinnia.simulator.invariant.InvariantViolation;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter;
import org.zinnia.simulator.world.Network;

/**
 * Forks by twins in which the attacker also chooses what the honest replicas lose or miss. All need
 * more malicious seats than the fault bound, in epoch 0.
 */
final class TwinAttacks {
  private static final long STEP_TIMEOUT_MILLIS = 20_000;
  private static final long PROOF_TIMEOUT_MILLIS = 60_000;
  private static final long SUBMISSION_TIMEOUT_MILLIS = 5_000;

  private enum Damage {
    NONE,
    CORRUPT_BLOCK,
    EMPTY_DISK
  }

  private record Side(List<Host> honestHosts, List<Host> maliciousHosts) {
    List<Host> listHosts() {
      return Stream.concat(honestHosts.stream(), maliciousHosts.stream()).toList();
    }
  }

  private final Simulation simulation;
  private final Cluster cluster;
  private final RandomGenerator random;
  private final BankSet malicious;
  private final Side first;
  private final Side second;

  /** Starts the fork. */
  TwinAttacks(Simulation simulation, BankSet firstSide, BankSet secondSide) {
    this.simulation = simulation;
    cluster = simulation.getCluster();
    random = cluster.getRandom();
    malicious = cluster.getOptions().malicious();
    first = new Side(cluster.getHosts(firstSide), cluster.getHosts(malicious));
    second = new Side(cluster.getHosts(secondSide), simulation.startTwins(firstSide, secondSide));
  }

  /** Returns the twins. */
  List<Host> runRandomAttack() {
    if (cluster.getOptions().hasLibraryClients() && random.nextBoolean()) {
      commitOnlyForClients();
      return second.maliciousHosts;
    }
    if (random.nextInt(5) == 0) {
      freezeBeforeCommits();
      return second.maliciousHosts;
    }
    Damage damage = RandomChoices.selectElement(random, List.of(Damage.values()));
    // The recovery needs an honest copy of each reported block, so a damaged replica needs a
    // neighbor.
    boolean isFirstStopped =
        damage == Damage.NONE
            ? random.nextBoolean()
            : first.honestHosts.size() > second.honestHosts.size();
    stopSide(isFirstStopped ? first : second, isFirstStopped ? second : first, damage);
    return second.maliciousHosts;
  }

  /**
   * Stops one side, so that the other grows much longer. One of the stopped replicas can then
   * return to the other side, with its disk intact, corrupt or empty.
   */
  private void stopSide(Side stopped, Side running, Damage damage) {
    simulation.tryRunUntil(simulation.getMonitor()::hasForked, STEP_TIMEOUT_MILLIS);
    cluster.getGateways().forEach(gateway -> gateway.setReachableHosts(stopped.honestHosts));
    simulation.runFor(random.nextInt(6_000));
    Host moved = RandomChoices.selectElement(random, stopped.honestHosts);
    boolean isDamaged =
        damage != Damage.NONE && simulation.tryRunUntil(() -> hasCopyOfLock(moved, stopped), 2_000);
    stopped.listHosts().forEach(Host::crashReplica);
    if (isDamaged) {
      damageDisk(moved, damage);
    }
    // After a long stop, the branch with fewer entries ends far above the winner.
    boolean isLongStop = !isDamaged && random.nextBoolean();
    simulation.runFor(
        isLongStop
            ? random.nextInt(50_000, 100_000)
            : random.nextInt(random.nextBoolean() ? 8_000 : 50_000));
    if (isDamaged || (!isLongStop && random.nextInt(4) > 0)) {
      moveReplica(moved, stopped, running, !isDamaged);
    }
    stopped.listHosts().forEach(Host::startReplica);
  }

  /** Removes all data, or the first block that the saved snapshot does not cover. */
  private void damageDisk(Host host, Damage damage) {
    MemoryDisk disk = host.getDisk();
    CertifiedSnapshot saved = disk.loadSnapshot();
    BlockId id = disk.getCommittedId(saved == null ? 1 : saved.snapshot().getHeight() + 1);
    if (id == null || damage == Damage.EMPTY_DISK) {
      host.replaceDisk(new MemoryDisk(disk.getSignerState()));
    } else {
      cluster.getTrace().recordEvent(host, "block at height " + id.height() + " is corrupt");
      disk.corruptBlock(id);
    }
  }

  /** Without headers, the replica can catch up only by a snapshot. */
  private void moveReplica(Host moved, Side stopped, Side running, boolean areHeadersWithheld) {
    cluster.getTrace().recordEvent("script", moved + " returns to the other side");
    Network network = simulation.getNetwork();
    network.healPartitions();
    network.partitionHosts(
        stopped.listHosts().stream().filter(host -> !host.equals(moved)).toList(),
        running.listHosts(),
        false);
    cluster.getGateways().forEach(gateway -> gateway.setReachableHosts(running.maliciousHosts));

    network.addFilter(
        (sender, _, message) ->
            sender.equals(moved)
                    && (message instanceof GossipMessage.Status
                        || !Messages.listCertificates(message).isEmpty()
                        || (areHeadersWithheld
                            && message instanceof SyncMessage.HeaderRequest
                            && moved.getDisk().getLowestHeight() == 0))
                ? MessageFilter.Verdict.DROP
                : MessageFilter.Verdict.DELIVER);
    moved.startReplica();
    simulation.runFor(random.nextInt(2_000, 25_000));
  }

  private static boolean hasCopyOfLock(Host host, Side side) {
    byte[] encoded = host.getDisk().getSignerState();
    SignerState state = encoded == null ? null : ByteReader.decode(encoded, SignerState::read);
    Certificate lock = state == null ? null : state.main().lock();
    return lock != null
        && side.honestHosts.stream()
            .anyMatch(
                other ->
                    !other.equals(host)
                        && other.getDisk().copyWithSignerState(null).hasBlock(lock.getBlockId()));
  }

  /**
   * Keeps the commit certificates of both sides from the honest replicas, freezes the epoch with a
   * proof against as few keys as that takes, falls silent, and only then presents the certificates.
   */
  private void freezeBeforeCommits() {
    withholdCommits();
    Certificate firstCommit = stopMaliciousHosts(first);
    simulation.runFor(random.nextInt(12_000));
    Certificate secondCommit = stopMaliciousHosts(second);
    if (firstCommit == null
        || secondCommit == null
        || cluster.getNewestHistory().getEpoch() > 0
        || !simulation
            .getMonitor()
            .isConflicting(firstCommit.getBlockId(), secondCommit.getBlockId())) {
      return;
    }
    int size = cluster.getOptions().replicaCount();
    Proof proof =
        simulation.signEquivocation(
            RandomChoices.selectBanks(random, malicious, Thresholds.getFreezeCount(size)));
    cluster
        .getHonestHosts()
        .forEach(host -> host.callReplica(replica -> replica.submitProof(proof)));
    simulation.runFor(1_000);
    simulation.healNetwork();
    for (Certificate committed : List.of(firstCommit, secondCommit)) {
      submitEvidence(RandomChoices.selectElement(random, cluster.getHonestHosts()), committed);
    }
    if (!simulation.tryRunUntil(
        () -> simulation.getMonitor().getProvenBanks().size() > Thresholds.getFaultBound(size),
        PROOF_TIMEOUT_MILLIS)) {
      throw new InvariantViolation(
          Invariant.CONFLICT_YIELDS_PROOF,
          "two conflicting commit certificates were presented, but the proven banks are "
              + simulation.getMonitor().getProvenBanks(),
          null);
    }
  }

  /** Acts as an operator, who repeats {@code evidence submit} only if the node has not answered. */
  private void submitEvidence(Host host, Certificate committed) {
    AtomicBoolean isAccepted = new AtomicBoolean();
    if (host.isRunning()) {
      host.callReplica(
          replica -> {
            replica.submitCertificate(committed);
            replica.syncEvidence(() -> isAccepted.set(true));
          });
    }
    cluster
        .getScheduler()
        .scheduleAfter(
            SUBMISSION_TIMEOUT_MILLIS,
            () -> {
              if (!isAccepted.get()) {
                submitEvidence(host, committed);
              }
            });
  }

  /**
   * Shows commit certificates only to the clients that ask, and then causes a recovery without
   * them.
   */
  private void commitOnlyForClients() {
    withholdCommits();
    stopMaliciousHosts(first);
    stopMaliciousHosts(second);
    Proof proof = simulation.signEquivocation(malicious);
    cluster.getHonestHosts().stream()
        .filter(Host::isRunning)
        .forEach(host -> host.callReplica(replica -> replica.submitProof(proof)));
  }

  private void withholdCommits() {
    cluster.getTrace().recordEvent("script", "the commit certificates are withheld");
    simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) ->
                sender.isMalicious() && !receiver.isMalicious() && revealsCommit(message)
                    ? MessageFilter.Verdict.DROP
                    : MessageFilter.Verdict.DELIVER);
    simulation.runFor(random.nextInt(4_000, 12_000));
  }

  /** Returns their commit certificate. */
  private static @Nullable Certificate stopMaliciousHosts(Side side) {
    Certificate committed =
        side.maliciousHosts.getFirst().getReplica().getHead().commitCertificate();
    side.maliciousHosts.forEach(Host::crashReplica);
    return committed;
  }

  private static boolean revealsCommit(Message message) {
    return message instanceof GossipMessage.Status
        || (message instanceof OrderingMessage.VoteMessage(Vote vote)
            && vote.statement().kind() != StatementKind.PREPARE);
  }
}
