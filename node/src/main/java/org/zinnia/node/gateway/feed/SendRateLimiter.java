package org.zinnia.node.gateway.feed;

/** Spaces the batches of several streams so that they share one byte rate. Thread-safe. */
final class SendRateLimiter {
  private final long bytesPerMillisecond;
  private final long maximumDelayMillis;

  /** The time at which the recorded bytes are sent, multiplied by {@code bytesPerMillisecond}. */
  private long endBytes = Long.MIN_VALUE;

  /** No stream waits longer than {@code maximumDelayMillis}, even if that exceeds the rate. */
  SendRateLimiter(long bytesPerMillisecond, long maximumDelayMillis) {
    this.bytesPerMillisecond = bytesPerMillisecond;
    this.maximumDelayMillis = maximumDelayMillis;
  }

  /** Returns the milliseconds that a stream must wait after it has sent {@code byteCount}. */
  synchronized long recordSend(int byteCount, long nowMillis) {
    long nowBytes = nowMillis * bytesPerMillisecond;
    endBytes =
        Math.min(
            Math.max(endBytes, nowBytes) + byteCount,
            nowBytes + maximumDelayMillis * bytesPerMillisecond);
    return (endBytes - nowBytes) / bytesPerMillisecond;
  }
}
