package org.zinnia.ledger.api;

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

  private static final int KEY_BYTES = 36;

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

  /** Returns the default limits, with reserved segments of up to a sixth of {@code heapBytes}. */
  public static KeyTableLimits ofHeap(long heapBytes) {
    return new KeyTableLimits(
        DEFAULT.segmentCapacity,
        DEFAULT.retainedSegmentCount,
        DEFAULT.maximumSegmentCount,
        Math.clamp(heapBytes / 6 / KEY_BYTES, 0, MAXIMUM_RESERVABLE_KEY_COUNT));
  }
}
