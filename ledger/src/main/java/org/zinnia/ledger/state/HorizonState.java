package org.zinnia.ledger.state;

import java.util.List;
import java.util.stream.Stream;
import org.zinnia.ledger.api.LedgerLimits;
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

  /** An order can be dated a minute ahead, and a leader can hold block time back by less. */
  private static final long MINIMUM_MARGIN_MILLIS = 120_000;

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

  /** Returns the state after {@code block}, which is no replay block. Usually that is this one. */
  HorizonState advance(Mark block, Retention retention) {
    return clampTimes(block.timeMillis, retention)
        .moveHorizon(block, retention)
        .addMark(block, retention);
  }

  /**
   * Block time falls if a closed epoch had false clocks. A mark from then would stall the horizon,
   * and an expiry time from then would make clients refuse every order.
   */
  private HorizonState clampTimes(long timeMillis, Retention retention) {
    long expiryMillis =
        horizon.height() == 0
            ? 0
            : Math.min(horizon.expiryMillis(), computeExpiry(timeMillis, retention));
    if (expiryMillis == horizon.expiryMillis()
        && moveMillis <= timeMillis
        && (marks.isEmpty() || marks.getLast().timeMillis <= timeMillis)) {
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
                    new Mark(mark.height, mark.entryCount, Math.min(mark.timeMillis, timeMillis)))
            .toList());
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
    if (count == 0) {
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
