package org.zinnia.client.feed;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;

/**
 * Finds a faster replica for a feed that catches up. After a fork, all excluded banks of a region
 * otherwise share their nearest replica, and a feed on a slow machine does not gain on the log. A
 * candidate must have fewer feeds that catch up, or no other, unless the feed hardly gains. Its
 * count is only a claim, so verified events decide. Not thread-safe.
 */
final class ReplicaRace implements AutoCloseable {
  /** How long the feed measures its own stream before a round. */
  private static final long SAMPLE_MILLIS = 1_000;

  /** The time after a probe's first batch in which its TCP window grows. */
  private static final long WARM_UP_MILLIS = 500;

  private static final long RACE_MILLIS = 1_500;
  private static final long MINIMUM_ROUND_INTERVAL_MILLIS = 3_000;

  /** The interval is this fraction of the catch-up so far, so that a long one has few races. */
  private static final int ROUND_INTERVAL_DIVISOR = 3;

  /** Loads change within seconds, so each round has these, and one farther replica in turn. */
  private static final int NEAR_CANDIDATE_COUNT = 4;

  /**
   * A fast machine serves a fork of a minute in about this time. After it, a feed also races if it
   * is alone at the nearest replica, or is at its own.
   */
  private static final long LONG_CATCH_UP_MILLIS = 10_000;

  /** A catch-up has single batches without a count, as between its reversals and its transfers. */
  private static final long MAXIMUM_GAP_MILLIS = 3_000;

  /** A move costs the batches in flight, and the results trees that the feeds have shared. */
  private static final double MINIMUM_SPEEDUP = 1.3;

  /** For a move that the bank's own replica must audit, or that slows other feeds down. */
  private static final double MINIMUM_COSTLY_SPEEDUP = 2;

  /** Three times the log's rate under load. A slower feed races one busy replica in each round. */
  private static final int SLOW_BLOCKS_PER_SECOND = 60;

  private record Progress(long timeMillis, long waitMillis, long blockCount) {}

  private record Sample(long timeMillis, long eventCount, long probeEventCount) {}

  private record Candidate(int bank, boolean mayBeBusy) {}

  private final FeedTransport transport;
  private final Supplier<List<Integer>> listBanks;
  private final int ownBank;
  private final FeedMode mode;

  /** The replicas that remain in the current round. */
  private final Queue<Candidate> candidates = new ArrayDeque<>();

  private @Nullable EventStream probe;

  /** That of {@link #probe}. */
  private boolean mayBeBusy;

  /** The start of the measurement between two rounds. */
  private @Nullable Progress progress;

  /** Null until the probe's warm-up has ended. */
  private @Nullable Sample start;

  /** Null until the probe's first batch. */
  private @Nullable Long warmUpEndMillis;

  private int roundCount;
  private long nextRoundMillis = Long.MIN_VALUE;
  private long catchUpStartMillis;
  private long lastCatchUpMillis = Long.MIN_VALUE / 2;

  /** {@code listBanks} gives the replicas, nearest first. */
  ReplicaRace(
      FeedTransport transport, Supplier<List<Integer>> listBanks, int ownBank, FeedMode mode) {
    this.transport = transport;
    this.listBanks = listBanks;
    this.ownBank = ownBank;
    this.mode = mode;
  }

  /** Returns whether the feed's replica has just reported that the feed catches up. */
  boolean isCatchingUp() {
    return transport.getTimeMillis() - lastCatchUpMillis <= MAXIMUM_GAP_MILLIS;
  }

  /** Returns the bank of a faster replica, or null. Does not block. */
  @Nullable Integer pollRace(EventStream current, Wire.EventCursor position) {
    if (current.getCatchingUpFeedCount() <= 0) {
      endRound();
      return null;
    }
    long nowMillis = transport.getTimeMillis();
    if (!isCatchingUp()) {
      catchUpStartMillis = nowMillis;
      nextRoundMillis = nowMillis;
    }
    lastCatchUpMillis = nowMillis;
    if (probe != null) {
      return pollProbe(current, probe);
    }
    if (candidates.isEmpty()) {
      pollNextRound(current, nowMillis);
    } else {
      Candidate candidate = candidates.remove();
      mayBeBusy = candidate.mayBeBusy;
      int feedLimit = mayBeBusy ? 0 : computeFeedLimit(current);
      probe = new EventStream(transport, candidate.bank, position, mode, feedLimit);
    }
    return null;
  }

