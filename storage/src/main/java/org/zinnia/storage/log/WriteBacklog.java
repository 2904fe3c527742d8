package org.zinnia.storage.log;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Estimates how long the next sync will write. Only the writes are timed, so a disk with slow syncs
 * but a high bandwidth has no backlog, and still gets many blocks in each sync.
 */
final class WriteBacklog {
  static final long MINIMUM_BYTES = 512 << 10;

  private static final long MAXIMUM_WRITE_NANOS = Duration.ofMillis(40).toNanos();
  private static final double DECAY_FACTOR = 0.875;

  private final AtomicLong waitingBytes = new AtomicLong();
  private double writtenBytes;
  private double writeNanos;
  private volatile long limitBytes = Long.MAX_VALUE;

  void recordAppend(int byteCount) {
    waitingBytes.addAndGet(byteCount);
  }

  /** A sync has taken every record so far. */
  void recordSyncStart() {
    waitingBytes.set(0);
  }

  /** One thread at a time. */
  void recordWrite(long byteCount, long durationNanos) {
    writtenBytes = DECAY_FACTOR * writtenBytes + byteCount;
    writeNanos = DECAY_FACTOR * writeNanos + durationNanos;
    limitBytes = Math.max(MINIMUM_BYTES, (long) (writtenBytes * MAXIMUM_WRITE_NANOS / writeNanos));
  }

  boolean isOverLimit() {
    return waitingBytes.get() > limitBytes;
  }
}
