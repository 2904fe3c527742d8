package org.zinnia.storage.disk;

import java.time.Duration;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides one file into parts, each of which is synced, and decides the pause after each. The log's
 * syncs wait for a part's writeback, so the parts of a {@linkplain DeferrableWrites deferrable}
 * file are short, and it pauses until the log has been idle for as long as the part took. Any other
 * file pauses for just that long. No file pauses while the log is not in use.
 */
final class WritePacer {
  static final int MINIMUM_PART_BYTES = 256 << 10;
  static final int MAXIMUM_PART_BYTES = 4 << 20;

  /** Beyond the device's latency. A vote can wait for one part before each of four operations. */
  private static final long TARGET_SYNC_NANOS = Duration.ofMillis(25).toNanos();

  private static final long MAXIMUM_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAXIMUM_URGENCY = 4;

  private final LogActivity log;
  private final @Nullable IntSupplier urgency;
  private int partBytes;
  private long logEventCount;
  private long pauseEndNanos;
  private long pauseEndIdleNanos;

  /** {@code urgency} is null unless the file is deferrable. */
  WritePacer(LogActivity log, @Nullable IntSupplier urgency) {
    this.log = log;
    this.urgency = urgency;
    partBytes = urgency == null ? MAXIMUM_PART_BYTES : MINIMUM_PART_BYTES;
    logEventCount = log.getEventCount();
  }

  int getPartBytes() {
    return Math.min(MAXIMUM_PART_BYTES, partBytes << getUrgency());
  }

  /** Starts the pause after a part of {@code byteCount} bytes. */
  void recordSync(long byteCount, long durationNanos) {
    if (urgency != null) {
      long targetNanos = TARGET_SYNC_NANOS + 2 * log.getLatencyNanos();
      partBytes =
          Math.clamp(
              byteCount * targetNanos / Math.max(1, durationNanos),
              MINIMUM_PART_BYTES,
              Math.min(2 * partBytes, MAXIMUM_PART_BYTES));
    }
    long previousEventCount = logEventCount;
    logEventCount = log.getEventCount();
    long idleNanos = logEventCount == previousEventCount ? 0 : durationNanos;
    pauseEndIdleNanos = log.getIdleNanos() + idleNanos;
    pauseEndNanos =
        log.getTimeNanos()
            + (urgency == null ? Math.min(idleNanos, MAXIMUM_PAUSE_NANOS) : MAXIMUM_PAUSE_NANOS);
  }

  /** Returns the least time that remains of the pause. It is not positive after the end. */
  long getPauseNanos() {
    return getUrgency() > 0
        ? 0
        : Math.min(pauseEndIdleNanos - log.getIdleNanos(), pauseEndNanos - log.getTimeNanos());
  }

  private int getUrgency() {
    return urgency == null ? 0 : Math.clamp(urgency.getAsInt(), 0, MAXIMUM_URGENCY);
  }
}
