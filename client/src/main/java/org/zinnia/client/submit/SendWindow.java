package org.zinnia.client.submit;

import java.util.random.RandomGenerator;
import org.zinnia.client.grpc.Limits;

/**
 * Limits the entries in flight on one stream. It grows with each round trip, and shrinks while the
 * replica reports more queued entries than keep it busy. The backlog then waits at the client. A
 * large window also shrinks while the latency is raised, so a bulk file builds no long queue.
 */
final class SendWindow {
  private static final int INITIAL_SIZE = 64;
  private static final int MINIMUM_SIZE = 8;

  /** Over a second of a busy client's share for one stream. Up to here the latency is ignored. */
  private static final int BUSY_SIZE = 1_024;

  /** A replica with a hundred such queues has entries for the time between two blocks. */
  private static final int MINIMUM_QUEUED_COUNT = 32;

  /** This fraction of a larger window may be queued. */
  private static final int QUEUED_DIVISOR = 4;

  private static final long TARGET_QUEUE_MILLIS = 150;
  private static final long MINIMUM_PAUSE_MILLIS = 20;
  private static final long MAXIMUM_PAUSE_MILLIS = 1_000;

  /** Long enough for the window to regain what a pause took. */
  private static final long THROTTLING_GAP_MILLIS = 2_000;

  private int size = INITIAL_SIZE;
  private int receiptCount;

  /** Whether a recent refusal slows the growth. */
  private boolean isThrottled;

  /** The queued entries beyond the target, less the receipts since their report. */
  private int excessQueuedCount;

  /** Whether the last report was above the target. */
  private boolean isQueueFull;

  /** Whether the replica's queue or its refusals keep the window below {@link #BUSY_SIZE}. */
  private boolean isQueueLimited;

  /** Whether a report or a refusal has limited the window since {@link #pollBackpressure}. */
  private boolean hasBackpressure;

  /** The lowest latency since the window has been above {@link #BUSY_SIZE}. */
  private long baseLatencyMillis;

  private long resumeMillis;
  private long throttledSinceMillis = -1;

  /** Keeps the size through an outage, and forgets the refusals. */
  void restartGrowth() {
    size = Math.max(size, INITIAL_SIZE);
    resumeMillis = 0;
    isQueueLimited = false;
    isThrottled = false;
    throttledSinceMillis = -1;
  }

  /** Returns for how long one pause has followed another. */
  long getThrottledMillis(long nowMillis) {
    return throttledSinceMillis < 0 || nowMillis - resumeMillis > THROTTLING_GAP_MILLIS
        ? 0
        : nowMillis - throttledSinceMillis;
  }

  int getSize() {
    return size;
  }

  void raiseSize(int minimumSize) {
    size = Math.max(size, minimumSize);
  }

  /**
   * Skips the first round trips of growth, unless the replica has reported an overload.
   *
   * @param share below 1 if the client has more streams than its rate needs
   */
  void raiseForBusyClient(double share) {
    raiseUnlessOverloaded((int) (share * BUSY_SIZE));
  }

  /**
   * The same after an outage, whose uneven latency keeps a window near {@link #BUSY_SIZE}. That
   * carries little more than the new submissions, so the backlog would hardly shrink.
   */
  void raiseForCatchUp(double share) {
    raiseUnlessOverloaded((int) (share * 2 * BUSY_SIZE));
  }

  private void raiseUnlessOverloaded(int minimumSize) {
    if (!isQueueLimited) {
      raiseSize(minimumSize);
    }
  }

  /**
   * Call this before the receipts of each response. A false claim only slows its own stream.
   *
   * @param queuedCount how many of the {@code inFlightCount} entries wait for a batch
   */
  void recordResponse(long queuedCount, int inFlightCount, long nowMillis) {
    isThrottled &= nowMillis - resumeMillis <= THROTTLING_GAP_MILLIS;
    int targetCount = Math.max(MINIMUM_QUEUED_COUNT, inFlightCount / QUEUED_DIVISOR);
    excessQueuedCount = Math.max(0, (int) Math.min(queuedCount, inFlightCount) - targetCount);
    isQueueFull = excessQueuedCount > 0;
    if (excessQueuedCount > 0) {
      size = Math.min(size, inFlightCount);
      hasBackpressure = true;
    }
    isQueueLimited = isQueueFull || (isQueueLimited && size < BUSY_SIZE);
  }

  /**
   * Returns whether the replica's reports of its queue or its refusals have limited the window
   * since the last call. Its last report alone would not show an earlier one.
   */
  boolean pollBackpressure() {
    boolean wasLimited = hasBackpressure;
    hasBackpressure = isQueueFull;
    return wasLimited;
  }

  boolean isPaused(long nowMillis) {
    return nowMillis < resumeMillis;
  }

  /**
   * While it is throttled or above {@link #BUSY_SIZE}, the window grows by a quarter for each round
   * trip.
   *
   * @param isLimiting whether submissions wait for the window
   */
  void recordReceipt(boolean isLimiting, long latencyMillis) {
    baseLatencyMillis =
        size <= BUSY_SIZE || baseLatencyMillis == 0
            ? latencyMillis
            : Math.min(baseLatencyMillis, latencyMillis);
    boolean isFourth = ++receiptCount % 4 == 0;
    if (excessQueuedCount > 0) {
      excessQueuedCount--;
      size = Math.max(size - 1, Math.min(size, MINIMUM_QUEUED_COUNT));
    } else if (latencyMillis - baseLatencyMillis > TARGET_QUEUE_MILLIS) {
      size -= isFourth ? 1 : 0;
    } else if (isLimiting && !isQueueFull && (isFourth || (size < BUSY_SIZE && !isThrottled))) {
      size = Math.min(size + 1, Limits.MAXIMUM_GATEWAY_PENDING_COUNT);
    }
  }

  /** Returns the end of the pause. If {@code isCongestion}, each pause halves the window. */
  long recordRefusal(
      boolean isCongestion, long retryAfterMillis, long nowMillis, RandomGenerator random) {
    if (nowMillis >= resumeMillis) {
      if (isCongestion) {
        size = Math.max(size / 2, MINIMUM_SIZE);
        isQueueLimited = true;
        isThrottled = true;
        hasBackpressure = true;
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
