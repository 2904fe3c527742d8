package org.zinnia.history.receipt;

import java.util.List;
import java.util.function.LongUnaryOperator;

/** Finds a committed block by its time, which falls only at the start of an epoch. */
public final class BlockTimes {
  /** Blocks of a running log are less far apart. */
  private static final long REGULAR_GAP_MILLIS = 60_000;

  private BlockTimes() {}

  /**
   * Returns a height from {@code lowestHeight} to {@code highestHeight} whose block is not before
   * {@code timeMillis} and whose parent is, or -1.
   *
   * <p>If time has fallen, it can pass {@code timeMillis} more than once. A wrong time begins or
   * ends with a jump, so this takes the block that is nearest in time to its parent, and the last
   * of equals.
   *
   * @param epochEndHeights the last height of each closed epoch, ascending
   */
  public static long findFirstHeight(
      long timeMillis,
      long lowestHeight,
      long highestHeight,
      List<Long> epochEndHeights,
      LongUnaryOperator readTimeMillis) {
    long bestHeight = -1;
    long bestGapMillis = Long.MAX_VALUE;
    long previousMillis = 0;
    long low = lowestHeight;
    for (int epoch = 0; epoch <= epochEndHeights.size(); epoch++) {
      long high =
          epoch < epochEndHeights.size()
              ? Math.min(epochEndHeights.get(epoch), highestHeight)
              : highestHeight;
      if (low > high) {
        continue;
      }
      long endMillis = readTimeMillis.applyAsLong(high);
      if (endMillis >= timeMillis) {
        long height = searchEpoch(timeMillis, low, high, readTimeMillis);
        long parentMillis = height == low ? previousMillis : readTimeMillis.applyAsLong(height - 1);
        long gapMillis =
            Math.max(REGULAR_GAP_MILLIS, readTimeMillis.applyAsLong(height) - parentMillis);
        if ((height == lowestHeight || parentMillis < timeMillis) && gapMillis <= bestGapMillis) {
          bestHeight = height;
          bestGapMillis = gapMillis;
        }
      }
      previousMillis = endMillis;
      low = high + 1;
    }
    // The next block is a candidate too.
    return previousMillis < timeMillis && timeMillis - previousMillis <= bestGapMillis
        ? -1
        : bestHeight;
  }

  /**
   * Returns the first height whose block is not before {@code timeMillis}. The heights are of one
   * epoch, and the block at {@code highestHeight} is not before that time.
   */
  public static long searchEpoch(
      long timeMillis, long lowestHeight, long highestHeight, LongUnaryOperator readTimeMillis) {
    long low = lowestHeight;
    long high = readTimeMillis.applyAsLong(low) < timeMillis ? highestHeight : low;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (readTimeMillis.applyAsLong(middle) < timeMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