  /** Call this when the feed's stream ends. The next one begins another catch-up. */
  @Override
  public void close() {
    endRound();
    lastCatchUpMillis = Long.MIN_VALUE / 2;
  }

  private void endRound() {
    candidates.clear();
    progress = null;
    endRace();
  }

  private void endRace() {
    if (probe != null) {
      probe.close();
    }
    probe = null;
    start = null;
    warmUpEndMillis = null;
  }

  private void pollNextRound(EventStream current, long nowMillis) {
    Progress first = progress;
    Progress last =
        new Progress(nowMillis, current.getTotalWaitMillis(), current.getPassedBlockCount());
    if (first == null) {
      progress = last;
    } else if (nowMillis >= Math.max(first.timeMillis + SAMPLE_MILLIS, nextRoundMillis)) {
      progress = null;
      long elapsedMillis = nowMillis - first.timeMillis;
      // Another replica cannot help a reader that is the slow part.
      if (2 * (last.waitMillis - first.waitMillis) >= elapsedMillis) {
        long blocksPerSecond = 1_000 * (last.blockCount - first.blockCount) / elapsedMillis;
        startRound(current, blocksPerSecond < SLOW_BLOCKS_PER_SECOND, nowMillis);
      }
    }
  }

  private void startRound(EventStream current, boolean isSlow, long nowMillis) {
    long catchUpMillis = nowMillis - catchUpStartMillis;
    List<Integer> banks =
        listBanks.get().stream()
            .filter(bank -> bank != current.getReplicaBank())
            .filter(
                bank -> catchUpMillis >= LONG_CATCH_UP_MILLIS || isEarlyCandidate(bank, current))
            .toList();
    int nearCount = Math.min(banks.size(), NEAR_CANDIDATE_COUNT);
    banks.subList(0, nearCount).forEach(bank -> candidates.add(new Candidate(bank, false)));
    if (isSlow && catchUpMillis >= LONG_CATCH_UP_MILLIS && nearCount > 0) {
      candidates.add(new Candidate(banks.get(roundCount % nearCount), true));
    }
    if (banks.size() > nearCount) {
      candidates.add(
          new Candidate(banks.get(nearCount + roundCount % (banks.size() - nearCount)), false));
    }
    roundCount++;
    nextRoundMillis =
        nowMillis + Math.max(MINIMUM_ROUND_INTERVAL_MILLIS, catchUpMillis / ROUND_INTERVAL_DIVISOR);
  }

  /** Returns the number of other feeds from which a candidate is busy. */
  private static int computeFeedLimit(EventStream current) {
    return Math.max(1, current.getCatchingUpFeedCount() - 1);
  }

  /** One TCP connection carries about 2 MB in a round trip, so a far replica limits a busy feed. */
  private boolean isEarlyCandidate(int bank, EventStream current) {
    int currentBank = current.getReplicaBank();
    return currentBank != ownBank
        && (current.getCatchingUpFeedCount() > 1
            || transport.sortByDistance(List.of(currentBank, bank)).getFirst() == bank);
  }

  private @Nullable Integer pollProbe(EventStream current, EventStream candidate) {
    long nowMillis = transport.getTimeMillis();
    try {
      if (candidate.pollBatches() && warmUpEndMillis == null) {
        warmUpEndMillis = nowMillis + WARM_UP_MILLIS;
      }
      candidate.discardBatches();
    } catch (UnavailableException exception) {
      endRace();
      return null;
    }
    if (candidate.isSilent()
        || (!mayBeBusy && candidate.getCatchingUpFeedCount() > computeFeedLimit(current))) {
      endRace();
      return null;
    }
    if (warmUpEndMillis == null || nowMillis < warmUpEndMillis) {
      return null;
    }
    Sample end = new Sample(nowMillis, current.getEventCount(), candidate.getEventCount());
    Sample first = start == null ? end : start;
    start = first;
    if (nowMillis < first.timeMillis + RACE_MILLIS) {
      return null;
    }
    endRace();
    double speedup =
        mayBeBusy || current.getReplicaBank() == ownBank ? MINIMUM_COSTLY_SPEEDUP : MINIMUM_SPEEDUP;
    return end.probeEventCount - first.probeEventCount
            > speedup * (end.eventCount - first.eventCount)
        ? candidate.getReplicaBank()
        : null;
  }
}
