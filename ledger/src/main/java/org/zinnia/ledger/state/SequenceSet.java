package org.zinnia.ledger.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.zinnia.ledger.api.GatewayState.Interval;

/**
 * A set of numbers from 0 to {@code Long.MAX_VALUE - 1}, stored as maximal intervals. Each
 * operation takes logarithmic time for any order of numbers, and constant time for consecutive
 * ones.
 */
public final class SequenceSet {
  /** The set contains every lower number and not this one. */
  private long firstUnused;

  /**
   * The highest interval above {@link #firstUnused}, which is empty if there is none. A gateway
   * extends it for as long as one of its lower numbers stays unused.
   */
  private long lastStart;

  private long lastEnd;

  /** The exclusive end of each other interval above {@link #firstUnused}, by its start. */
  private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();

  public SequenceSet(List<Interval> intervals) {
    for (Interval interval : intervals) {
      if (interval.start() == 0) {
        firstUnused = interval.end();
      } else {
        endsByStart.put(interval.start(), interval.end());
      }
    }
    takeLastInterval();
  }

  /** Only a faulty quorum certifies another number, and no snapshot can hold it. */
  public static boolean isInRange(long sequence) {
    return sequence >= 0 && sequence < Long.MAX_VALUE;
  }

  long getFirstUnused() {
    return firstUnused;
  }

  /** Returns the number that follows the highest one in the set. */
  long getNextSequence() {
    return Math.max(firstUnused, lastEnd);
  }

  /** Returns the number of intervals that have an unused number below them. */
  int getDetachedIntervalCount() {
    return endsByStart.size() + (lastEnd == 0 ? 0 : 1);
  }

  public boolean contains(long sequence) {
    if (sequence <= firstUnused) {
      return sequence >= 0 && sequence < firstUnused;
    }
    if (sequence >= lastStart) {
      return sequence < lastEnd;
    }
    Map.Entry<Long, Long> interval = endsByStart.floorEntry(sequence);
    return interval != null && sequence < interval.getValue();
  }

  /** Returns whether {@code other} has every number of this set from {@code start} on. */
  boolean isSubsetFrom(long start, SequenceSet other) {
    return listIntervals().stream()
        .filter(interval -> interval.end() > start)
        .allMatch(
            interval -> other.findUnusedFrom(Math.max(start, interval.start())) >= interval.end());
  }

  private long findUnusedFrom(long sequence) {
    if (!contains(sequence)) {
      return sequence;
    }
    if (sequence < firstUnused) {
      return firstUnused;
    }
    return sequence >= lastStart
        ? lastEnd
        : Objects.requireNonNull(endsByStart.floorEntry(sequence)).getValue();
  }

  /** {@code sequence} must be absent. */
  public void add(long sequence) {
    if (sequence == firstUnused && lastEnd == 0) {
      firstUnused++;
    } else if (sequence == lastEnd && lastEnd != 0) {
      lastEnd++;
    } else {
      restoreLastInterval();
      addToIntervals(sequence);
      takeLastInterval();
    }
  }

  /** {@code sequence} must be present. */
  public void remove(long sequence) {
    restoreLastInterval();
    removeFromIntervals(sequence);
    takeLastInterval();
  }

  public List<Interval> listIntervals() {
    List<Interval> intervals = new ArrayList<>(endsByStart.size() + 2);
    if (firstUnused > 0) {
      intervals.add(new Interval(0, firstUnused));
    }
    endsByStart.forEach((start, end) -> intervals.add(new Interval(start, end)));
    if (lastEnd != 0) {
      intervals.add(new Interval(lastStart, lastEnd));
    }
    return Collections.unmodifiableList(intervals);
  }

  private void addToIntervals(long sequence) {
    Long upperEnd = endsByStart.remove(sequence + 1);
    long end = upperEnd == null ? sequence + 1 : upperEnd;
    if (sequence == firstUnused) {
      firstUnused = end;
      return;
    }
    Map.Entry<Long, Long> lower = endsByStart.floorEntry(sequence);
    endsByStart.put(lower != null && lower.getValue() == sequence ? lower.getKey() : sequence, end);
  }

  private void removeFromIntervals(long sequence) {
    long end = firstUnused;
    if (sequence < firstUnused) {
      firstUnused = sequence;
    } else {
      Map.Entry<Long, Long> interval = Objects.requireNonNull(endsByStart.floorEntry(sequence));
      end = interval.getValue();
      if (interval.getKey() == sequence) {
        endsByStart.remove(sequence);
      } else {
        endsByStart.put(interval.getKey(), sequence);
      }
    }
    if (sequence + 1 < end) {
      endsByStart.put(sequence + 1, end);
    }
  }

  private void takeLastInterval() {
    Map.Entry<Long, Long> last = endsByStart.pollLastEntry();
    lastStart = last == null ? 0 : last.getKey();
    lastEnd = last == null ? 0 : last.getValue();
  }

  private void restoreLastInterval() {
    if (lastEnd != 0) {
      endsByStart.put(lastStart, lastEnd);
    }
  }
}
