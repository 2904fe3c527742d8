package org.zinnia.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.adversary.Messages;
import org.zinnia.simulator.invariant.StoredBlocks;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter;
import org.zinnia.simulator.world.Network;

/** Random faults of machines and links, none of which may cost an honest replica its seat. */
final class RandomFaults {
  private final Simulation simulation;
  private final Cluster cluster;
  private final RandomGenerator random;

  private final Map<Integer, MemoryDisk> backups = new HashMap<>();
  private BankSet diskLossBanks = BankSet.EMPTY;

  RandomFaults(Simulation simulation) {
    this.simulation = simulation;

    cluster = simulation.getCluster();
    random = cluster.getRandom();
  }

  /** Only these banks ever lose durable data. */
  void allowDiskLoss(BankSet banks) {
    diskLossBanks = banks;
  }

  /** Records the disks that a later disk loss restores. */
  void takeBackups() {
    cluster
        .getHonestHosts()
        .forEach(host -> backups.put(host.getBank(), host.getDisk().copyWithSignerState(null)));
  }

  /**
   * Waits for a random time or for the next phase of a recovery, injects one fault, and lets it
   * act.
   */
  void injectFault() {
    Host witness = selectHonestHost();
    ReplicaStatus.Phase phase = findPhase(witness);
    simulation.tryRunUntil(() -> findPhase(witness) != phase, random.nextInt(800));
    applyRandomFault();
    simulation.runFor(random.nextInt(random.nextBoolean() ? 200 : 1_600));
  }

  private static ReplicaStatus.@Nullable Phase findPhase(Host host) {
    ReplicaStatus.Recovery recovery =
        host.isResponsive() && host.getReplica().getHead().isStale()
            ? host.getReplica().getStatus().recovery()
            : null;
    return recovery == null ? null : recovery.phase();
  }

  private void applyRandomFault() {
    switch (random.nextInt(17)) {
      case 0 -> crashHosts(List.of(selectHonestHost()));
      case 1 -> crashHosts(cluster.getHosts(selectSomeBanks().intersect(cluster.getHonestBanks())));
      case 2 -> crashHosts(random.nextBoolean() ? cluster.getHonestHosts() : List.of(findLeader()));
      case 3 -> crashDuringSync(random.nextBoolean() ? findLeader() : selectHonestHost());
      case 4 -> selectHonestHost().pauseReplica(random.nextInt(4_000));
      case 5 -> partitionBanks(selectSomeBanks());
      case 6 -> partitionBanks(BankSet.of(findLeader().getBank()));
      case 7 ->
          simulation
              .getNetwork()
              .setConditions(
                  new Network.Conditions(
                      RandomChoices.selectElement(random, List.of(20, 300, 1_500)),
                      RandomChoices.selectElement(random, List.of(0.0, 0.02, 0.2)),
                      RandomChoices.selectElement(random, List.of(0.0, 0.1, 1.0))));
      case 8, 9 -> filterVotes();
      case 10, 11 -> damageDisk();
      case 12 -> corruptBlock();
      case 13 -> losePaymentIndexes();
      default -> simulation.healNetwork();
    }
  }

  private void crashHosts(List<Host> hosts) {
    for (Host host : hosts) {
      if (!host.isMalicious()) {
        host.crashReplica();
        cluster
            .getScheduler()
            .scheduleAfter(random.nextInt(random.nextBoolean() ? 100 : 4_000), host::startReplica);
      }
    }
  }

  private void crashDuringSync(Host host) {
    simulation.tryRunUntil(() -> host.getDisk().isSyncing(), 1_000);
    crashHosts(List.of(host));
  }

  private void partitionBanks(BankSet side) {
    List<Host> inside =
        cluster.getHosts().stream().filter(host -> side.contains(host.getBank())).toList();
    List<Host> outside =
        cluster.getHosts().stream().filter(host -> !side.contains(host.getBank())).toList();
    switch (random.nextInt(4)) {
      case 0 -> simulation.getNetwork().partitionOneWay(inside, outside);
      case 1 -> simulation.getNetwork().partitionOneWay(outside, inside);
      default -> simulation.getNetwork().partitionHosts(inside, outside, random.nextBoolean());
    }
  }

