package org.zinnia.client.submit;

/**
 * The rate of a client's new submissions. A <i>busy</i> client spreads its groups over several
 * replicas, because a replica sends each of its entries to every peer.
 */
final class SubmissionRate {
  private static final double BUSY_ENTRIES_PER_SECOND = 1_024;
  private static final double ENTRIES_PER_SECOND_PER_STREAM = 750;
  private static final double TIME_CONSTANT_MILLIS = 1_000;

  /** Once a client is busy, the number of its streams follows a rise this much sooner. */
  private static final double FAST_FACTOR = 4;

  /** Connections cost handshakes, so a peak counts for this long. */
  private static final long PEAK_MILLIS = 10_000;

  /** An exponential average, which also counts a burst as the rate of one second. */
  private double entriesPerSecond;

  private double fastEntriesPerSecond;
  private double peakEntriesPerSecond;
  private long peakMillis;
  private long updateMillis;

  void recordSubmission() {
    entriesPerSecond++;
    fastEntriesPerSecond += FAST_FACTOR;
  }

  /** The peak does not expire while {@code hasBacklog}. */
  void updateRate(boolean hasBacklog, long nowMillis) {
    double exponent = (updateMillis - nowMillis) / TIME_CONSTANT_MILLIS;
    entriesPerSecond *= Math.exp(exponent);
    fastEntriesPerSecond *= Math.exp(FAST_FACTOR * exponent);
    updateMillis = nowMillis;
    double rate =
        entriesPerSecond > BUSY_ENTRIES_PER_SECOND
            ? Math.max(entriesPerSecond, fastEntriesPerSecond)
            : entriesPerSecond;
    if (rate >= peakEntriesPerSecond || (nowMillis - peakMillis > PEAK_MILLIS && !hasBacklog)) {
      peakEntriesPerSecond = rate;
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
