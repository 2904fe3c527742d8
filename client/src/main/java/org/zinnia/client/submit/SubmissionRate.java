package org.zinnia.client.submit;

/**
 * The rate of a client's new submissions. A <i>busy</i> client spreads its groups over several
 * replicas, because a replica sends each of its entries to every peer.
 */
final class SubmissionRate {
  private static final double BUSY_ENTRIES_PER_SECOND = 1_024;
  private static final double ENTRIES_PER_SECOND_PER_STREAM = 750;
  private static final double TIME_CONSTANT_MILLIS = 1_000;

  /** Connections cost handshakes, so a peak counts for this long. */
  private static final long PEAK_MILLIS = 10_000;

  /** An exponential average, which also counts a burst as the rate of one second. */
  private double entriesPerSecond;

  private double peakEntriesPerSecond;
  private long peakMillis;
  private long updateMillis;

  void recordSubmission() {
    entriesPerSecond++;
  }

  /** The peak does not expire while {@code hasBacklog}. */
  void updateRate(boolean hasBacklog, long nowMillis) {
    entriesPerSecond *= Math.exp((updateMillis - nowMillis) / TIME_CONSTANT_MILLIS);
    updateMillis = nowMillis;
    if (entriesPerSecond >= peakEntriesPerSecond
        || (nowMillis - peakMillis > PEAK_MILLIS && !hasBacklog)) {
      peakEntriesPerSecond = entriesPerSecond;
      peakMillis = nowMillis;
    }
  }

  boolean isBusy() {
    return peakEntriesPerSecond > BUSY_ENTRIES_PER_SECOND;
  }

  int countStreams() {
    return (int) Math.ceil(peakEntriesPerSecond / ENTRIES_PER_SECOND_PER_STREAM);
  }
}
