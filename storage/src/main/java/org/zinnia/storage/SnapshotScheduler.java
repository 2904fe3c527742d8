package org.zinnia.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.RestartSnapshot;
import org.zinnia.storage.disk.DeferrableWrites;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.index.ChainIndex;
import org.zinnia.storage.log.LogRecord;
import org.zinnia.storage.log.LogWriter;

/**
 * Decides which offered states are saved, and saves them in the background. Most saves of a
 * <i>large</i> state write only its changes, which is cheap enough to do more often.
 */
final class SnapshotScheduler {
  /** The log grows by at least so many times the length of a large snapshot before the next one. */
  private static final int LOG_BYTES_PER_SNAPSHOT_BYTE = 4;

  private static final long MINIMUM_LARGE_BYTES = 1 << 20;

  /** Executing the blocks above the saved state is the longest step of a start. */
  private static final int CHANGES_PER_INTERVAL = 4;

  /** A start reads all files of changes side by side. */
  private static final int MAXIMUM_CHANGES_COUNT = 64;

  /** A start executes the entries above the snapshot, however tightly their batches are packed. */
  private static final int MINIMUM_ENTRY_BYTES = 128;

  /** Each save that waits adds its interval to the blocks that a start executes. */
  private static final int MAXIMUM_DEFERRED_SAVE_COUNT = 3;

  /** When a save was last scheduled. */
  private record Mark(long position, long timeNanos) {}

  private final StoreOptions options;
  private final SnapshotFiles files;
  private final BalanceFiles balances;
  private final LogWriter log;
  private final ChainIndex chain;
  private final FailureLatch failures;
  private final ExecutorService executor = StoreWriter.createExecutor("storage-snapshot");
  private final AtomicReference<FailureLatch.@Nullable FileTask> pendingWrite =
      new AtomicReference<>();
  private final AtomicReference<FailureLatch.@Nullable FileTask> pendingRestartWrite =
      new AtomicReference<>();

  /** The saves that were scheduled since the running one began. */
  private final AtomicInteger waitingSaveCount = new AtomicInteger();

  /** Replicas that share a disk would otherwise all save their snapshots at the same time. */
  private final double intervalFactor = ThreadLocalRandom.current().nextDouble(0.75, 1.25);

  private volatile Mark certifiedMark;

  /** Of the last save of either kind. */
  private Mark newestMark;

  /** Of the newest certified state that was loaded or scheduled. */
  private long savedEntryCount;

  /** The newest saved state, or null if that is not large or not loaded. */
  private volatile SnapshotFiles.@Nullable Chain largeChain;

  private @Nullable SnapshotPreload preload;

  SnapshotScheduler(
      StoreOptions options,
      SnapshotFiles files,
      BalanceFiles balances,
      LogWriter log,
      ChainIndex chain,
      FailureLatch failures)
      throws IOException {
    this.options = options;
    this.files = files;
    this.balances = balances;
    this.log = log;
    this.chain = chain;
    this.failures = failures;
    certifiedMark = new Mark(files.findNewestPosition(), System.nanoTime());
    newestMark = certifiedMark;
  }

  /** The recovery has deleted the files beyond the log's end, which voids {@code started}. */
  void setPreload(SnapshotPreload started) {
    preload = started;
  }

  /** Any thread. The next offered snapshot is saved. */
  void requestSnapshot() {
    certifiedMark = new Mark(-1, System.nanoTime());
  }

  void offerSnapshot(CertifiedSnapshot snapshot) {
    long intervalBytes =
        options.snapshotIntervalBytes() / (largeChain == null ? 1 : CHANGES_PER_INTERVAL);
    long entryBytes = MINIMUM_ENTRY_BYTES * (snapshot.snapshot().getEntryCount() - savedEntryCount);
    if (isDue(certifiedMark, intervalBytes) || entryBytes >= intervalBytes * intervalFactor) {
      scheduleSnapshot(snapshot);
    }
  }

  /** Replaces an earlier snapshot whose save has not started. */
  void scheduleSnapshot(CertifiedSnapshot snapshot) {
    long position = log.getEndPosition();
    long resetPosition = chain.getState().resetPosition();
    scheduleWrite(pendingWrite, () -> saveState(snapshot, position, resetPosition));
    certifiedMark = newestMark;
    savedEntryCount = snapshot.snapshot().getEntryCount();
  }

