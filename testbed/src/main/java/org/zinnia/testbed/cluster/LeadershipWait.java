package org.zinnia.testbed.cluster;

import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.record.RecordDirectory;
import org.zinnia.testbed.record.WallClock;

/**
 * Keeps a mode that needs leadership in force until one of {@code attackers} has led a view. The
 * leader order is random, so a period of fixed length can have honest leaders only.
 */
record LeadershipWait(RecordDirectory records, BankSet attackers, long modeStartMicros) {
  private static final long TIMEOUT_MICROS = 20_000_000;
  private static final long POLL_NANOS = 500_000_000;

  /** A view that ends sooner after the start of the mode may have had all its proposals before. */
  private static final long START_MARGIN_MICROS = 1_000_000;

  /** Then the attacker has had the time to act in its view. */
  private static final long LEAD_MICROS = 3_000_000;

  /** Judges by the samples of {@code observers}, and gives up after a timeout. */
  void waitForAttackerView(BankSet observers) throws IOException {
    long deadlineMicros = WallClock.getMicros() + TIMEOUT_MICROS;
    while (!observers.isEmpty()
        && !hasAttackerLed(observers.toArray()[0])
        && WallClock.getMicros() < deadlineMicros
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private boolean hasAttackerLed(int observer) throws IOException {
    long latestMicros = WallClock.getMicros() - LEAD_MICROS;
    return records.getStatusFile(observer).readSamples().stream()
        .anyMatch(
            sample ->
                sample.timeMicros() >= modeStartMicros + START_MARGIN_MICROS
                    && sample.timeMicros() <= latestMicros
                    && attackers.contains(sample.leader()));
  }
}