  /**
   * Lets only some replicas see certificates of one kind, which leaves them with different locks.
   */
  private void filterVotes() {
    StatementKind kind =
        RandomChoices.selectElement(
            random,
            List.of(
                StatementKind.PREPARE,
                StatementKind.PREPARE,
                StatementKind.COMMIT,
                StatementKind.COMMIT,
                StatementKind.TIMEOUT,
                StatementKind.ATTEST,
                StatementKind.CONFIRM));
    BankSet informed = selectSomeBanks();
    MessageFilter.Verdict verdict =
        random.nextBoolean() ? MessageFilter.Verdict.HOLD : MessageFilter.Verdict.DROP;
    cluster
        .getTrace()
        .recordEvent(
            "script",
            "%s %s votes and certificates except to %s".formatted(verdict, kind, informed));
    simulation
        .getNetwork()
        .addFilter(
            (_, receiver, message) -> {
              if (informed.contains(receiver.getBank())) {
                return MessageFilter.Verdict.DELIVER;
              }
              boolean isMatch =
                  message instanceof OrderingMessage.VoteMessage(Vote vote)
                      ? vote.statement().kind() == kind
                      : Messages.listCertificates(message).stream()
                          .anyMatch(certificate -> certificate.statement().kind() == kind);
              return isMatch ? verdict : MessageFilter.Verdict.DELIVER;
            });
  }

  /**
   * Takes a backup, or replaces the data by an old or empty copy, with or without the signer state.
   */
  private void damageDisk() {
    for (Host host :
        cluster.getHosts(RandomChoices.selectBanks(random, diskLossBanks, 1 + random.nextInt(3)))) {
      if (!backups.containsKey(host.getBank()) && random.nextBoolean()) {
        backups.put(host.getBank(), host.getDisk().copyWithSignerState(null));
        continue;
      }
      crashHosts(List.of(host));
      byte[] signerState = random.nextBoolean() ? host.getDisk().getSignerState() : null;
      host.replaceDisk(
          backups
              .getOrDefault(host.getBank(), new MemoryDisk(null))
              .copyWithSignerState(signerState));
    }
  }

  /** Any number of replicas can lose it, because each can rebuild it from its own blocks. */
  private void losePaymentIndexes() {
    for (Host host : cluster.getHosts(selectSomeBanks().intersect(cluster.getHonestBanks()))) {
      MemoryDisk disk = host.getDisk();
      cluster.getTrace().recordEvent(host, "the payment index is lost");
      cluster.getCoverage().countEvent("INDEX_LOST");
      if (random.nextBoolean()) {
        crashHosts(List.of(host));
      }
      disk.losePaymentIndex();
      cluster.getScheduler().scheduleAfter(random.nextInt(15_000), disk::resumeIndexBuilder);
    }
  }

  private void corruptBlock() {
    for (Host host : cluster.getHosts(RandomChoices.selectBanks(random, diskLossBanks, 1))) {
      BlockId tip = host.getDisk().getCommittedTip();
      BlockId id =
          tip == null ? null : host.getDisk().getCommittedId(tip.height() - random.nextInt(8));
      if (id != null && id.height() > 0) {
        damageBlock(host, id);
      }
    }
    damageDisplacedBlocks();
    if (random.nextInt(4) == 0) {
      selectHonestHost().getDisk().stallNextSync(random.nextInt(10_000));
    }
  }

  /** Damages some at one replica, but never the last copy that no crash or disk loss can take. */
  void damageDisplacedBlocks() {
    Host host = selectHonestHost();
    for (BlockId id : StoredBlocks.listDisplacedBlocks(cluster)) {
      if (random.nextInt(3) == 0 && countDurableCopies(id) > 1 + diskLossBanks.size()) {
        damageBlock(host, id);
      }
    }
  }

  private long countDurableCopies(BlockId id) {
    return cluster.getHonestHosts().stream().filter(host -> host.getDisk().isDurable(id)).count();
  }

  private void damageBlock(Host host, BlockId id) {
    cluster.getTrace().recordEvent(host, "block at height " + id.height() + " is damaged");
    switch (random.nextInt(5)) {
      case 0 -> {
        // An index is rebuilt around a corrupt record only at a start.
        host.getDisk().corruptBlock(id);
        crashHosts(List.of(host));
      }
      case 1, 2 -> host.getDisk().failNextRead(id);
      default -> host.getDisk().damageRecord(id);
    }
  }

  private Host findLeader() {
    Host host = selectHonestHost();
    int leader = host.isRunning() ? host.getReplica().getStatus().leader() : -1;
    return leader < 0 ? host : cluster.getHost(leader);
  }

  private Host selectHonestHost() {
    return RandomChoices.selectElement(random, cluster.getHonestHosts());
  }

  private BankSet selectSomeBanks() {
    BankSet banks = cluster.getGenesisHistory().getCommittee().getBanks();
    return RandomChoices.selectBanks(random, banks, random.nextInt(1, banks.size()));
  }
}
