package org.zinnia.ledger.api;

/**
 * The size of a ledger's table of the newest ids and references. It changes no outcome.
 *
 * @param segmentCapacity the number of keys in a full segment, a power of two
 * @param retainedSegmentCount so many stay, so that a worker's lookup remains usable for a while
 * @param maximumSegmentCount beyond so many, a segment is evicted even if no index has its keys,
 *     unless the ledger retains those
 */
public record KeyTableLimits(
    int segmentCapacity, int retainedSegmentCount, int maximumSegmentCount) {
  public static final int MAXIMUM_SEGMENT_CAPACITY = 1 << 18;

  /** A segment takes 9 MiB. At 600,000 transfers a second, a lookup stays usable for 1.5 s. */
  public static final KeyTableLimits DEFAULT = new KeyTableLimits(MAXIMUM_SEGMENT_CAPACITY, 8, 32);
}
