package org.zinnia.client.feed;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;

/**
 * Finds a faster replica for a feed that catches up at another bank's replica. After a fork, all
 * excluded banks of a region otherwise share the link of their nearest replica. A candidate must
 * have fewer such feeds, or none if it is nearer. Its count is only a claim, so verified events
 * decide. Not thread-safe.
 */
final class ReplicaRace implements AutoCloseable {
  /** How long the feed measures its own stream before a race, and again after one. */
  private static final long SAMPLE_MILLIS = 1_000;

  /** The time after a probe's first batch in which its TCP window grows. */
  private static final long WARM_UP_MILLIS = 500;

  private static final long RACE_MILLIS = 1_500;
  private static final long ROUND_INTERVAL_MILLIS = 3_000;

  /** A move costs the batches in flight, and the results trees that the feeds have shared. */
  private static final double MINIMUM_SPEEDUP = 1.3;

  private record Sample(long timeMillis, long waitMillis, long eventCount, long probeEventCount) {}

  private final FeedTransport transport;
  private final Supplier<List<Integer>> listBanks;
  private final FeedMode mode;
  private @Nullable EventStream probe;

  /** The start of the current measurement. With a probe, it is null until its warm-up has ended. */
  private @Nullable Sample start;

  /** Null until the probe's first batch. */
  private @Nullable Long warmUpEndMillis;

  /** The index of the next probe among the other replicas. */
  private int candidateIndex;

  private long nextRoundMillis = Long.MIN_VALUE;

  /** {@code listBanks} gives the replicas, nearest first. */
  ReplicaRace(FeedTransport transport, Supplier<List<Integer>> listBanks, FeedMode mode) {
    this.transport = transport;
    this.listBanks = listBanks;
    this.mode = mode;
  }

  /** Returns the bank of a faster replica, or null. Does not block. */
  @Nullable Integer pollRace(EventStream current, Wire.EventCursor position) {
    if (current.getCatchingUpFeedCount() <= 0) {
      close();
      return null;
    }
    if (probe != null) {
      return pollProbe(current, probe);
    }
    Sample end = new Sample(transport.getTimeMillis(), current.getTotalWaitMillis(), 0, 0);
    if (start == null) {
      start = end;
    } else if (end.timeMillis >= Math.max(start.timeMillis + SAMPLE_MILLIS, nextRoundMillis)) {
      // Another replica cannot help a reader that is the slow part.
      boolean hasWaited =
          2 * (end.waitMillis - start.waitMillis) >= end.timeMillis - start.timeMillis;
      start = null;
      if (hasWaited) {
        startProbe(current, position);
      }
    }
    return null;
  }

  /** Ends the current race or measurement. */
  @Override
  public void close() {
    if (probe != null) {
      probe.close();
    }
    probe = null;
    start = null;
    warmUpEndMillis = null;
  }

  private void startProbe(EventStream current, Wire.EventCursor position) {
    List<Integer> banks =
        listBanks.get().stream().filter(bank -> isCandidate(bank, current)).toList();
    if (candidateIndex < banks.size()) {
      probe = new EventStream(transport, banks.get(candidateIndex++), position, mode);
    } else {
      candidateIndex = 0;
      nextRoundMillis = transport.getTimeMillis() + ROUND_INTERVAL_MILLIS;
    }
  }

  /** One TCP connection carries about 2 MB in a round trip, so a far replica limits a busy feed. */
  private boolean isCandidate(int bank, EventStream current) {
    int currentBank = current.getReplicaBank();
    return bank != currentBank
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
      close();
      return null;
    }
    if (candidate.isSilent()
        || candidate.getCatchingUpFeedCount() >= Math.max(2, current.getCatchingUpFeedCount())) {
      close();
      return null;
    }
    if (warmUpEndMillis == null || nowMillis < warmUpEndMillis) {
      return null;
    }
    Sample end = new Sample(nowMillis, 0, current.getEventCount(), candidate.getEventCount());
    Sample first = start == null ? end : start;
    start = first;
    if (nowMillis < first.timeMillis + RACE_MILLIS) {
      return null;
    }
    close();
    if (end.probeEventCount - first.probeEventCount
        <= MINIMUM_SPEEDUP * (end.eventCount - first.eventCount)) {
      return null;
    }
    candidateIndex = 0;
    return candidate.getReplicaBank();
  }
}
