package org.zinnia.simulator.invariant;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.simulator.world.ClusterOptions;

/**
 * Checks the horizon of each header against the retention. The rules leave open which blocks have a
 * mark, so it checks that each move is allowed and that the horizon does not fall behind.
 */
final class HorizonModel {
  private static final long MOVE_INTERVAL_MILLIS = 60_000;
  private static final int MARK_COUNT = 128;
  private static final int MARGIN_DIVISOR = 24;

  private static final long LEAD_MILLIS = 60_000;
  private static final long DAY_MILLIS = 86_400_000;

  /**
   * A block outside a replay, or the winner of an epoch change.
   *
   * @param timeMillis the latest time at which an entry up to the block has executed on any branch,
   *     but at most a retention or a day after each later decision of the retention
   */
  private record Candidate(long entryCount, long timeMillis) {}

  private final ClusterOptions options;
  private final Retention retention;

  /** The blocks above the horizon, by height. */
  private final NavigableMap<Long, Candidate> candidates = new TreeMap<>();

  private final NavigableSet<Long> loweredExpiries = new TreeSet<>();
  private final Multiset<Operation.ApproveRetention> approvals = HashMultiset.create();

  private Horizon horizon = Horizon.ZERO;
  private Candidate horizonBlock = new Candidate(0, 0);
  private Horizon forgotten = Horizon.ZERO;
  private long moveMillis = Long.MIN_VALUE / 2;
  private long lastTimeMillis;

  HorizonModel(ClusterOptions options, Retention retention) {
    this.options = options;
    this.retention = retention;
  }

  /** Returns the previous horizon, at or below which the next block ignores ids and references. */
  long getForgottenHeight() {
    return forgotten.height();
  }

  boolean isValidHorizon(Horizon signed, long timeMillis) {
    long keptExpiryMillis = isExpiryFarAhead(timeMillis) ? 0 : horizon.expiryMillis();
    return signed.expiryMillis() <= Math.max(timeMillis + LEAD_MILLIS, keptExpiryMillis)
        && forgotten.height() <= signed.height()
        && signed.height() <= horizon.height()
        && forgotten.expiryMillis() <= signed.expiryMillis();
  }

  /** {@code latestMillis} is the latest time of {@code winner} and of the replayed blocks. */
  void beginEpoch(BlockHeader winner, long latestMillis) {
    addCandidate(winner, latestMillis);
    lastTimeMillis = Math.max(lastTimeMillis, latestMillis);
    if (winner.height() == 0) {
      horizonBlock = candidates.firstEntry().getValue();
    }
  }

  /** No run changes the retention, so each decision only lowers the marks. */
  void applyApproval(BlockHeader header, Operation.ApproveRetention approval) {
    if (approvals.add(approval, 1) + 1 == Thresholds.getQuorum(options.replicaCount())) {
      long limitMillis = header.timestampMillis() + Math.max(retention.minimumMillis(), DAY_MILLIS);
      candidates.replaceAll(
          (_, block) -> new Candidate(block.entryCount, Math.min(block.timeMillis, limitMillis)));
    }
  }

  void applyBlock(BlockHeader header) {
    if (header.isLegacy()) {
      return;
    }
    Horizon next = header.getHorizon();
    if (header.hasFlag(BlockHeader.REPLAY)) {
      checkRule(header, next.equals(horizon), "a replay does not move the horizon");
      return;
    }
    long timeMillis = header.timestampMillis();
    if (timeMillis < lastTimeMillis) {
      moveMillis = Math.min(moveMillis, timeMillis);
    }
    lastTimeMillis = timeMillis;
    restoreExpiry(timeMillis);
    if (next.height() != horizon.height()) {
      applyMove(header);
    } else {
      checkRule(header, next.expiryMillis() <= horizon.expiryMillis(), "only a move adds time");
      checkRule(
          header,
          next.equals(horizon) || isExpiryFarAhead(timeMillis),
          "only an expiry time that is far ahead falls");
      checkRule(
          header,
          timeMillis - moveMillis <= MOVE_INTERVAL_MILLIS || !hasEligibleMark(header),
          "the horizon moves to an eligible mark");
      if (!next.equals(horizon)) {
        loweredExpiries.add(horizon.expiryMillis());
      }
    }
    horizon = next;
    forgotten =
        new Horizon(forgotten.height(), Math.min(forgotten.expiryMillis(), next.expiryMillis()));
    addCandidate(header, timeMillis);
  }

  private void restoreExpiry(long timeMillis) {
    while (!loweredExpiries.isEmpty() && loweredExpiries.first() + LEAD_MILLIS <= timeMillis) {
      long expiryMillis = loweredExpiries.removeFirst();
      horizon = new Horizon(horizon.height(), Math.max(horizon.expiryMillis(), expiryMillis));
      forgotten = new Horizon(forgotten.height(), Math.max(forgotten.expiryMillis(), expiryMillis));
    }
  }

  private boolean isExpiryFarAhead(long timeMillis) {
    return horizon.expiryMillis()
        > timeMillis + Math.max(retention.minimumMillis(), DAY_MILLIS) / MARGIN_DIVISOR;
  }

  private void addCandidate(BlockHeader header, long timeMillis) {
    long previousMillis = candidates.isEmpty() ? 0 : candidates.lastEntry().getValue().timeMillis;
    candidates.put(
        header.height(), new Candidate(header.entryCount(), Math.max(previousMillis, timeMillis)));
  }

  private void applyMove(BlockHeader header) {
    Horizon next = header.getHorizon();
    Candidate block = candidates.get(next.height());
    if (block == null || !isEligible(block, header)) {
      checkRule(header, false, "the horizon passes only old blocks outside a replay: " + block);
      return;
    }
    checkRule(
        header,
        next.expiryMillis() == block.timeMillis + retention.minimumMillis() / MARGIN_DIVISOR,
        "the expiry time follows from " + block);
    checkRule(
        header,
        header.timestampMillis() - moveMillis >= MOVE_INTERVAL_MILLIS,
        "the horizon moves at most once a minute");
    forgotten = horizon;
    horizonBlock = block;
    moveMillis = header.timestampMillis();
    candidates.headMap(next.height(), true).clear();
    checkRule(header, !hasEligibleMark(header), "the horizon moves to the newest eligible mark");
  }

  /** A block that is two intervals of entries and of time above the horizon follows a mark. */
  private boolean hasEligibleMark(BlockHeader header) {
    long markedCount =
        horizonBlock.entryCount + 2 * Math.ceilDiv(retention.minimumEntryCount(), MARK_COUNT);
    long markedMillis =
        horizonBlock.timeMillis + 2 * Math.ceilDiv(retention.minimumMillis(), MARK_COUNT);
    return header.entryCount() - markedCount >= retention.minimumEntryCount()
        && candidates.values().stream()
            .anyMatch(
                block ->
                    block.entryCount >= markedCount
                        && block.timeMillis >= markedMillis
                        && isEligible(block, header));
  }

  private boolean isEligible(Candidate block, BlockHeader header) {
    return header.timestampMillis() - block.timeMillis > retention.minimumMillis()
        && header.entryCount() - block.entryCount >= retention.minimumEntryCount();
  }

  private void checkRule(BlockHeader header, boolean isKept, String rule) {
    Invariant.RETENTION_HOLDS.check(
        options,
        isKept,
        () ->
            "%s, but height=%d with timeMillis=%d and entryCount=%d has %s after %s, under %s"
                .formatted(
                    rule,
                    header.height(),
                    header.timestampMillis(),
                    header.entryCount(),
                    header.getHorizon(),
                    horizon,
                    retention));
  }
}
