package org.zinnia.consensus.sync;

/**
 * How long the signatures that a recovery left out wait for the backlog of its outage. That is
 * cleared within three times the outage.
 */
final class SignatureDelay {
  private static final int OUTAGE_FACTOR = 3;
  private static final long MAXIMUM_DELAY_MILLIS = 60_000;

  /** The whole blocks of this much content are too few to delay the backlog. */
  private static final long NEGLIGIBLE_CONTENT_BYTES = 1 << 20;

  private long recoveryStartMillis;
  private long recoveryStartBytes;
  private long endMillis = Long.MIN_VALUE;

  SignatureDelay(long nowMillis) {
    recoveryStartMillis = nowMillis;
  }

  /** {@code fetchedBytes} counts from the replica's start. */
  void recordState(boolean isRecovering, long fetchedBytes, long nowMillis) {
    if (!isRecovering) {
      recoveryStartMillis = nowMillis;
      recoveryStartBytes = fetchedBytes;
    } else if (fetchedBytes - recoveryStartBytes > NEGLIGIBLE_CONTENT_BYTES) {
      endMillis =
          nowMillis
              + Math.min(MAXIMUM_DELAY_MILLIS, OUTAGE_FACTOR * (nowMillis - recoveryStartMillis));
    }
  }

  boolean hasEnded(long nowMillis) {
    return nowMillis > endMillis;
  }
}
