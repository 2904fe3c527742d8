package org.zinnia.transport.datagram;

/**
 * The rate of bulk data for each bank, which leaves the uplink to this node's own batches. The
 * links' windows cannot: together they fill a short queue before any of them has seen it, and each
 * keeps a tenth for bulk data. journal/catching-up.md has the measurements.
 */
public final class BulkRateLimit {
  /** Below this rate over all links, batches are no significant part of any uplink. */
  private static final double PROTECTED_BYTES_PER_SECOND = 4 << 20;

  private static final double DECREASE_FACTOR = 0.55;
  private static final double INCREASE_FACTOR = 1.015;

  private static final double CEILING_MARGIN = 1.1;
  private static final double FAST_INCREASE_FACTOR = 1.1;

  /** The signals of one congestion last for this many further updates. */
  private static final int IGNORED_UPDATE_COUNT = 4;

  private double bytesPerSecond = UplinkLimit.MAXIMUM_BYTES_PER_SECOND;
  private double ceilingBytesPerSecond;
  private long updateCount = IGNORED_UPDATE_COUNT;

  /**
   * Call this every {@link UplinkLimit#UPDATE_INTERVAL_MILLIS}. Returns bytes a second, or
   * infinity.
   *
   * @param congestedLinkCount the links to seats that have a queue, or have just overflowed one
   * @param batchByteCount the new batches that all links have sent since the last call
   * @param bulkByteCount the most bulk data that one bank was sent since then
   */
  public double updateRate(
      long congestedLinkCount, int seatCount, long batchByteCount, long bulkByteCount) {
    double updatesPerSecond = 1000.0 / UplinkLimit.UPDATE_INTERVAL_MILLIS;
    if (++updateCount > IGNORED_UPDATE_COUNT) {
      if (UplinkLimit.isCongested(congestedLinkCount, seatCount)
          && batchByteCount * updatesPerSecond >= PROTECTED_BYTES_PER_SECOND) {
        double usedBytesPerSecond = Math.min(bytesPerSecond, bulkByteCount * updatesPerSecond);
        bytesPerSecond = DECREASE_FACTOR * usedBytesPerSecond;
        ceilingBytesPerSecond = usedBytesPerSecond;
        updateCount = 0;
      } else {
        // Above the rate of the last congestion, that congestion has had another cause.
        boolean isNearCeiling = bytesPerSecond < CEILING_MARGIN * ceilingBytesPerSecond;
        bytesPerSecond *= isNearCeiling ? INCREASE_FACTOR : FAST_INCREASE_FACTOR;
      }
    }
    bytesPerSecond = UplinkLimit.clampRate(bytesPerSecond);
    return UplinkLimit.convertToLimit(bytesPerSecond);
  }
}
