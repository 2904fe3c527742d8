package org.zinnia.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.index.ChainIndex;
import org.zinnia.storage.index.MergeTree;
import org.zinnia.storage.log.LogRecord;
import org.zinnia.storage.log.LogWriter;
import org.zinnia.storage.log.QueuedRecord;
import org.zinnia.storage.log.SegmentFiles;

/**
 * The write path of an open store: the log, segment seals, snapshots and their background threads.
 */
final class StoreWriter implements Closeable {
  /** Bounds the heap when many stored blocks are committed, which appends few bytes to the log. */
  private static final int MAXIMUM_SEGMENT_ENTRY_COUNT = 1 << 20;

  private static final int MAXIMUM_UNSAVED_TABLE_COUNT = 4;

  private final Digest chainId;
  private final StoreOptions options;
  private final FailureLatch failures;
  private final MergeTree tree;
  private final ChainIndex chain;
  private final SnapshotScheduler snapshots;
  private final Runnable onSealed;
  private final Runnable onTableSaved;
  private final LogWriter log;
  private final ExecutorService logExecutor = createExecutor("storage-log");
  private final ExecutorService tableExecutor = createExecutor("storage-table");

  private final Semaphore unsavedTablePermits = new Semaphore(MAXIMUM_UNSAVED_TABLE_COUNT);
  private volatile int damagedSegment = -1;

  StoreWriter(
      Digest chainId,
      StoreOptions options,
      SegmentFiles files,
      long endPosition,
      FailureLatch failures,
      MergeTree tree,
      ChainIndex chain,
      SnapshotFiles snapshotFiles,
      BalanceFiles balances,
      Runnable onSealed,
      Runnable onTableSaved)
      throws IOException {
    this.onSealed = onSealed;
    this.onTableSaved = onTableSaved;
    this.chainId = chainId;
    this.options = options;
    this.failures = failures;
    this.tree = tree;
    this.chain = chain;
    log = new LogWriter(snapshotFiles.disk(), files, endPosition, failures, logExecutor);
    snapshots = new SnapshotScheduler(options, snapshotFiles, balances, log, chain, failures);
    if (LogRecord.getOffset(endPosition) == 0) {
      appendSegmentStart();
    }
  }

  SnapshotScheduler getSnapshots() {
    return snapshots;
  }

  LogWriter getLog() {
    return log;
  }

  /** Seals the open segment first if it is full. The caller applies the record to the indexes. */
  QueuedRecord appendRecord(LogRecord.Type type, Encodable payload) {
    sealFullSegment();
    return log.appendRecord(type, payload);
  }

  /** The same for an immutable {@code payload}, which another thread encodes. */
  QueuedRecord appendRecord(LogRecord.Type type, int payloadLength, Encodable payload) {
    sealFullSegment();
    return log.appendRecord(type, payloadLength, payload);
  }

  private void sealFullSegment() {
    if (LogRecord.getSegment(log.getEndPosition()) == damagedSegment
        || LogRecord.getOffset(log.getEndPosition()) >= options.segmentBytes()
        || tree.getOpenSequences().getEntryCount() >= MAXIMUM_SEGMENT_ENTRY_COUNT) {
      sealSegment();
    }
  }

  void sealSegment() {
    log.appendRecord(LogRecord.Type.SEGMENT_END, _ -> {});
    appendSegmentStart();
    chain.finishSegment();
    onSealed.run();
    unsavedTablePermits.acquireUninterruptibly();
    tableExecutor.execute(
        () -> {
          failures.runBackgroundTask(
              () -> {
                log.syncLog();
                tree.saveOldestSegment();
              });
          unsavedTablePermits.release();
          onTableSaved.run();
        });
  }

  /** Any thread. If {@code segment} is open, the next append seals it. */
  void requestSeal(int segment) {
    damagedSegment = segment;
  }

  /** Finishes the background work and syncs. Throws only for a failure that happens meanwhile. */
  @Override
  public void close() throws IOException {
    boolean hadFailed = failures.getFailure() != null;
    try (log) {
      List.of(logExecutor, tableExecutor).forEach(ExecutorService::close);
      snapshots.close();
      if (!hadFailed) {
        log.syncLog();
      }
    } catch (UncheckedIOException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }

  private void appendSegmentStart() {
    log.appendRecord(
        LogRecord.Type.SEGMENT_START,
        writer -> writer.writeByte(DataDirectory.FORMAT_VERSION).write(chainId));
  }

  static ExecutorService createExecutor(String threadName) {
    return Executors.newSingleThreadExecutor(
        Thread.ofPlatform().name(threadName).priority(Thread.MIN_PRIORITY).daemon().factory());
  }
}
