package org.zinnia.storage.disk;

import java.util.function.LongSupplier;

/** Measures the time that the log's writes and syncs leave to other files. Thread-safe. */
final class LogActivity {
  private final LongSupplier clockNanos;
  private long eventCount;
  private boolean isBusy;
  private long changeNanos;
  private long idleNanos;
  private long shortestSyncNanos = Long.MAX_VALUE;

  LogActivity(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    changeNanos = clockNanos.getAsLong();
  }

  long getTimeNanos() {
    return clockNanos.getAsLong();
  }

  /** The log has at most one operation in progress. */
  synchronized void beginOperation() {
    idleNanos = getIdleNanos();
    setBusy(true);
  }

  synchronized void endOperation(boolean isSync) {
    if (isSync) {
      shortestSyncNanos = Math.min(shortestSyncNanos, getTimeNanos() - changeNanos);
    }
    setBusy(false);
  }

  /** Changes when an operation begins or ends. */
  synchronized long getEventCount() {
    return eventCount;
  }

  /** Returns the total time without an operation. */
  synchronized long getIdleNanos() {
    return idleNanos + (isBusy ? 0 : getTimeNanos() - changeNanos);
  }

  /** Returns the duration of the shortest sync, which no smaller write reduces, or 0. */
  synchronized long getLatencyNanos() {
    return shortestSyncNanos == Long.MAX_VALUE ? 0 : shortestSyncNanos;
  }

  private void setBusy(boolean isNowBusy) {
    isBusy = isNowBusy;
    changeNanos = getTimeNanos();
    eventCount++;
  }
}
