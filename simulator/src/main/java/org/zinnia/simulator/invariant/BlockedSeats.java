package org.zinnia.simulator.invariant;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;

/**
 * Finds the cases in which the protocol needs the banks to act before writes can resume.
 *
 * @param hosts the honest hosts
 */
public record BlockedSeats(Cluster cluster, SafetyMonitor monitor, List<Host> hosts) {
  /**
   * Returns the honest seats if the protocol requires a waiver for them, and otherwise null. That
   * is so only in an epoch without a fork, after epoch changes that saw no fork have excluded so
   * few keys that the remaining malicious seats can block the smaller committee by silence.
   */
  public @Nullable BankSet findWaiverSeats() {
    EpochHistory history = cluster.getNewestHistory();
    Committee committee = history.getCommittee();
    BankSet honestSeats = getHonestSeats(committee);
    int provenCount = committee.getBanks().intersect(monitor.getProvenBanks()).size();
    boolean hasRecoveredFork =
        history.getRecords().stream()
            .flatMap(record -> record.decision().displaced().stream())
            .anyMatch(DisplacedSegment::isCommitted);
    boolean isBlocked =
        committee.getSize() < cluster.getOptions().replicaCount()
            && !hasRecoveredFork
            && !monitor.hasForked(committee.getEpoch())
            && honestSeats.size() < committee.getQuorum()
            && honestSeats.size() + provenCount < committee.getSupermajority();
    return isBlocked ? honestSeats : null;
  }

  /**
   * Returns the honest seats if a committee change alone has frozen the epoch, they make a quorum,
   * and malicious replicas that have stopped signing leave no supermajority. Otherwise returns
   * null.
   */
  public @Nullable BankSet findSeatsOfStalledChange() {
    Committee committee = cluster.getNewestHistory().getCommittee();
    BankSet honestSeats = getHonestSeats(committee);
    BankSet availableSeats = honestSeats;
    for (Host host : cluster.getHosts()) {
      if (host.isMalicious() && host.isRunning() && host.getReplica().getStatus().isSigning()) {
        availableSeats = availableSeats.add(host.getBank());
      }
    }
    boolean isStalled =
        honestSeats.size() >= committee.getQuorum()
            && availableSeats.size() < committee.getSupermajority()
            && hosts.stream()
                .map(Host::getReplica)
                .filter(replica -> honestSeats.contains(replica.getBank()))
                .allMatch(replica -> replica.getStatus().state() == ReplicaState.RECONFIGURING);
    return isStalled ? honestSeats : null;
  }

  /**
   * Returns the banks that need a fresh seat because a decision changed their key before a proof
   * against the earlier key arrived. Such a seat is not proven, so it can block an epoch by
   * silence. The result is empty if the honest and proven seats make a supermajority.
   */
  public BankSet findRekeyedCulprits() {
    Committee committee = cluster.getNewestHistory().getCommittee();
    BankSet countedSeats = getHonestSeats(committee);
    for (Host host : hosts) {
      countedSeats =
          countedSeats.union(
              committee.findBanks(Proof.collectKeys(host.getReplica().getHead().proofs())));
    }
    return countedSeats.size() >= committee.getSupermajority()
        ? BankSet.EMPTY
        : committee
            .getBanks()
            .intersect(monitor.getProvenBanks())
            .subtract(countedSeats)
            .filter(this::hasChangedKey);
  }

  private boolean hasChangedKey(int bank) {
    EpochHistory history = cluster.getNewestHistory();
    return IntStream.rangeClosed(0, history.getEpoch())
            .boxed()
            .flatMap(epoch -> history.getCommittee(epoch).getKeys(bank).stream())
            .distinct()
            .count()
        > 1;
  }

  private BankSet getHonestSeats(Committee committee) {
    return BankSet.of(
        hosts.stream()
            .mapToInt(host -> host.getReplica().getBank())
            .filter(committee.getBanks()::contains)
            .toArray());
  }
}
