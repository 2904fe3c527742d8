package org.zinnia.cli.transfer;

/**
 * Each block and event extends the deadline a little, so a replica cannot hold a command with empty
 * or tiny batches.
 */
final class ScanDeadline {
  private static final long MAXIMUM_TIMEOUT_MILLIS = 15_000;
  private static final long ITEM_TIMEOUT_MILLIS = 50;

  /** A stale replica that has nothing to send will not have it soon. */
  private static final int MAXIMUM_IDLE_STALE_COUNT = 3;

  private long remainingMillis = MAXIMUM_TIMEOUT_MILLIS;
  private int idleStaleCount;

  /** Returns false once the replica is too slow. */
  boolean recordBatch(long itemCount, long elapsedMillis, boolean isStale) {
    remainingMillis =
        Math.min(
            MAXIMUM_TIMEOUT_MILLIS,
            remainingMillis + itemCount * ITEM_TIMEOUT_MILLIS - elapsedMillis);
    idleStaleCount = itemCount == 0 && isStale ? idleStaleCount + 1 : 0;
    return remainingMillis >= 0 && idleStaleCount < MAXIMUM_IDLE_STALE_COUNT;
  }
}
