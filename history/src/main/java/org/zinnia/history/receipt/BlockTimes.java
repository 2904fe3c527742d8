package org.zinnia.history.receipt;

import java.util.List;
import java.util.function.LongUnaryOperator;

/** Finds a committed block by its time, which falls only at the start of an epoch. */
public final class BlockTimes {
  private BlockTimes() {}

  /**
   * Returns the lowest height from {@code lowestHeight} to {@code highestHeight} whose block is not
   * before {@code timeMillis}, or -1.
   *
   * @param epochEndHeights the last height of each closed epoch, ascending
   */
  public static long findFirstHeight(
      long timeMillis,
      long lowestHeight,
      long highestHeight,
      List<Long> epochEndHeights,
      LongUnaryOperator readTimeMillis) {
    long low = lowestHeight;
    for (int epoch = 0; epoch <= epochEndHeights.size(); epoch++) {
      long high =
          epoch < epochEndHeights.size()
              ? Math.min(epochEndHeights.get(epoch), highestHeight)
              : highestHeight;
      if (low <= high && readTimeMillis.applyAsLong(high) >= timeMillis) {
        return searchEpoch(timeMillis, low, high, readTimeMillis);
      }
      low = Math.max(low, high + 1);
    }
    return -1;
  }

  private static long searchEpoch(
      long timeMillis, long lowestHeight, long highestHeight, LongUnaryOperator readTimeMillis) {
    long low = lowestHeight;
    long high = highestHeight;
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
