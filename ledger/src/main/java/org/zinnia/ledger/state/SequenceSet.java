package org.zinnia.ledger.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.zinnia.ledger.api.GatewayState.Interval;

/** A set of numbers from 0 to {@code Long.MAX_VALUE - 1}, stored as maximal intervals. */
public final class SequenceSet {
  private static final long[] NO_BOUNDS = {};

  /** The set contains every lower number and not this one. */
  private long firstUnused;

  /**
   * The start and exclusive end of each interval above {@link #firstUnused}; strictly ascending.
   */
  private long[] bounds = NO_BOUNDS;

  private int boundCount;

  public SequenceSet(List<Interval> intervals) {
    for (Interval interval : intervals) {
      if (interval.start() == 0) {
        firstUnused = interval.end();
      } else {
        insertBounds(boundCount, interval.start(), interval.end());
      }
    }
  }

  long getFirstUnused() {
    return firstUnused;
  }

  /** Returns the number of intervals that have an unused number below them. */
  int getDetachedIntervalCount() {
    return boundCount / 2;
  }

  public boolean contains(long sequence) {
    return sequence <= firstUnused
        ? sequence >= 0 && sequence < firstUnused
        : countBoundsUpTo(sequence) % 2 == 1;
  }

  /** {@code sequence} must be absent. */
  public void add(long sequence) {
    if (sequence != firstUnused) {
      toggleNumber(sequence);
    } else if (boundCount > 0 && bounds[0] == sequence + 1) {
      firstUnused = bounds[1];
      removeBounds(0);
    } else {
      firstUnused++;
    }
  }

  /** {@code sequence} must be present. */
  public void remove(long sequence) {
    if (sequence > firstUnused) {
      toggleNumber(sequence);
      return;
    }
    if (sequence + 1 < firstUnused) {
      insertBounds(0, sequence + 1, firstUnused);
    }
    firstUnused = sequence;
  }

  public List<Interval> listIntervals() {
    List<Interval> intervals = new ArrayList<>(boundCount / 2 + 1);
    if (firstUnused > 0) {
      intervals.add(new Interval(0, firstUnused));
    }
    for (int index = 0; index < boundCount; index += 2) {
      intervals.add(new Interval(bounds[index], bounds[index + 1]));
    }
    return Collections.unmodifiableList(intervals);
  }

  /**
   * A bound marks a change of membership, so toggling a number toggles the bounds on both sides.
   */
  private void toggleNumber(long sequence) {
    int index = countBoundsUpTo(sequence);
    boolean hasLowerBound = index > 0 && bounds[index - 1] == sequence;
    boolean hasUpperBound = index < boundCount && bounds[index] == sequence + 1;
    if (hasLowerBound && hasUpperBound) {
      removeBounds(index - 1);
    } else if (hasLowerBound) {
      bounds[index - 1]++;
    } else if (hasUpperBound) {
      bounds[index]--;
    } else {
      insertBounds(index, sequence, sequence + 1);
    }
  }

  private int countBoundsUpTo(long sequence) {
    int index = Arrays.binarySearch(bounds, 0, boundCount, sequence);
    return index >= 0 ? index + 1 : -index - 1;
  }

  private void insertBounds(int index, long first, long second) {
    if (boundCount == bounds.length) {
      bounds = Arrays.copyOf(bounds, Math.max(4, 2 * boundCount));
    }
    System.arraycopy(bounds, index, bounds, index + 2, boundCount - index);
    bounds[index] = first;
    bounds[index + 1] = second;
    boundCount += 2;
  }

  private void removeBounds(int index) {
    boundCount -= 2;
    System.arraycopy(bounds, index + 2, bounds, index, boundCount - index);
    // Without shrinking, filling and closing gaps on each gateway in turn would evade the limit.
    if (bounds.length > 64 && boundCount < bounds.length / 4) {
      bounds = Arrays.copyOf(bounds, bounds.length / 2);
    }
  }
}
