package org.zinnia.ledger.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.ClosedEpochExpiry;

/**
 * The horizon, and the marks to which it can move.
 *
 * @param forgotten the horizon before its last move
 * @param moveMillis the time of that move
 * @param marks above the horizon, by ascending height. Their times ascend too.
 * @param loweredExpiries the ascending expiry times that version 5 has lowered and not restored.
 *     {@link PaymentRecord} encodes them.
 */
public record HorizonState(
    Horizon horizon,
    long horizonEntryCount,
    Horizon forgotten,
    long moveMillis,
    List<Mark> marks,
    List<Long> loweredExpiries)
    implements Encodable {
  static final HorizonState INITIAL =
      new HorizonState(Horizon.ZERO, 0, Horizon.ZERO, 0, List.of(), List.of());

  /** Each takes an epoch change with a fall of block time. The lowest are kept. */
  static final int MAXIMUM_LOWERED_EXPIRY_COUNT = 64;

  private static final int MARKS_PER_RETAINED_COUNT = 128;

  /** Bounds the marks if far more entries than the retention's count execute within its time. */
  private static final int MARKS_PER_RETAINED_TIME = 1024;

  /** The expiry time is later than the horizon's by the retention's time divided by this. */
  private static final int CLOCK_MARGIN_DIVISOR = 24;

  /** The most by which an order's creation time can be after the block that executes it. */
  private static final long MINIMUM_MARGIN_MILLIS =
      Horizon.MAXIMUM_LEAD_MILLIS + Horizon.CREATION_WINDOW_MILLIS;

  /** A block, with {@link PaymentState#getEntryCount} after it. */
  public record Mark(long height, long entryCount, long timeMillis) implements Encodable {
    static Mark read(ByteReader reader) {
      return new Mark(
          reader.readCounter("mark height"), reader.readCounter("entryCount"), reader.readLong());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(height).writeLong(entryCount).writeLong(timeMillis);
    }
  }

  static HorizonState read(ByteReader reader) {
    return new HorizonState(
        Horizon.read(reader),
        reader.readCounter("horizonEntryCount"),
        Horizon.read(reader),
        reader.readLong(),
        reader.readList("marks", LedgerLimits.MAXIMUM_MARK_COUNT, Mark::read),
        List.of());
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .write(horizon)
        .writeLong(horizonEntryCount)
        .write(forgotten)
        .writeLong(moveMillis)
        .writeList(marks);
  }

  /**
   * Returns whether a group with the horizon {@code signed} cannot repeat a forgotten id. The
   * height shows that on one branch, whatever the clocks say. The time shows it for a horizon of
   * another branch, whose heights say nothing about this one.
   */
  boolean acceptsHorizon(Horizon signed) {
    return signed.height() >= forgotten.height()
        && signed.height() <= horizon.height()
        && signed.expiryMillis() >= forgotten.expiryMillis();
  }

  /**
   * Returns whether a block of {@code timeMillis} could be forgotten before the orders of a group
   * with the horizon {@code signed} expire. After block time falls, the ledger's own expiry time
   * can be ahead of it. A group can still sign that time, because no later mark precedes the last.
   */
  boolean isSignedAhead(Horizon signed, long timeMillis, Retention retention) {
    return signed.isAheadOf(timeMillis)
        && (signed.expiryMillis() > horizon.expiryMillis()
            || isExpiryTooLate(timeMillis, computeMarkLead(retention))
            || marks.isEmpty()
            || signed.isAheadOf(marks.getLast().timeMillis));
  }

  /** Returns the state after {@code block}, which is no replay block. Usually that is this one. */
  HorizonState advance(Mark block, Retention retention, RuleVersion rules) {
    return (rules.isAtLeast(RuleVersion.VERSION_5)
            ? restoreExpiry(block.timeMillis)
            : lowerMarks(block.timeMillis))
        .lowerExpiry(block.timeMillis, retention, rules)
        .moveHorizon(block, retention)
        .addMark(block, retention);
  }

  /**
   * Returns the state with a mark for the winner of an epoch change. No later mark is dated before
   * it, although the next epoch's blocks can be.
   *
   * @param winner has the latest time of the winner and of the blocks that the replay reads
   */
  HorizonState markWinner(Mark winner) {
    List<Mark> nextMarks = new ArrayList<>(marks);
    long timeMillis = winner.timeMillis;
    if (!marks.isEmpty()) {
      timeMillis = Math.max(timeMillis, marks.getLast().timeMillis);
      if (marks.getLast().height == winner.height
          || marks.size() == LedgerLimits.MAXIMUM_MARK_COUNT) {
        nextMarks.removeLast();
      }
    }
    nextMarks.add(new Mark(winner.height, winner.entryCount, timeMillis));
    return withMarks(List.copyOf(nextMarks));
  }

  /**
   * Returns the state in which the horizon no longer waits for the dates of false clocks. The
   * orders of those blocks can have such dates too, so in version 5 only an admin quorum decides
   * this.
   */
  HorizonState releaseMarks(long timeMillis, Retention retention) {
    return lowerMarks(timeMillis + computeMarkLead(retention));
  }

  HorizonState withLoweredExpiries(List<Long> expiries) {
    return new HorizonState(horizon, horizonEntryCount, forgotten, moveMillis, marks, expiries);
  }

  private HorizonState withMarks(List<Mark> nextMarks) {
    return new HorizonState(
        horizon, horizonEntryCount, forgotten, moveMillis, nextMarks, loweredExpiries);
  }

  private HorizonState lowerMarks(long limitMillis) {
    if (marks.isEmpty() || marks.getLast().timeMillis <= limitMillis) {
      return this;
    }
    return withMarks(
        marks.stream()
            .map(
                mark ->
                    new Mark(mark.height, mark.entryCount, Math.min(mark.timeMillis, limitMillis)))
            .toList());
  }

  /**
   * Block time falls if a closed epoch had fast clocks, and its expiry time would make clients
   * refuse every order. Version 5 lowers it only if it is further ahead than a default retention
   * would leave it, and keeps the old value for {@link #restoreExpiry}.
   */
  private HorizonState lowerExpiry(long timeMillis, Retention retention, RuleVersion rules) {
    boolean isVersion5 = rules.isAtLeast(RuleVersion.VERSION_5);
    long expiryMillis = horizon.height() == 0 ? 0 : horizon.expiryMillis();
    if (horizon.height() > 0
        && isExpiryTooLate(timeMillis, isVersion5 ? computeMarkLead(retention) : 0)) {
      expiryMillis = Math.min(expiryMillis, computeExpiry(timeMillis, retention));
    }
    if (expiryMillis == horizon.expiryMillis() && moveMillis <= timeMillis) {
      return this;
    }
    return new HorizonState(
        new Horizon(horizon.height(), expiryMillis),
        horizonEntryCount,
        new Horizon(forgotten.height(), Math.min(forgotten.expiryMillis(), expiryMillis)),
        Math.min(moveMillis, timeMillis),
        marks,
        isVersion5 && expiryMillis < horizon.expiryMillis()
            ? Stream.concat(Stream.of(horizon.expiryMillis()), loweredExpiries.stream())
                .sorted()
                .limit(MAXIMUM_LOWERED_EXPIRY_COUNT)
                .toList()
            : loweredExpiries);
  }

  /**
   * The orders up to a lowered expiry time can be forgotten. It applies again once block time has
   * passed it, which after slow clocks is at their correction, and refuses no new order. The
   * previous horizon gets it too, so that no group that was signed meanwhile stays valid.
   */
  private HorizonState restoreExpiry(long timeMillis) {
    int count = 0;
    while (count < loweredExpiries.size()
        && ClosedEpochExpiry.hasPassed(loweredExpiries.get(count), timeMillis)) {
      count++;
    }
    if (count == 0) {
      return this;
    }
    long expiryMillis = loweredExpiries.get(count - 1);
    return new HorizonState(
        new Horizon(horizon.height(), Math.max(horizon.expiryMillis(), expiryMillis)),
        horizonEntryCount,
        new Horizon(forgotten.height(), Math.max(forgotten.expiryMillis(), expiryMillis)),
        moveMillis,
        marks,
        List.copyOf(loweredExpiries.subList(count, loweredExpiries.size())));
  }

  private boolean isExpiryTooLate(long timeMillis, long markLeadMillis) {
    return horizon.expiryMillis() > timeMillis + markLeadMillis / CLOCK_MARGIN_DIVISOR;
  }

  /** Returns the most by which a released mark stays ahead of block time. */
  private static long computeMarkLead(Retention retention) {
    return Math.max(retention.minimumMillis(), Retention.DEFAULT.minimumMillis());
  }

  private HorizonState moveHorizon(Mark block, Retention retention) {
    if (horizon.height() > 0
        && block.timeMillis - moveMillis < LedgerLimits.MINIMUM_HORIZON_INTERVAL_MILLIS) {
      return this;
    }
    int count = 0;
    while (count < marks.size() && isEligible(marks.get(count), block, retention)) {
      count++;
    }
    // The winner of an epoch change can be the genesis block.
    if (count == 0 || marks.get(count - 1).height == 0) {
      return this;
    }
    Mark target = marks.get(count - 1);
    // A shorter retention has a smaller margin, which must not make an expired order current.
    long expiryMillis =
        Math.max(horizon.expiryMillis(), computeExpiry(target.timeMillis, retention));
    return new HorizonState(
        new Horizon(target.height, expiryMillis),
        target.entryCount,
        horizon,
        block.timeMillis,
        List.copyOf(marks.subList(count, marks.size())),
        loweredExpiries);
  }

  private HorizonState addMark(Mark block, Retention retention) {
    long lastEntryCount = marks.isEmpty() ? horizonEntryCount : marks.getLast().entryCount;
    boolean isDue =
        block.entryCount - lastEntryCount
                >= Math.ceilDiv(retention.minimumEntryCount(), MARKS_PER_RETAINED_COUNT)
            && (marks.isEmpty()
                || block.timeMillis - marks.getLast().timeMillis
                    >= retention.minimumMillis() / MARKS_PER_RETAINED_TIME);
    if (!isDue || marks.size() == LedgerLimits.MAXIMUM_MARK_COUNT) {
      return this;
    }
    return withMarks(Stream.concat(marks.stream(), Stream.of(block)).toList());
  }

  private static boolean isEligible(Mark mark, Mark block, Retention retention) {
    return block.timeMillis - mark.timeMillis > retention.minimumMillis()
        && block.entryCount - mark.entryCount >= retention.minimumEntryCount();
  }

  private static long computeExpiry(long timeMillis, Retention retention) {
    return timeMillis
        + Math.max(retention.minimumMillis() / CLOCK_MARGIN_DIVISOR, MINIMUM_MARGIN_MILLIS);
  }
}
