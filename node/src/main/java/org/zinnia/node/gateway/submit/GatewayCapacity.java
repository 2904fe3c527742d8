package org.zinnia.node.gateway.submit;

import java.util.Arrays;

/**
 * How many gateways a replica serves before it asks those of other banks to move. It sends each of
 * their entries to every peer, so a busy uplink lowers that number. Intake thread only.
 */
final class GatewayCapacity {
  private static final int MINIMUM_CAPACITY = 64;

  /** With 14 of 31 seats excluded, each remaining replica serves the gateways of 1.8 banks. */
  private static final double MAXIMUM_BANK_COUNT = 2;

  /**
   * The others then have room for the gateways of seven degraded replicas of 31. Further gateways
   * stay at their slow replicas, instead of filling every uplink.
   */
  private static final double BUSY_BANK_COUNT = 1.4;

  /** The slack above an equal share for each reachable seat. */
  private static final double SHARE_FACTOR = 1.1;

  /** A quarter of an uplink of 1 Gbit/s. */
  private static final long BUSY_BYTES_PER_MILLISECOND = 250_000 / Byte.SIZE;

  /** The gateways that have left must not return because their leaving has lowered the rate. */
  private static final long BUSY_HOLD_MILLIS = 30_000;

  private long sampleMillis;
  private long sampleByteCount;
  private long busyMillis = Long.MIN_VALUE / 2;

  GatewayCapacity(long nowMillis) {
    sampleMillis = nowMillis;
  }

  /**
   * @param sentByteCount all that the replica has sent to its peers
   * @param isSteady false during an outage and its backlog, which end the busy state
   */
  void recordUplink(long sentByteCount, boolean hasFullLinks, boolean isSteady, long nowMillis) {
    long limit = BUSY_BYTES_PER_MILLISECOND * (nowMillis - sampleMillis);
    if (!isSteady) {
      busyMillis = Long.MIN_VALUE / 2;
    } else if (hasFullLinks || sentByteCount - sampleByteCount > limit) {
      busyMillis = nowMillis;
    }
    sampleMillis = nowMillis;
    sampleByteCount = sentByteCount;
  }

  boolean isUplinkBusy() {
    return sampleMillis - busyMillis < BUSY_HOLD_MILLIS;
  }

  /** The result follows the median bank, which no minority of banks controls. */
  int computeCapacity(int[] keyCountsByBank, int reachableSeatCount) {
    int[] sorted = Arrays.stream(keyCountsByBank).sorted().toArray();
    // The leader takes no further gateways.
    double share = SHARE_FACTOR * sorted.length / Math.max(1, reachableSeatCount - 1);
    double bankCount =
        isUplinkBusy()
            ? Math.clamp(share, BUSY_BANK_COUNT, MAXIMUM_BANK_COUNT)
            : MAXIMUM_BANK_COUNT;
    return Math.max(MINIMUM_CAPACITY, (int) (bankCount * sorted[sorted.length / 2]));
  }
}
