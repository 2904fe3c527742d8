package org.zinnia.storage.payment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.protocol.memory.HeapShare;
import org.zinnia.storage.disk.DeferrableWrites;
import org.zinnia.storage.disk.FailureLatch;

/** Saves full tables, and runs the builder on another thread, which a merge can occupy. */
final class IndexThreads {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexThreads.class);

  /** The prepared runs that may wait for their write. */
  private static final int MAXIMUM_UNSAVED_RUN_COUNT = 4;

  private static final int TABLE_BYTES = 20_000_000;

  /** Each unsaved table takes an equal part, so their limit can change at any time. */
  private static final int TABLE_PERMIT_COUNT = 1 << 20;

  /**
   * So far below the limit the oldest table is overdue, so that the chain's writer rarely waits.
   */
  private static final int OVERDUE_MARGIN_TABLE_COUNT = 3;

  /** The commit of a fork's winner fills tables three times as fast as one thread saves them. */
  private static final int TABLE_THREAD_COUNT = 3;

  /** How often a gap is tried while it waits for a backfill or a repair. */
  private static final long GAP_RETRY_MILLIS = 200;

  private static final long FAILURE_RETRY_MILLIS = 10_000;

  private final RunBuilder builder;
  private final IndexState state;
  private final FailureLatch failures;
  private final Runnable syncLog;
  private final ExecutorService tableExecutor =
      createExecutor("storage-payment-table", TABLE_THREAD_COUNT);
  private final ExecutorService builderExecutor = createExecutor("storage-payment-merge", 1);
  private final Semaphore unsavedTablePermits = new Semaphore(TABLE_PERMIT_COUNT);
  private final Semaphore unsavedRunPermits = new Semaphore(MAXIMUM_UNSAVED_RUN_COUNT);
  private final AtomicLong scheduledTableCount = new AtomicLong();
  private final AtomicBoolean isRunQueued = new AtomicBoolean();
  private final AtomicBoolean isRetryScheduled = new AtomicBoolean();
  private final AtomicReference<@Nullable MemoryTable> spareTable = new AtomicReference<>();

  IndexThreads(RunBuilder builder, FailureLatch failures, Runnable syncLog) {
    this.builder = builder;
    this.failures = failures;
    this.syncLog = syncLog;
    state = builder.scanner().state();
  }

  /** Returns how many full tables fit the heap beside the open one. */
  static int getUnsavedTableLimit() {
    return (int) (HeapShare.INDEX_TABLES.getBytes() / TABLE_BYTES) - 1;
  }

  /** Waits if too many tables are unsaved. A failure to save one fails the store. */
  void scheduleSave(MemoryTable table) {
    int tableLimit = getUnsavedTableLimit();
    long overdueCount =
        scheduledTableCount.get() + Math.max(0, tableLimit - OVERDUE_MARGIN_TABLE_COUNT);
    IntSupplier urgency = () -> (int) (scheduledTableCount.get() - overdueCount);
    scheduledTableCount.incrementAndGet();
    scheduleWrite(
        unsavedTablePermits,
        TABLE_PERMIT_COUNT / tableLimit,
        () -> DeferrableWrites.runTask(urgency, () -> saveTable(table)));
  }

  /** The same for any run. Any thread. Does nothing once the store is closed. */
  void scheduleWrite(FailureLatch.FileTask write) {
    scheduleWrite(unsavedRunPermits, 1, write);
  }

  private void scheduleWrite(Semaphore permits, int permitCount, FailureLatch.FileTask write) {
    permits.acquireUninterruptibly(permitCount);
    try {
      tableExecutor.execute(
          () -> {
            failures.runBackgroundTask(
                () -> {
                  // A start can use a run only if the log has its last block.
                  syncLog.run();
                  write.run();
                });
            scheduleBuilder();
            permits.release(permitCount);
          });
    } catch (RejectedExecutionException _) {
      permits.release(permitCount);
    }
  }

  /** Returns an empty table with the arrays of a saved one, if there is one. */
  @Nullable MemoryTable takeSpareTable() {
    return spareTable.getAndSet(null);
  }

  /** Any thread. */
  void scheduleBuilder() {
    try {
      if (isRunQueued.compareAndSet(false, true)) {
        builderExecutor.execute(() -> failures.runBackgroundTask(this::runBuilder));
      }
    } catch (RejectedExecutionException _) {
      // The store is closed. Its next start does the work.
    }
  }

  /** Returns once the work that is possible now is done. */
  void awaitIdle() {
    unsavedTablePermits.acquireUninterruptibly(TABLE_PERMIT_COUNT);
    unsavedTablePermits.release(TABLE_PERMIT_COUNT);
    unsavedRunPermits.acquireUninterruptibly(MAXIMUM_UNSAVED_RUN_COUNT);
    unsavedRunPermits.release(MAXIMUM_UNSAVED_RUN_COUNT);
    scheduleBuilder();
    CompletableFuture.runAsync(() -> {}, builderExecutor).join();
  }

  /** Saves the full tables, and abandons a merge. */
  void close() {
    state.startClosing();
    tableExecutor.close();
    builderExecutor.close();
    state.takeRetiredRuns().forEach(builder.files()::deleteRun);
  }

  private void saveTable(MemoryTable table) throws IOException {
    for (Part part : state.getView().coverage().parts()) {
      if (part.isOfTable(table)) {
        KeyList keys = ((MemoryTable.Snapshot) part.source()).keys();
        state.replaceTable(table, builder.files().writeRun(part.range(), keys));
      }
    }
    spareTable.set(table.recycleArrays());
  }

  /**
   * The index stays correct without this work, so an I/O failure only postpones it. A lost
   * directory fails the store, whose next start creates and locks it again.
   */
  private void runBuilder() throws IOException {
    isRunQueued.set(false);
    Path directory = builder.files().getDirectory();
    if (!state.isClosing() && Files.notExists(directory)) {
      throw new NoSuchFileException(directory.toString());
    }
    try {
      while (!state.isClosing() && builder.runStep()) {
        failures.requireNoFailure();
      }
      if (!state.listGaps().isEmpty()) {
        scheduleRetry(GAP_RETRY_MILLIS);
      }
    } catch (IOException | UncheckedIOException exception) {
      if (!state.isClosing()) {
        builder.files().getDisk().getMetrics().postponedMergeCount.increment();
        LOGGER.warn("postponing the work on the payment index: {}", exception.toString());
        scheduleRetry(FAILURE_RETRY_MILLIS);
      }
    }
  }

  private void scheduleRetry(long delayMillis) {
    if (isRetryScheduled.compareAndSet(false, true)) {
      CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(
              () -> {
                isRetryScheduled.set(false);
                scheduleBuilder();
              });
    }
  }

  private static ExecutorService createExecutor(String threadName, int threadCount) {
    return Executors.newFixedThreadPool(
        threadCount, Thread.ofPlatform().name(threadName).daemon().factory());
  }
}
