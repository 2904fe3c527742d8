package org.zinnia.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.disk.StoreOptions;
import org.zinnia.storage.index.ChainIndex;
import org.zinnia.storage.index.MergeTree;
import org.zinnia.storage.log.LogRecord;
import org.zinnia.storage.log.LogWriter;
import org.zinnia.storage.log.SegmentFiles;

/**
 * The write path of an open store: the log, segment seals, snapshots and their background threads.
 */
final class StoreWriter implements Closeable {
  /** Bounds the heap when many stored blocks are committed, which appends few bytes to the log. */
  private static final int MAXIMUM_SEGMENT_ENTRY_COUNT = 1 << 20;

  private static final int MAXIMUM_UNSAVED_TABLE_COUNT = 4;

  private record SnapshotOffer(long position, CertifiedSnapshot snapshot) {}

  private final Digest chainId;
  private final StoreOptions options;
  private final FailureLatch failures;
  private final MergeTree tree;
  private final ChainIndex chain;
  private final SnapshotFiles snapshots;
  private final Runnable onTableSaved;
  private final LogWriter log;
  private final ExecutorService logExecutor = createExecutor("storage-log");
  private final ExecutorService tableExecutor = createExecutor("storage-table");

  private final ExecutorService snapshotExecutor = createExecutor("storage-snapshot");
  private final Semaphore unsavedTablePermits = new Semaphore(MAXIMUM_UNSAVED_TABLE_COUNT);
  private final AtomicReference<@Nullable SnapshotOffer> pendingOffer = new AtomicReference<>();

  /** Replicas that share a disk would otherwise all save their snapshots at the same time. */
  private final double snapshotIntervalFactor = ThreadLocalRandom.current().nextDouble(0.75, 1.25);

  private volatile long snapshotPosition;
  private long snapshotTimeNanos = System.nanoTime();

  StoreWriter(
      Digest chainId,
      StoreOptions options,
      SegmentFiles files,
      long endPosition,
      FailureLatch failures,
      MergeTree tree,
      ChainIndex chain,
      SnapshotFiles snapshots,
      Runnable onTableSaved)
      throws IOException {
    this.onTableSaved = onTableSaved;
    this.chainId = chainId;
    this.options = options;
    this.failures = failures;
    this.tree = tree;
    this.chain = chain;
    this.snapshots = snapshots;
    snapshotPosition = snapshots.findNewestPosition();
    log = new LogWriter(snapshots.disk(), files, endPosition, failures, logExecutor);
    if (LogRecord.getOffset(endPosition) == 0) {
      appendSegmentStart();
    }
  }

  LogWriter getLog() {
    return log;
  }

  /** Seals the open segment first if it is full. The caller applies the record to the indexes. */
  LogRecord appendRecord(LogRecord.Type type, Encodable payload) {
    if (LogRecord.getOffset(log.getEndPosition()) >= options.segmentBytes()
        || tree.getOpenSequences().getEntryCount() >= MAXIMUM_SEGMENT_ENTRY_COUNT) {
      sealSegment();
    }
    return log.appendRecord(type, payload);
  }

  void sealSegment() {
    log.appendRecord(LogRecord.Type.SEGMENT_END, _ -> {});
    appendSegmentStart();
    chain.finishSegment();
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

  boolean isSnapshotDue() {
    long position = log.getEndPosition();
    long segmentCount =
        (long) LogRecord.getSegment(position) - LogRecord.getSegment(snapshotPosition);
    long byteCount =
        segmentCount * options.segmentBytes()
            + LogRecord.getOffset(position)
            - LogRecord.getOffset(snapshotPosition);
    return snapshotPosition <= chain.getState().resetPosition()
        || byteCount >= options.snapshotIntervalBytes() * snapshotIntervalFactor
        || (System.nanoTime() - snapshotTimeNanos) / 1e6
            >= options.snapshotInterval().toMillis() * snapshotIntervalFactor;
  }

  /**
   * Saves the snapshot in the background. It replaces an earlier one whose save has not started.
   */
  void scheduleSnapshot(CertifiedSnapshot snapshot) {
    failures.requireNoFailure();
    snapshotPosition = log.getEndPosition();
    snapshotTimeNanos = System.nanoTime();
    if (pendingOffer.getAndSet(new SnapshotOffer(snapshotPosition, snapshot)) == null) {
      snapshotExecutor.execute(
          () ->
              failures.runBackgroundTask(
                  () -> {
                    SnapshotOffer offer = Objects.requireNonNull(pendingOffer.getAndSet(null));
                    log.syncLog();
                    snapshots.saveSnapshot(offer.position(), offer.snapshot());
                  }));
    }
  }

  @Nullable CertifiedSnapshot loadSnapshot() throws IOException {
    CompletableFuture.runAsync(() -> {}, snapshotExecutor).join();
    CertifiedSnapshot snapshot = snapshots.loadSnapshot(log.getEndPosition(), true);
    snapshotPosition = snapshots.findNewestPosition();
    return snapshot;
  }

  /** Finishes the background work and syncs. Throws only for a failure that happens meanwhile. */
  @Override
  public void close() throws IOException {
    boolean hadFailed = failures.getFailure() != null;
    try (log) {
      List.of(logExecutor, tableExecutor, snapshotExecutor).forEach(ExecutorService::close);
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
