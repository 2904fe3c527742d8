package org.zinnia.client.feed;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;

/**
 * Chooses the replica that supplies a feed. That is the first one, which is the bank's own or else
 * the nearest, unless it fails or another one is better. The choice does not affect a {@link
 * FeedAudit}. Every stream starts at the tracker's delivered position. Not thread-safe.
 */
public final class StreamSelector implements AutoCloseable {
  private static final long RETURN_INTERVAL_MILLIS = 5_000;

  /** For a replica whose defect a probe cannot see, because it claims to be current. */
  private static final long HIDDEN_DEFECT_RETURN_MILLIS = 60_000;

  /**
   * Until it has caught up, a feed leaves the winner of a race only for the winner of another. That
   * replica's claim of a catch-up counts for this long.
   */
  private static final long RACE_HOLD_MILLIS = 120_000;

  private final FeedTransport transport;
  private final Supplier<List<Integer>> listBanks;
  private final FeedTracker tracker;
  private final FeedMode mode;
  private final int ownBank;
  private final FailoverProbes probes;
  private final ReplicaRace race;

  /** The replicas that the feed has left before its first batch, because they are behind. */
  private final Set<Integer> skippedBanks = new HashSet<>();

  private List<Integer> banks;
  private int epoch;
  private int bank;

  /** Null until the next use opens one at {@link #bank}. */
  private @Nullable EventStream stream;

  private @Nullable EventStream returnProbe;
  private long returnProbeMillis;
  private long raceHoldEndMillis = Long.MIN_VALUE;
  private @Nullable String failoverReason;

  /** {@code listBanks} gives the replicas of the newest epoch, with the bank's own first. */
  public StreamSelector(
      FeedTransport transport,
      Supplier<List<Integer>> listBanks,
      FeedTracker tracker,
      FeedMode mode) {
    this.transport = transport;
    this.listBanks = listBanks;
    this.tracker = tracker;
    this.mode = mode;
    ownBank = tracker.getDeliveredPosition().getBank();
    probes = new FailoverProbes(transport, this::sortBanks, mode);
    race = new ReplicaRace(transport, this::sortBanks, ownBank, mode);
    epoch = transport.getHistory().getEpoch();
    banks = listBanks.get();
    bank = banks.getFirst();
    stream = openStream(bank);
    returnProbeMillis = transport.getTimeMillis() + RETURN_INTERVAL_MILLIS;
  }

  /** Returns the bank whose replica supplies the feed. */
  public int getBank() {
    return bank;
  }

  /** Returns the epoch whose seats decide which replica is trusted. */
  public int getEpoch() {
    return epoch;
  }

  /** Returns the replicas in the order of preference. */
  public List<Integer> listBanks() {
    return List.copyOf(banks);
  }

  /** A bank without a seat, or a feed that is bound to one replica, has no better witness. */
  public int getTrustedBank() {
    return banks.contains(ownBank) ? ownBank : bank;
  }

  public boolean isTrusted() {
    return bank == getTrustedBank();
  }

  /** Returns whether the feed's replica is the bank's own, or the only one that it may read. */
  boolean isSoleAuthority() {
    return bank == ownBank || banks.size() == 1;
  }

  boolean isNearTip() {
    return stream != null && stream.isNearTip();
  }

  /** Returns why the feed left its first replica, or null while it is there. */
  public @Nullable String getFailoverReason() {
    return bank == banks.getFirst() ? null : failoverReason;
  }

  public EventStream getStream() {
    if (stream == null) {
      stream = openStream(bank);
      Wire.EventCursor position = tracker.getDeliveredPosition();
      if (position.getBlockHash().isEmpty() || position.getEpoch() == epoch) {
        stream.shortenFirstSilence();
      }
    }
    return stream;
  }

  /** Returns whether a new epoch has begun. A seat's key or address can change with it. */
  public boolean followEpoch() {
    int newestEpoch = transport.getHistory().getEpoch();
    if (newestEpoch == epoch) {
      return false;
    }
    banks = listBanks.get();
    epoch = newestEpoch;
    closeReturnProbe(0);
    moveStream(banks.contains(bank) ? bank : banks.getFirst());
    return true;
  }

  /**
   * Returns whether {@link #getStream} has a batch that continues the feed. Does not block.
   *
   * @throws UnavailableException if that stream has failed
   */
  public boolean pollStream() {
    if (isFirstReplicaReady()) {
      moveStream(banks.getFirst());
    }
    EventStream current = getStream();
    boolean hasBatch = current.pollBatches();
    Wire.EventCursor position = tracker.getDeliveredPosition();
    FailoverProbes.Probe better = probes.pollProbes(current, position, isPinned());
    if (better == null) {
      return !moveToFasterReplica(current, position) && hasBatch;
    }
    leaveReplica(
        better.stream().getReplicaBank(),
        "replica %d: %s".formatted(bank, current.isSilent() ? "it is silent" : "it lags"),
        current.isFallingBehind() ? HIDDEN_DEFECT_RETURN_MILLIS : RETURN_INTERVAL_MILLIS);
    if (Objects.equals(position, better.position())) {
      stream = better.stream();
      return true;
    }
    better.stream().close();
    return false;
  }

  /** Returns whether the replica keeps sending batches that do not advance the feed. */
  public boolean isStalled() {
    return isPinned() ? getStream().hasTimedOut() : getStream().isStalled();
  }

