package org.zinnia.storage.log;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.memory.HeapShare;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.disk.StorageMetrics;

/**
 * The end of the log. One thread appends records to a queue in memory; a sync or the background
 * executor encodes and writes them. The appending thread does I/O only if the queue is at its
 * limit.
 */
public final class LogWriter implements Closeable {
  private static final long BACKGROUND_WRITE_BYTES = 2 << 20;

  private final SegmentAppender appender;
  private final FailureLatch failures;
  private final StorageMetrics metrics;
  private final Executor executor;
  private final ByteWriter recordWriter = new ByteWriter();
  private final NavigableMap<Long, QueuedRecord> queue = new ConcurrentSkipListMap<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
  private final WriteBacklog backlog = new WriteBacklog();
  private volatile long endPosition;
  private volatile long syncedPosition;

  public LogWriter(
      Disk disk, SegmentFiles files, long endPosition, FailureLatch failures, Executor executor)
      throws IOException {
    this.appender = new SegmentAppender(disk, files, endPosition);
    this.failures = failures;
    this.metrics = disk.getMetrics();
    this.executor = executor;
    this.endPosition = endPosition;
    this.syncedPosition = endPosition;
  }

  public long getEndPosition() {
    return endPosition;
  }

  /** The file of this position's segment has been created. */
  public long getSyncedPosition() {
    return syncedPosition;
  }

  public QueuedRecord appendRecord(LogRecord.Type type, Encodable payload) {
    byte[] bytes = payload.encode();
    return appendRecord(type, bytes.length, writer -> writer.writeBytes(bytes));
  }

  /** Any thread may encode {@code payload} later, which must give {@code payloadLength} bytes. */
  public QueuedRecord appendRecord(LogRecord.Type type, int payloadLength, Encodable payload) {
    failures.requireNoFailure();
    long position = endPosition;
    int segment = LogRecord.getSegment(position);
    int syncedLength = (int) Math.max(0, syncedPosition - LogRecord.createPosition(segment, 0));
    QueuedRecord record = new QueuedRecord(position, type, syncedLength, payloadLength, payload);
    queue.put(position, record);
    endPosition =
        type == LogRecord.Type.SEGMENT_END
            ? LogRecord.createPosition(segment + 1, 0)
            : position + record.getLength();
    metrics.logBytes.add(record.getLength());
    backlog.recordAppend(record.getLength());
    long byteCount = queuedBytes.addAndGet(record.getLength());
    if (byteCount > HeapShare.QUEUED_LOG.getBytes()) {
      failures.runTask(this::writeQueue);
    } else if (byteCount > BACKGROUND_WRITE_BYTES && isWriteScheduled.compareAndSet(false, true)) {
      executor.execute(
          () -> {
            isWriteScheduled.set(false);
            failures.runBackgroundTask(this::writeQueue);
          });
    }
    return record;
  }

  /** Returns null if the record is in its file. */
  public @Nullable LogRecord findQueuedRecord(long position) {
    QueuedRecord record = queue.get(position);
    return record == null ? null : record.encodeRecord(new ByteWriter(record.getLength()));
  }

  /** Returns whether the records that wait for the next sync will take long to write. */
  public boolean hasWriteBacklog() {
    return backlog.isOverLimit();
  }

  public void syncLog() {
    failures.requireNoFailure();
    long requiredPosition = endPosition;
    if (syncedPosition < requiredPosition) {
      long startNanos = System.nanoTime();
      syncThrough(requiredPosition);
      metrics.recordSync(startNanos);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    appender.close();
  }

  // A failure is recorded while the monitor is held, so that no waiting thread can sync after it.
  private synchronized void syncThrough(long requiredPosition) {
    failures.runTask(
        () -> {
          if (syncedPosition < requiredPosition) {
            backlog.recordSyncStart();
            long writtenPosition = writeQueue();
            appender.syncData();
            syncedPosition = writtenPosition;
          }
        });
  }

  /** The earlier records of this write are in the file, so a failure must end the log. */
  private LogRecord encodeRecord(QueuedRecord record) throws IOException {
    try {
      return record.encodeRecord(recordWriter);
    } catch (RuntimeException exception) {
      throw new IOException("cannot encode a " + record.type() + " record", exception);
    }
  }

  /** Returns the position up to which the log is in its files. */
  private synchronized long writeQueue() {
    long position = endPosition;
    Map<Long, QueuedRecord> records = queue.headMap(position);
    failures.runTask(
        () -> {
          long startNanos = System.nanoTime();
          long byteCount = 0;
          for (QueuedRecord record : records.values()) {
            appender.appendRecord(encodeRecord(record));
            byteCount += record.getLength();
          }
          if (byteCount > 0) {
            appender.writeBuffer();
            backlog.recordWrite(byteCount, System.nanoTime() - startNanos);
            records.clear();
            queuedBytes.addAndGet(-byteCount);
          }
        });
    return position;
  }
}
