package org.zinnia.cli.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.history.receipt.BlockTimes;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.epoch.EpochRecord;

/**
 * Block time can fall at the start of an epoch, so the blocks from {@code fromMillis} to before
 * {@code toMillis} need not be consecutive. This finds those outside one run of heights.
 *
 * @param epochEndHeights the last height of each closed epoch, ascending
 */
record TimeOverlap(
    long fromMillis, long toMillis, List<Long> epochEndHeights, LongUnaryOperator readTimeMillis) {
  /** The blocks above {@code startHeight} and up to {@code endHeight}. */
  record HeightRange(long startHeight, long endHeight) {}

  static TimeOverlap create(
      ClientRuntime runtime, QueryClient client, long fromMillis, long toMillis) {
    NavigableMap<Long, Long> timesByHeight = new TreeMap<>();
    for (EpochRecord record : runtime.getHistory().getRecords()) {
      BlockHeader winner = record.decision().winner();
      timesByHeight.put(winner.height(), winner.timestampMillis());
    }
    return new TimeOverlap(
        fromMillis,
        toMillis,
        List.copyOf(timesByHeight.keySet()),
        height ->
            timesByHeight.computeIfAbsent(
                height, _ -> TimeRange.fetchTime(runtime, client, height).toEpochMilli()));
  }

  boolean containsTime(long timeMillis) {
    return timeMillis >= fromMillis && timeMillis < toMillis;
  }

  /**
   * Returns the blocks of the time range up to {@code startHeight}, whose block is before {@code
   * fromMillis}.
   */
  List<HeightRange> listEarlierRanges(long startHeight) {
    List<HeightRange> ranges = new ArrayList<>();
    long previousHeight = 0;
    for (long height : epochEndHeights) {
      if (height <= startHeight) {
        addEpochRange(ranges, previousHeight, height);
      }
      previousHeight = height;
    }
    return ranges;
  }

  /**
   * Returns disjoint, ascending ranges with every block of the time range up to {@code
   * finalHeight}. Block time passes {@code fromMillis} and {@code toMillis} at the ends of {@code
   * selected}, which is one of them unless it is empty, and can have blocks of other times.
   */
  List<HeightRange> listCoveringRanges(HeightRange selected, long finalHeight) {
    boolean isReversed = selected.startHeight > selected.endHeight;
    List<HeightRange> ranges = listEarlierRanges(isReversed ? 0 : selected.startHeight);
    if (selected.startHeight < selected.endHeight) {
      ranges.add(selected);
    }
    ranges.addAll(listLaterRanges(isReversed ? 0 : selected.endHeight, finalHeight));
    return ranges;
  }

  /** Returns the blocks of the time range in the epochs that begin above {@code endHeight}. */
  List<HeightRange> listLaterRanges(long endHeight, long finalHeight) {
    List<HeightRange> ranges = new ArrayList<>();
    List<Long> boundaries = new ArrayList<>(epochEndHeights);
    boundaries.add(finalHeight);
    long previousHeight = 0;
    for (long height : boundaries) {
      if (previousHeight >= endHeight) {
        addEpochRange(ranges, previousHeight, Math.min(height, finalHeight));
      }
      previousHeight = height;
    }
    return ranges;
  }

  /** Returns the blocks of the time range up to {@code finalHeight}, by a search of each epoch. */
  List<HeightRange> listEpochRanges(long finalHeight) {
    return listCoveringRanges(new HeightRange(1, 0), finalHeight);
  }

  private void addEpochRange(List<HeightRange> ranges, long startHeight, long endHeight) {
    long low = findLastHeightBefore(fromMillis, startHeight, endHeight);
    long high = findLastHeightBefore(toMillis, low, endHeight);
    if (low < high) {
      ranges.add(new HeightRange(low, high));
    }
  }

  /** Returns {@code startHeight} if no block above it is before {@code timeMillis}. */
  private long findLastHeightBefore(long timeMillis, long startHeight, long endHeight) {
    if (startHeight >= endHeight) {
      return startHeight;
    }
    return readTimeMillis.applyAsLong(endHeight) < timeMillis
        ? endHeight
        : BlockTimes.searchEpoch(timeMillis, startHeight + 1, endHeight, readTimeMillis) - 1;
  }
}
