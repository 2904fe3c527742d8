package org.zinnia.simulator;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.zinnia.consensus.batch.BatchWeight;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.invariant.Invariant;
import org.zinnia.simulator.invariant.InvariantViolation;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter;

/**
 * An attack within the fault bound on a healthy network, during which {@link
 * Invariant#PAUSE_IS_BOUNDED} and {@link Invariant#BLOCKS_ARE_BOUNDED} are checked.
 */
public final class TimedAttack {
  private static final long CHECK_INTERVAL_MILLIS = 50;

  /** The jitter and the time step of the network, both ways. */
  private static final long ROUND_TRIP_MARGIN_MILLIS = 20;

  private static final int ANCESTOR_COUNT = 256;

  private record Submission(Host origin, long timeMillis) {}

  private final Simulation simulation;
  private final Cluster cluster;
  private final Timeouts timeouts;
  private final Map<Digest, Submission> submissions = new LinkedHashMap<>();
  private final Map<Digest, Long> committedHeights = new HashMap<>();
  private final Map<Host, Long> checkedHeights = new HashMap<>();
  private BankSet maliciousLeaders = BankSet.EMPTY;
  private long longestWaitMillis;
  private boolean isRunning;

  public TimedAttack(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.getCluster();
    ClusterOptions options = cluster.getOptions();
    timeouts =
        Timeouts.of(options.config(), 2L * options.maximumDelayMillis() + ROUND_TRIP_MARGIN_MILLIS);
  }

  /** Returns the longest time from an honest replica's batch to its commit there. */
  public long getLongestWaitMillis() {
    return longestWaitMillis;
  }

  public void attackOrdering(AdversaryCommand.Misbehave command, long durationMillis) {
    simulation.setMisbehavior(cluster.getOptions().malicious(), command);
    checkDuring(() -> simulation.runFor(durationMillis));
  }

  /** Checks the bounds until {@code attack} returns, or a proof freezes the epoch. */
  public void checkDuring(Runnable attack) {
    isRunning = true;
    simulation.getNetwork().addFilter(this::recordSubmission);
    checkPeriodically();
    attack.run();
    isRunning = false;
  }

  boolean hasEpochEnded() {
    return cluster.getHonestHosts().stream()
        .map(host -> host.getReplica().getHead())
        .anyMatch(head -> head.isStale() || head.history().getEpoch() > 0);
  }

  /** Gives the malicious seats to clean machines, while the old ones run {@code command}. */
  void attackEpochChange(AdversaryCommand.Misbehave command) {
    BankSet malicious = cluster.getOptions().malicious();
    simulation.setMisbehavior(malicious, command);
    GovernanceDriver governanceDriver = simulation.getGovernanceDriver();
    List<SeatChange> seats =
        Arrays.stream(malicious.toArray())
            .mapToObj(bank -> governanceDriver.addCleanMachine(bank, 0))
            .toList();
    simulation.runFor(timeouts.getRequestMillis());
    governanceDriver.submitChange(0, seats);
    // The freeze and the reports take at most as long as one more leader.
    long boundMillis = timeouts.computeCommitBoundMillis(malicious.size() + 1);
    require(
        Invariant.PAUSE_IS_BOUNDED,
        simulation.tryRunUntil(() -> cluster.getNewestHistory().getEpoch() > 0, boundMillis),
        "the epoch change has not ended after " + boundMillis + " ms");
  }

  private void checkPeriodically() {
    if (isRunning && !hasEpochEnded()) {
      List<Host> hosts = cluster.getHonestHosts();
      hosts.forEach(this::checkCommittedBlocks);
      checkWaits(hosts.getFirst().getReplica().getStatus().leader());
      cluster.getScheduler().scheduleAfter(CHECK_INTERVAL_MILLIS, this::checkPeriodically);
    }
  }

  private MessageFilter.Verdict recordSubmission(Host sender, Host receiver, Message message) {
    if (isRunning
        && !sender.isMalicious()
        && message instanceof BatchMessage(Batch batch, boolean isRequested, _)
        && !isRequested
        && !committedHeights.containsKey(batch.getDigest())) {
      submissions.putIfAbsent(
          batch.getDigest(), new Submission(sender, simulation.getTimeMillis()));
    }
    return MessageFilter.Verdict.DELIVER;
  }

  private void checkCommittedBlocks(Host host) {
    FullBlock block;
    while ((block = host.getDisk().getCommittedBlock(checkedHeights.getOrDefault(host, 0L) + 1))
        != null) {
      long height = block.getHeader().height();
      checkedHeights.put(host, height);
      EntryPayload payload = block.block().getEntryPayload();
      require(
          Invariant.BLOCKS_ARE_BOUNDED,
          BatchWeight.of(payload) <= BatchWeight.BLOCK_LIMIT,
          "the block at height " + height + " has weight " + BatchWeight.of(payload));
      for (Digest digest : payload.batchDigests()) {
        long earlierHeight =
            Objects.requireNonNullElse(committedHeights.put(digest, height), height);
        require(
            Invariant.BLOCKS_ARE_BOUNDED,
            earlierHeight == height || Math.abs(height - earlierHeight) > ANCESTOR_COUNT,
            "the blocks at heights " + earlierHeight + " and " + height + " share a batch");
        submissions.computeIfPresent(
            digest, (_, submission) -> submission.origin.equals(host) ? null : submission);
      }
    }
  }

  private void checkWaits(int leader) {
    if (cluster.getOptions().malicious().contains(leader)) {
      maliciousLeaders = maliciousLeaders.add(leader);
    }
    if (!submissions.isEmpty()) {
      Submission oldest = submissions.values().iterator().next();
      long waitMillis = simulation.getTimeMillis() - oldest.timeMillis;
      long boundMillis = timeouts.computeCommitBoundMillis(maliciousLeaders.size());
      longestWaitMillis = Math.max(longestWaitMillis, waitMillis);
      require(
          Invariant.PAUSE_IS_BOUNDED,
          waitMillis <= boundMillis,
          "a batch of %s is not committed after %d ms, with malicious leaders %s"
              .formatted(oldest.origin, boundMillis, maliciousLeaders));
    }
  }

  private static void require(Invariant invariant, boolean condition, String description) {
    if (!condition) {
      throw new InvariantViolation(invariant, description, null);
    }
  }
}
