package org.zinnia.client.submit;

import java.util.random.RandomGenerator;
import org.zinnia.client.grpc.Limits;

/** Limits the entries in flight. It doubles with each round trip until an overload. */
final class SendWindow {
  private static final int INITIAL_SIZE = 64;
  private static final int MINIMUM_SIZE = 8;
  private static final long MINIMUM_PAUSE_MILLIS = 20;
  private static final long MAXIMUM_PAUSE_MILLIS = 1_000;

  /** Long enough for the window to regain what a pause took. */
  private static final long THROTTLING_GAP_MILLIS = 2_000;

  private int size = INITIAL_SIZE;
  private int threshold = Limits.MAXIMUM_GATEWAY_PENDING_COUNT;
  private int receiptCount;
  private long resumeMillis;
  private long throttledSinceMillis = -1;

  /** Keeps the size through an outage or a failover, and forgets the refusals. */
  void restartGrowth() {
    size = Math.max(size, INITIAL_SIZE);
    threshold = Limits.MAXIMUM_GATEWAY_PENDING_COUNT;
    resumeMillis = 0;
    throttledSinceMillis = -1;
  }

  /** Returns for how long one pause has followed another. */
  long getThrottledMillis(long nowMillis) {
    return throttledSinceMillis < 0 || nowMillis - resumeMillis > THROTTLING_GAP_MILLIS
        ? 0
        : nowMillis - throttledSinceMillis;
  }

  /** Returns 0 during a pause. */
  int getSize(long nowMillis) {
    return nowMillis < resumeMillis ? 0 : size;
  }

  /** Above the threshold the window grows by a quarter for each round trip. */
  void recordReceipt(boolean hasBacklog) {
    if (hasBacklog && (size < threshold || ++receiptCount % 4 == 0)) {
      size = Math.min(size + 1, Limits.MAXIMUM_GATEWAY_PENDING_COUNT);
    }
  }

  /** Returns the end of the pause. If {@code isCongestion}, each pause halves the window. */
  long recordRefusal(
      boolean isCongestion, long retryAfterMillis, long nowMillis, RandomGenerator random) {
    if (nowMillis >= resumeMillis) {
      if (isCongestion) {
        size = Math.max(size / 2, MINIMUM_SIZE);
        threshold = size;
      }
      long pauseMillis = Math.clamp(retryAfterMillis, MINIMUM_PAUSE_MILLIS, MAXIMUM_PAUSE_MILLIS);
      if (nowMillis - resumeMillis > THROTTLING_GAP_MILLIS || throttledSinceMillis < 0) {
        throttledSinceMillis = nowMillis;
      }
      resumeMillis = nowMillis + pauseMillis + random.nextLong(pauseMillis / 2);
    }
    return resumeMillis;
  }
}