  /** Moves to the next replica after {@link #isStalled}, if there is one. */
  public void leaveStalledReplica(boolean isStale) {
    if (banks.size() > 1) {
      leaveReplica(
          findNextBank(),
          "replica %d: the feed stays at height %d"
              .formatted(bank, tracker.getDeliveredPosition().getHeight()),
          isStale ? RETURN_INTERVAL_MILLIS : HIDDEN_DEFECT_RETURN_MILLIS);
    }
  }

  /**
   * Discards the empty batches of a replica that is behind, and leaves it: the first one once it
   * has stalled, and another at once. Returns whether it discarded any. Call this until the feed's
   * first batch, because a caller that opens a feed for each batch would otherwise never get beyond
   * that replica. It skips half of the replicas at most, because every quorum has one of any larger
   * set.
   */
  public boolean skipOutdatedBatches() {
    EventStream current = getStream();
    if (skippedBanks.size() >= banks.size() / 2
        || skippedBanks.contains(bank)
        || !current.hasOnlyOutdatedBatches()) {
      return false;
    }
    current.discardBatches();
    if (bank != banks.getFirst() || current.isStalled()) {
      skippedBanks.add(bank);
      leaveStalledReplica(/* isStale= */ true);
    }
    return true;
  }

  public void leaveFailedReplica(String reason) {
    leaveReplica(findNextBank(), reason, RETURN_INTERVAL_MILLIS);
  }

  /** Discards the stream's batches. The next one continues from the tracker's position then. */
  public void resetStream() {
    EventStream closed = stream;
    stream = null;
    probes.close();
    race.close();
    if (closed != null) {
      closed.close();
    }
  }

  public void moveToFirstReplica() {
    moveStream(banks.getFirst());
  }

  @Override
  public void close() {
    resetStream();
    closeReturnProbe(0);
  }

  /** Returns whether the feed has moved. */
  private boolean moveToFasterReplica(EventStream current, Wire.EventCursor position) {
    if (tracker.isPinned()) {
      race.close();
      return false;
    }
    Integer fasterBank = race.pollRace(current, position);
    if (fasterBank == null) {
      return false;
    }
    leaveReplica(
        fasterBank,
        "replica %d: the feed catches up faster at another".formatted(bank),
        RETURN_INTERVAL_MILLIS);
    closeReturnProbe(RETURN_INTERVAL_MILLIS);
    raceHoldEndMillis = transport.getTimeMillis() + RACE_HOLD_MILLIS;
    return true;
  }

  private boolean isPinned() {
    return bank == ownBank && tracker.isPinned();
  }

  /** The distances are unknown when a feed opens, and can change. */
  private List<Integer> sortBanks() {
    List<Integer> sorted = new ArrayList<>(transport.sortByDistance(banks));
    if (sorted.remove(Integer.valueOf(ownBank))) {
      sorted.addFirst(ownBank);
    }
    return sorted;
  }

  private int findNextBank() {
    banks = bank == ownBank ? sortBanks() : banks;
    return banks.get((banks.indexOf(bank) + 1) % banks.size());
  }

  private void leaveReplica(int nextBank, String reason, long returnDelayMillis) {
    if (bank == ownBank) {
      tracker.cancelPin();
    }
    if (bank == banks.getFirst()) {
      failoverReason = reason;
      closeReturnProbe(returnDelayMillis);
    }
    moveStream(nextBank);
  }

  private void moveStream(int nextBank) {
    resetStream();
    bank = nextBank;
    raceHoldEndMillis = Long.MIN_VALUE;
    if (bank == banks.getFirst()) {
      closeReturnProbe(RETURN_INTERVAL_MILLIS);
    }
  }

  /** Probes the first replica while another one supplies the feed, whichever that is. */
  private boolean isFirstReplicaReady() {
    EventStream probe = returnProbe;
    if (probe == null) {
      long nowMillis = transport.getTimeMillis();
      if (nowMillis >= returnProbeMillis
          && (nowMillis >= raceHoldEndMillis || !race.isCatchingUp())) {
        closeReturnProbe(RETURN_INTERVAL_MILLIS);
        banks = sortBanks();
        returnProbe = bank == banks.getFirst() ? null : openStream(banks.getFirst());
      }
      return false;
    }
    try {
      if (!probe.pollBatches()) {
        return false;
      }
    } catch (UnavailableException exception) {
      closeReturnProbe(RETURN_INTERVAL_MILLIS);
      // Only the feed's own stream can make the caller withdraw a lost branch.
      return probe.lacksReversals();
    }
    FeedVerifier.VerifiedBatch batch = probe.takeBatch();
    if (batch == null) {
      return false;
    }
    if (probe.getReplicaBank() == ownBank && tracker.isPinned()) {
      if (probe.hasTimedOut()) {
        closeReturnProbe(RETURN_INTERVAL_MILLIS);
      }
      return batch.isOnHistory() || batch.isProgress();
    }
    closeReturnProbe(RETURN_INTERVAL_MILLIS);
    return !batch.isStale()
        && !(probe.isDegraded() && probe.isNearTip())
        && probe.getReplicaHeight() + FailoverProbes.MINIMUM_LEAD_BLOCK_COUNT / 2
            >= tracker.getDeliveredPosition().getHeight();
  }

  private void closeReturnProbe(long delayMillis) {
    if (returnProbe != null) {
      returnProbe.close();
    }
    returnProbe = null;
    returnProbeMillis = transport.getTimeMillis() + delayMillis;
  }

  private EventStream openStream(int replicaBank) {
    return new EventStream(transport, replicaBank, tracker.getDeliveredPosition(), mode);
  }
}
