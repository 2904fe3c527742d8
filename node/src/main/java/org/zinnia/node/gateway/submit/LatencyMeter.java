package org.zinnia.node.gateway.submit;

/**
 * The longest time from arrival to receipt among the last moment's receipts. A gateway compares its
 * own wait with it, to tell a slow replica from a slow cluster. Thread-safe.
 */
final class LatencyMeter {
  /** Short, so that the receipts from before a stall of the cluster do not count. */
  static final long INTERVAL_MILLIS = 150;

  private long interval;
  private int currentMillis;
  private int previousMillis;

  synchronized void recordSample(long sampleMillis, long nowMillis) {
    advanceInterval(nowMillis);
    currentMillis = Math.max(currentMillis, Math.clamp(sampleMillis, 1, Integer.MAX_VALUE));
  }

  /** Returns 0 without a sample in this interval or the previous one. */
  synchronized int getLatencyMillis(long nowMillis) {
    advanceInterval(nowMillis);
    return Math.max(currentMillis, previousMillis);
  }

  private void advanceInterval(long nowMillis) {
    long next = Math.floorDiv(nowMillis, INTERVAL_MILLIS);
    // Another thread may have read the clock later, and called first.
    if (next != interval && next != interval - 1) {
      previousMillis = next == interval + 1 ? currentMillis : 0;
      currentMillis = 0;
      interval = next;
    }
  }
}
