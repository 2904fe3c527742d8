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

/**
 * The horizon, and the marks to which it can move.
 *
 * @param forgotten the horizon before its last move
 * @param moveMillis the time of that move
 * @param marks above the horizon, by ascending height. Their times ascend too.
 */
public record HorizonState(
    Horizon horizon, long horizonEntryCount, Horizon forgotten, long moveMillis, List<Mark> marks)
    implements Encodable {
  static final HorizonState INITIAL = new HorizonState(Horizon.ZERO, 0, Horizon.ZERO, 0, List.of());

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
        reader.readList("marks", LedgerLimits.MAXIMUM_MARK_COUNT, Mark::read));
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
    return clampTimes(block.timeMillis, retention, rules)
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
    return new HorizonState(
        horizon, horizonEntryCount, forgotten, moveMillis, List.copyOf(nextMarks));
  }

  /**
   * Block time falls if a closed epoch had false clocks. A mark from then would stall the horizon,
   * and an expiry time from then would make clients refuse every order. But the orders of that
   * epoch can have false times too, so version 5 lowers only what is further ahead than the
   * retention, or than the default retention if that is longer.
   */
  private HorizonState clampTimes(long timeMillis, Retention retention, RuleVersion rules) {
    long leadMillis = rules.isAtLeast(RuleVersion.VERSION_5) ? computeMarkLead(retention) : 0;
    long markLimitMillis = timeMillis + leadMillis;
    long expiryMillis = horizon.height() == 0 ? 0 : horizon.expiryMillis();
    if (horizon.height() > 0 && isExpiryTooLate(timeMillis, leadMillis)) {
      expiryMillis = Math.min(expiryMillis, computeExpiry(timeMillis, retention));
    }
    if (expiryMillis == horizon.expiryMillis()
        && moveMillis <= timeMillis
        && (marks.isEmpty() || marks.getLast().timeMillis <= markLimitMillis)) {
      return this;
    }
    return new HorizonState(
        new Horizon(horizon.height(), expiryMillis),
        horizonEntryCount,
        new Horizon(forgotten.height(), Math.min(forgotten.expiryMillis(), expiryMillis)),
        Math.min(moveMillis, timeMillis),
        marks.stream()
            .map(
                mark ->
                    new Mark(
                        mark.height, mark.entryCount, Math.min(mark.timeMillis, markLimitMillis)))
            .toList());
  }

  private boolean isExpiryTooLate(long timeMillis, long markLeadMillis) {
    return horizon.expiryMillis() > timeMillis + markLeadMillis / CLOCK_MARGIN_DIVISOR;
  }

  /** Returns the most by which a mark stays ahead of block time in version 5. */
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
        List.copyOf(marks.subList(count, marks.size())));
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
    return new HorizonState(
        horizon,
        horizonEntryCount,
        forgotten,
        moveMillis,
        Stream.concat(marks.stream(), Stream.of(block)).toList());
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
