package org.zinnia.ledger.api;

import org.zinnia.protocol.memory.HeapBudget;
import org.zinnia.protocol.memory.HeapShare;

/**
 * The size of a ledger's table of the newest ids and references. It changes no outcome.
 *
 * @param segmentCapacity the number of keys in a full segment, a power of two
 * @param retainedSegmentCount so many stay, so that a worker's lookup remains usable for a while
 * @param maximumSegmentCount beyond so many, a segment is evicted even if no index has its keys,
 *     unless the ledger retains those
 * @param reservableKeyCount the capacity of the largest segment for a fork's winner, or its replay
 */
public record KeyTableLimits(
    int segmentCapacity,
    int retainedSegmentCount,
    int maximumSegmentCount,
    int reservableKeyCount) {
  public static final int MAXIMUM_SEGMENT_CAPACITY = 1 << 18;
  public static final int MAXIMUM_RESERVABLE_KEY_COUNT = (1 << 27) - 1;

  public static final int KEY_BYTES = 36;

  /** A segment takes 9 MiB. At 600,000 transfers a second, a lookup stays usable for 1.5 s. */
  public static final KeyTableLimits DEFAULT = new KeyTableLimits(MAXIMUM_SEGMENT_CAPACITY, 8, 32);

  /** A reserved segment can hold as many keys as the others together. */
  public KeyTableLimits(int segmentCapacity, int retainedSegmentCount, int maximumSegmentCount) {
    this(
        segmentCapacity,
        retainedSegmentCount,
        maximumSegmentCount,
        Math.clamp((long) segmentCapacity * maximumSegmentCount, 0, MAXIMUM_RESERVABLE_KEY_COUNT));
  }

  /**
   * A small share makes the segments smaller, so that a lookup stays usable for a shorter time. The
   * winner of a fork and its replay each get half of {@link HeapBudget#getForkKeyBytes}.
   */
  public static KeyTableLimits ofBudget(HeapBudget budget) {
    // One evicted segment is kept for reuse.
    long keyCount =
        budget.getBytes(HeapShare.RECENT_KEYS) / KEY_BYTES / (DEFAULT.retainedSegmentCount + 1);
    int segmentCapacity = (int) Math.min(Long.highestOneBit(keyCount), MAXIMUM_SEGMENT_CAPACITY);
    int branchKeyCount =
        Math.clamp(budget.getForkKeyBytes() / 2 / KEY_BYTES, 0, MAXIMUM_RESERVABLE_KEY_COUNT);
    return new KeyTableLimits(
        segmentCapacity,
        DEFAULT.retainedSegmentCount,
        Math.clamp(
            branchKeyCount / segmentCapacity,
            DEFAULT.retainedSegmentCount,
            DEFAULT.maximumSegmentCount),
        branchKeyCount);
  }
}
