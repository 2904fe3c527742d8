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
import org.zinnia.consensus.api.RestartSnapshot;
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

  @FunctionalInterface
  private interface SnapshotWrite {
    void writeSnapshot() throws IOException;
  }

  /** When a snapshot was last scheduled. */
  private record SnapshotMark(long position, long timeNanos) {}

  private final Digest chainId;
  private final StoreOptions options;
  private final FailureLatch failures;
  private final MergeTree tree;
  private final ChainIndex chain;
  private final SnapshotFiles snapshots;
  private final Runnable onSealed;
  private final Runnable onTableSaved;
  private final LogWriter log;
  private final ExecutorService logExecutor = createExecutor("storage-log");
  private final ExecutorService tableExecutor = createExecutor("storage-table");

  private final ExecutorService snapshotExecutor = createExecutor("storage-snapshot");
  private final Semaphore unsavedTablePermits = new Semaphore(MAXIMUM_UNSAVED_TABLE_COUNT);
  private final AtomicReference<@Nullable SnapshotWrite> pendingWrite = new AtomicReference<>();
  private final AtomicReference<@Nullable SnapshotWrite> pendingRestartWrite =
      new AtomicReference<>();

  /** Replicas that share a disk would otherwise all save their snapshots at the same time. */
  private final double snapshotIntervalFactor = ThreadLocalRandom.current().nextDouble(0.75, 1.25);

  private volatile SnapshotMark certifiedMark;
  private volatile int damagedSegment = -1;

  /** Of the last snapshot of either kind. */
  private SnapshotMark newestMark;

  StoreWriter(
      Digest chainId,
      StoreOptions options,
      SegmentFiles files,
      long endPosition,
      FailureLatch failures,
      MergeTree tree,
      ChainIndex chain,
      SnapshotFiles snapshots,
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
    this.snapshots = snapshots;
    certifiedMark = new SnapshotMark(snapshots.findNewestPosition(), System.nanoTime());
    newestMark = certifiedMark;
    log = new LogWriter(snapshots.disk(), files, endPosition, failures, logExecutor);
    if (LogRecord.getOffset(endPosition) == 0) {
      appendSegmentStart();
    }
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

  /** Any thread. The next offered snapshot is saved. */
  void requestSnapshot() {
    certifiedMark = new SnapshotMark(-1, System.nanoTime());
  }

  boolean isSnapshotDue() {
    return isSnapshotDue(certifiedMark);
  }

  /**
   * Saves the snapshot in the background. It replaces an earlier one whose save has not started.
   */
  void scheduleSnapshot(CertifiedSnapshot snapshot) {
    long position = log.getEndPosition();
    scheduleWrite(pendingWrite, () -> snapshots.saveSnapshot(position, snapshot));
    certifiedMark = newestMark;
  }

  void offerRestartSnapshot(RestartSnapshot state) {
    if (isSnapshotDue(newestMark)) {
      scheduleWrite(pendingRestartWrite, () -> snapshots.saveRestartSnapshot(state));
    }
  }

  @Nullable CertifiedSnapshot loadSnapshot() throws IOException {
    awaitSnapshotWrites();
    CertifiedSnapshot snapshot = snapshots.loadSnapshot(log.getEndPosition(), true);
    certifiedMark = new SnapshotMark(snapshots.findNewestPosition(), certifiedMark.timeNanos);
    return snapshot;
  }

  @Nullable RestartSnapshot loadRestartSnapshot() throws IOException {
    awaitSnapshotWrites();
    return snapshots.loadRestartSnapshot();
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

  private boolean isSnapshotDue(SnapshotMark mark) {
    long position = log.getEndPosition();
    long segmentCount = (long) LogRecord.getSegment(position) - LogRecord.getSegment(mark.position);
    long byteCount =
        segmentCount * options.segmentBytes()
            + LogRecord.getOffset(position)
            - LogRecord.getOffset(mark.position);
    return mark.position <= chain.getState().resetPosition()
        || byteCount >= options.snapshotIntervalBytes() * snapshotIntervalFactor
        || (System.nanoTime() - mark.timeNanos) / 1e6
            >= options.snapshotInterval().toMillis() * snapshotIntervalFactor;
  }

  private void scheduleWrite(
      AtomicReference<@Nullable SnapshotWrite> pending, SnapshotWrite write) {
    failures.requireNoFailure();
    newestMark = new SnapshotMark(log.getEndPosition(), System.nanoTime());
    if (pending.getAndSet(write) == null) {
      snapshotExecutor.execute(
          () ->
              failures.runBackgroundTask(
                  () -> {
                    SnapshotWrite newest = Objects.requireNonNull(pending.getAndSet(null));
                    log.syncLog();
                    newest.writeSnapshot();
                  }));
    }
  }

  private void awaitSnapshotWrites() {
    CompletableFuture.runAsync(() -> {}, snapshotExecutor).join();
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
