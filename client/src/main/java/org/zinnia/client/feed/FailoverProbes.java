package org.zinnia.client.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;

/**
 * Looks for a replica that is better than a feed's silent, lagging, degraded or slow one. The feed
 * stays until one is found, so a delay of the whole chain does not move it. Not thread-safe.
 */
final class FailoverProbes implements AutoCloseable {
  private static final long PROBE_INTERVAL_MILLIS = 250;
  private static final long PROBE_TIMEOUT_MILLIS = 1_500;
  private static final long RACE_TIMEOUT_MILLIS = 3_000;
  private static final long ROUND_INTERVAL_MILLIS = 2_000;

  /** Replicas that keep up differ by fewer blocks, also over a heartbeat interval. */
  static final int MINIMUM_LEAD_BLOCK_COUNT = 16;

  /**
   * A stream at another replica.
   *
   * @param position that of its next batch, or null if batches have been discarded
   */
  record Probe(EventStream stream, Wire.@Nullable EventCursor position) {}

  private final FeedTransport transport;
  private final Supplier<List<Integer>> listBanks;
  private final FeedMode mode;
  private final List<Probe> probes = new ArrayList<>();
  private int roundCount;

  /**
   * Where the next probe goes among the other replicas, nearest first. It doubles, because a whole
   * region can have failed. 0 between rounds.
   */
  private int rank;

  private boolean isLastProbe;
  private long nextStepMillis = Long.MIN_VALUE;

  /** {@code listBanks} gives the replicas, nearest first. */
  FailoverProbes(FeedTransport transport, Supplier<List<Integer>> listBanks, FeedMode mode) {
    this.transport = transport;
    this.listBanks = listBanks;
    this.mode = mode;
  }

  /**
   * Returns a better stream, which the caller closes, or null. Does not block. A pinned feed leaves
   * only a silent replica.
   */
  @Nullable Probe pollProbes(EventStream current, Wire.EventCursor position, boolean isPinned) {
    // A feed that catches up needs a fast link, which a replica without that mark need not have.
    boolean isSuspect =
        current.isLagging()
            || (current.isDegraded() && current.isNearTip())
            || current.isFallingBehind();
    if (!current.isSilent() && (isPinned || !isSuspect)) {
      close();
      return null;
    }
    // The probes are read first, because a slow caller can poll only after their timeout.
    Probe better = findBetterProbe(current);
    if (better == null && transport.getTimeMillis() >= nextStepMillis) {
      startProbe(current, position);
    }
    return better;
  }

  /** Ends the current round. A later call of {@link #pollProbes} starts another. */
  @Override
  public void close() {
    probes.forEach(probe -> probe.stream.close());
    probes.clear();
    rank = 0;
    isLastProbe = false;
  }

  private @Nullable Probe findBetterProbe(EventStream current) {
    for (Probe probe : List.copyOf(probes)) {
      try {
        if (!probe.stream.pollBatches()) {
          continue;
        }
      } catch (UnavailableException exception) {
        // The next probe goes to another replica.
        probes.remove(probe);
        continue;
      }
      probes.remove(probe);
      if (isBetter(probe.stream, current)) {
        close();
        roundCount = 0;
        nextStepMillis = transport.getTimeMillis();
        return probe;
      }
      if (current.isSilent() || current.isFallingBehind()) {
        probe.stream.discardBatches();
        probes.add(new Probe(probe.stream, null));
      } else {
        probe.stream.close();
      }
    }
    return null;
  }

  /** A replica with a slow link claims the newest height, so only a race can show a faster one. */
  private static boolean isBetter(EventStream probe, EventStream current) {
    if (!probe.isAdvancing()) {
      return false;
    }
    if (current.isSilent()) {
      return true;
    }
    int leadCount = current.isDegraded() && !probe.isDegraded() ? 0 : MINIMUM_LEAD_BLOCK_COUNT;
    return probe.isSettled()
        && (current.isFallingBehind()
            ? probe.getHeight() >= current.getHeight() + MINIMUM_LEAD_BLOCK_COUNT
            : probe.getReplicaHeight() >= current.getReplicaHeight() + leadCount);
  }

  private void startProbe(EventStream current, Wire.EventCursor position) {
    List<Integer> banks =
        listBanks.get().stream().filter(bank -> bank != current.getReplicaBank()).toList();
    if (isLastProbe || banks.isEmpty()) {
      close();
      roundCount++;
      nextStepMillis = transport.getTimeMillis() + ROUND_INTERVAL_MILLIS;
      return;
    }
    rank = Math.max(1, 2 * rank);
    int bank = banks.get((rank - 1 + roundCount) % banks.size());
    probes.add(new Probe(new EventStream(transport, bank, position, mode), position));
    // A probe in a race reads the backlog, so a round has only one.
    boolean isRace = current.isFallingBehind() && !current.isSilent();
    isLastProbe = isRace || 2 * rank > banks.size();
    nextStepMillis =
        transport.getTimeMillis()
            + (isRace
                ? RACE_TIMEOUT_MILLIS
                : isLastProbe ? PROBE_TIMEOUT_MILLIS : PROBE_INTERVAL_MILLIS);
  }
}