  /** It is always whole, so a large one waits until the log has grown by twice its length. */
  void offerRestartSnapshot(RestartSnapshot state) {
    SnapshotFiles.Chain saved = largeChain;
    if (isDue(
        newestMark,
        Math.max(options.snapshotIntervalBytes(), saved == null ? 0 : 2 * saved.snapshotBytes()))) {
      scheduleWrite(pendingRestartWrite, () -> files.saveRestartSnapshot(state));
    }
  }

  @Nullable CertifiedSnapshot loadSnapshot() throws IOException {
    awaitWrites();
    SnapshotFiles.Chain preloaded = preload == null ? null : preload.takeChain(files);
    preload = null;
    SnapshotFiles.Chain saved =
        preloaded != null ? preloaded : files.loadChain(log.getEndPosition(), true);
    setChain(saved);
    certifiedMark =
        new Mark(
            saved == null ? -1 : SnapshotFiles.parsePosition(saved.paths().getLast()),
            certifiedMark.timeNanos);
    savedEntryCount = saved == null ? 0 : saved.state().snapshot().getEntryCount();
    return saved == null ? null : saved.state();
  }

  @Nullable RestartSnapshot loadRestartSnapshot() throws IOException {
    awaitWrites();
    return files.loadRestartSnapshot();
  }

  /** Finishes the scheduled saves. */
  void close() {
    executor.close();
  }

  private void saveState(CertifiedSnapshot snapshot, long position, long resetPosition)
      throws IOException {
    SnapshotFiles.Chain saved = largeChain;
    setChain(
        saved != null && canExtendChain(saved, position, resetPosition)
            ? files.saveChanges(position, snapshot, saved)
            : files.saveSnapshot(position, snapshot));
    balances.offerState(snapshot, intervalFactor);
  }

  /** A scrub deletes corrupt files, and a file of changes must not replace the one before it. */
  private boolean canExtendChain(SnapshotFiles.Chain saved, long position, long resetPosition) {
    long firstPosition = SnapshotFiles.parsePosition(saved.paths().getFirst());
    return firstPosition > resetPosition
        && position > SnapshotFiles.parsePosition(saved.paths().getLast())
        && saved.paths().size() <= MAXIMUM_CHANGES_COUNT
        && countLogBytes(firstPosition, position)
            < Math.max(
                options.snapshotIntervalBytes(),
                LOG_BYTES_PER_SNAPSHOT_BYTE * saved.snapshotBytes())
        && saved.paths().stream().allMatch(Files::exists);
  }

  private void setChain(SnapshotFiles.@Nullable Chain saved) {
    largeChain = saved != null && saved.snapshotBytes() > MINIMUM_LARGE_BYTES ? saved : null;
  }

  private boolean isDue(Mark mark, long intervalBytes) {
    return mark.position <= chain.getState().resetPosition()
        || countLogBytes(mark.position, log.getEndPosition()) >= intervalBytes * intervalFactor
        || (System.nanoTime() - mark.timeNanos) / 1e6
            >= options.snapshotInterval().toMillis() * intervalFactor;
  }

  private long countLogBytes(long startPosition, long endPosition) {
    long segmentCount =
        (long) LogRecord.getSegment(endPosition) - LogRecord.getSegment(startPosition);
    return segmentCount * options.segmentBytes()
        + LogRecord.getOffset(endPosition)
        - LogRecord.getOffset(startPosition);
  }

  private void scheduleWrite(
      AtomicReference<FailureLatch.@Nullable FileTask> pending, FailureLatch.FileTask write) {
    failures.requireNoFailure();
    newestMark = new Mark(log.getEndPosition(), System.nanoTime());
    waitingSaveCount.incrementAndGet();
    if (pending.getAndSet(write) == null) {
      executor.execute(
          () ->
              failures.runBackgroundTask(
                  () -> {
                    FailureLatch.FileTask newest = Objects.requireNonNull(pending.getAndSet(null));
                    waitingSaveCount.set(0);
                    log.syncLog();
                    DeferrableWrites.runTask(
                        () -> waitingSaveCount.get() - MAXIMUM_DEFERRED_SAVE_COUNT, newest);
                  }));
    }
  }

  private void awaitWrites() {
    CompletableFuture.runAsync(() -> {}, executor).join();
  }
}
