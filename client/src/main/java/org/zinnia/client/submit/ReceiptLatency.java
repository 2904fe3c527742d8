package org.zinnia.client.submit;

/**
 * The recent time from sending a group to its last receipt, and the intervals that follow from it.
 */
final class ReceiptLatency {
  private static final int SMOOTHING_DIVISOR = 8;

  /** Above the latency of an unloaded cluster that spans the world. */
  private static final long PACING_THRESHOLD_MILLIS = 500;

  private static final long MAXIMUM_REQUEST_INTERVAL_MILLIS = 120;

  /** Negative before the first sample. */
  private long meanMillis = -1;

  /** Follows a rise at once and a fall slowly. */
  private long peakMillis;

  void recordSample(long sampleMillis) {
    meanMillis += (sampleMillis - meanMillis) / (hasSample() ? SMOOTHING_DIVISOR : 1);
    peakMillis =
        Math.max(sampleMillis, peakMillis + (sampleMillis - peakMillis) / SMOOTHING_DIVISOR);
  }

  /**
   * Moves a higher mean towards {@code usualMillis}. A stream that was slow once would otherwise
   * never get the entries that show its recovery.
   */
  void decayMean(long usualMillis) {
    meanMillis -= Math.max(0, meanMillis - usualMillis) / SMOOTHING_DIVISOR;
  }

  boolean hasSample() {
    return meanMillis >= 0;
  }

  long getMeanMillis() {
    return meanMillis;
  }

  long getPeakMillis() {
    return peakMillis;
  }

  /**
   * Slow receipts usually mean that a machine is short of CPU. A message costs more than its
   * entries, so requests are then spaced out; see journal/gateway-path.md.
   */
  long getRequestIntervalMillis() {
    return Math.clamp(
        (meanMillis - PACING_THRESHOLD_MILLIS) / 2, 0, MAXIMUM_REQUEST_INTERVAL_MILLIS);
  }
}
