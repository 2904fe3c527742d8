package org.zinnia.client.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;

/**
 * Looks for a replica that is ahead of a feed's silent, lagging or degraded one. The feed stays
 * until one is found, so a delay of the whole chain does not move it. Not thread-safe.
 */
public final class FailoverProbes implements AutoCloseable {
  private static final long PROBE_INTERVAL_MILLIS = 250;
  private static final long PROBE_TIMEOUT_MILLIS = 1_500;
  private static final long ROUND_INTERVAL_MILLIS = 2_000;

  /** Replicas that keep up differ by fewer blocks, also over a heartbeat interval. */
  private static final int MINIMUM_LEAD_BLOCK_COUNT = 16;

  /** A stream from {@code position} at a better replica, and its first batch. */
  public record Result(
      EventStream stream, Wire.EventCursor position, FeedVerifier.VerifiedBatch batch) {}

  private record Probe(EventStream stream, Wire.EventCursor position) {}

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

  private long nextStepMillis = Long.MIN_VALUE;

  /** {@code listBanks} gives the replicas, nearest first. */
  public FailoverProbes(FeedTransport transport, Supplier<List<Integer>> listBanks, FeedMode mode) {
    this.transport = transport;
    this.listBanks = listBanks;
    this.mode = mode;
  }

  /**
   * Does not wait. The caller closes the result's stream. A pinned feed leaves only a silent
   * replica.
   */
  public @Nullable Result pollProbes(
      EventStream current, Wire.EventCursor position, boolean isPinned)
      throws InterruptedException {
    if (!current.isSilent() && (isPinned || !(current.isLagging() || current.isDegraded()))) {
      close();
      return null;
    }
    if (transport.getTimeMillis() >= nextStepMillis) {
      startProbe(current.getReplicaBank(), position);
    }
    for (Probe probe : List.copyOf(probes)) {
      try {
        FeedVerifier.VerifiedBatch batch = probe.stream.pollBatch(0);
        if (batch == null) {
          continue;
        }
        if (batch.isSettled() && batch.isProgress() && isAhead(probe.stream, current)) {
          probes.remove(probe);
          close();
          roundCount = 0;
          nextStepMillis = transport.getTimeMillis();
          return new Result(probe.stream, probe.position, batch);
        }
      } catch (UnavailableException exception) {
        // The next probe goes to another replica.
      }
      probes.remove(probe);
      probe.stream.close();
    }
    return null;
  }

  /** Ends the current round. A later call of {@link #pollProbes} starts another. */
  @Override
  public void close() {
    probes.forEach(probe -> probe.stream.close());
    probes.clear();
    rank = 0;
  }

  /** Returns whether the replica of {@code probe} can take over a feed at {@code position}. */
  public static boolean isCurrent(EventStream probe, Wire.EventCursor position) {
    return probe.getReplicaHeight() + MINIMUM_LEAD_BLOCK_COUNT / 2 >= position.getHeight();
  }

  private static boolean isAhead(EventStream probe, EventStream current) {
    int leadCount = current.isDegraded() && !probe.isDegraded() ? 0 : MINIMUM_LEAD_BLOCK_COUNT;
    return current.isSilent() || probe.getReplicaHeight() >= current.getReplicaHeight() + leadCount;
  }

  private void startProbe(int currentBank, Wire.EventCursor position) {
    List<Integer> banks = listBanks.get().stream().filter(bank -> bank != currentBank).toList();
    rank = Math.max(1, 2 * rank);
    if (rank > banks.size()) {
      close();
      roundCount++;
      nextStepMillis = transport.getTimeMillis() + ROUND_INTERVAL_MILLIS;
      return;
    }
    int bank = banks.get((rank - 1 + roundCount) % banks.size());
    probes.add(new Probe(new EventStream(transport, bank, position, mode), position));
    nextStepMillis =
        transport.getTimeMillis()
            + (2 * rank > banks.size() ? PROBE_TIMEOUT_MILLIS : PROBE_INTERVAL_MILLIS);
  }
}
