package org.zinnia.storage.disk;

import java.util.concurrent.atomic.LongAdder;

/** Counters since the store was opened. Any thread may read them. */
public final class StorageMetrics {
  public final LongAdder logBytes = new LongAdder();
  public final LongAdder evidenceBytes = new LongAdder();
  final LongAdder fileBytes = new LongAdder();
  final LongAdder syncCount = new LongAdder();
  final LongAdder syncNanos = new LongAdder();
  public final LongAdder corruptionCount = new LongAdder();
  public final LongAdder postponedMergeCount = new LongAdder();
  public final LongAdder paymentPageReadCount = new LongAdder();
  public final LongAdder fetchedPaymentRunCount = new LongAdder();

  public final LongAdder archivedBytes = new LongAdder();
  public final LongAdder archiveReadCount = new LongAdder();
  public final LongAdder archiveFailureCount = new LongAdder();

  StorageMetrics() {}

  /** Returns the bytes appended to the log. */
  public long getLogBytes() {
    return logBytes.sum();
  }

  /** Returns the log bytes that are headers, justify certificates and documents. */
  public long getEvidenceBytes() {
    return evidenceBytes.sum();
  }

  /** Returns the bytes written to all files, with page padding, index merges and snapshots. */
  public long getFileBytes() {
    return fileBytes.sum();
  }

  /** Returns the number of syncs that had data to write. */
  public long getSyncCount() {
    return syncCount.sum();
  }

  /** Returns the total duration of those syncs. */
  public long getSyncNanos() {
    return syncNanos.sum();
  }

  /** Returns how many corrupt records, index tables and snapshots were detected. */
  public long getCorruptionCount() {
    return corruptionCount.sum();
  }

  /** Returns how often an index merge was postponed, for lack of space or after a failure. */
  public long getPostponedMergeCount() {
    return postponedMergeCount.sum();
  }

  public void recordSync(long startNanos) {
    syncCount.increment();
    syncNanos.add(System.nanoTime() - startNanos);
  }
}
