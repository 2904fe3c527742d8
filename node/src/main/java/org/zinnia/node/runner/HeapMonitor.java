package org.zinnia.node.runner;

import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.batch.BatchPool;
import org.zinnia.io.MonotonicClock;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.memory.HeapBudget;
import org.zinnia.protocol.memory.HeapShare;
import org.zinnia.protocol.memory.StateMemory;
import org.zinnia.protocol.memory.StateSize;

/**
 * Keeps the process's {@link HeapBudget} in step with a node's state, and gives {@link StateMemory}
 * its files. It has its own threads, because a request for a collection blocks until that ends.
 */
public final class HeapMonitor implements AutoCloseable {
  private static final long CHECK_INTERVAL_MILLIS = 500;
  private static final long RESERVE_INTERVAL_MILLIS = 50;
  private static final long WARNING_INTERVAL_MILLIS = 60_000;
  private static final long MINIMUM_GARBAGE_BYTES = 4 << 20;

  /** The requested collections take at most a fifth of the time. */
  private static final int IDLE_TIME_FACTOR = 4;

  /** One for all nodes of this process. */
  private static final HeapReserve RESERVE =
      new HeapReserve(HeapBudget.getCurrent().getHeapBytes() / 16);

  private static final Logger LOG = LoggerFactory.getLogger(HeapMonitor.class);

  private final StateMemory memory = StateMemory.getInstance();
  private final OverflowFiles files;
  private final VerifierTables tables;
  private final boolean isHeapChecked;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("zinnia-heap").daemon().factory());
  private StateSize stateSize;
  private long measuredHeight;
  private long allocatedBytesAtCollection;
  private long nextCollectionMillis = Long.MIN_VALUE;
  private long reportedOverflowBytes;
  private long nextWarningMillis = Long.MIN_VALUE;

  /**
   * With {@code isHeapChecked}, throws like {@link #requireHeap} for the accounts of {@code
   * genesis}.
   */
  public HeapMonitor(
      Path dataDirectory, Genesis genesis, VerifierTables tables, boolean isHeapChecked) {
    this.isHeapChecked = isHeapChecked;
    this.tables = tables;
    stateSize = LedgerSnapshot.estimateGenesisSize(genesis);
    checkHeap();
    HeapBudget.setStateSize(stateSize);
    files = new OverflowFiles(dataDirectory);
    memory.setOverflowStore(files, () -> HeapBudget.getCurrent().getStateLimitBytes());
  }

  /** Throws {@link HeapTooSmallException} unless this process may start a node with that state. */
  public static void requireHeap(StateSize state) {
    HeapBudget budget = new HeapBudget(HeapBudget.getCurrent().getHeapBytes(), state);
    if (!budget.isSufficient()) {
      throw new HeapTooSmallException(budget);
    }
  }

  /** Call this once the replica is loaded. Throws like the constructor. */
  public void startChecks(ReplicaRunner runner) {
    updateBudget(runner.getHead());
    checkHeap();
    HeapGuard guard = new HeapGuard(RESERVE, runner::setHeapExhausted);
    var _ =
        executor.scheduleWithFixedDelay(
            () -> {
              HeapBudget budget = HeapBudget.getCurrent();
              int seatCount = runner.getHead().history().getCommittee().getSize();
              guard.checkReserve(
                  budget,
                  BatchPool.computeFaultyBytes(budget, seatCount),
                  MonotonicClock.getMillis());
            },
            0,
            RESERVE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    var _ =
        executor.scheduleWithFixedDelay(
            () -> {
              updateBudget(runner.getHead());
              reportShortage();
              collectGarbage();
              files.releaseUnusedFiles();
            },
            0,
            CHECK_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Returns the bytes of the state's copies that have not fitted the heap since the start. */
  public long getOverflowBytes() {
    return files.getAllocatedBytes();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    memory.removeOverflowStore(files);
  }

  private void checkHeap() {
    if (isHeapChecked) {
      requireHeap(stateSize);
    }
  }

  private void updateBudget(ChainHead head) {
    CertifiedSnapshot checkpoint = head.checkpoint();
    if (checkpoint != null && checkpoint.snapshot().getHeight() != measuredHeight) {
      measuredHeight = checkpoint.snapshot().getHeight();
      stateSize = checkpoint.snapshot().estimateSize();
    }
    HeapBudget.setStateSize(stateSize.withSignatureTableBytes(tables.getTableBytes()));
  }

  private void reportShortage() {
    HeapBudget budget = HeapBudget.getCurrent();
    if (MonotonicClock.getMillis() < nextWarningMillis
        || (budget.isSufficient() && getOverflowBytes() == reportedOverflowBytes)) {
      return;
    }
    nextWarningMillis = MonotonicClock.getMillis() + WARNING_INTERVAL_MILLIS;
    reportedOverflowBytes = getOverflowBytes();
    if (budget.isSufficient()) {
      LOG.atWarn()
          .addKeyValue("heap_bytes", budget.getHeapBytes())
          .addKeyValue("state_bytes", stateSize.getLedgerBytes())
          .addKeyValue("overflow_bytes", reportedOverflowBytes)
          .log("the heap is short, so balances are kept in files, which is slower; raise -Xmx");
    } else {
      LOG.atError()
          .addKeyValue("reason", HeapTooSmallException.describeShortage(budget))
          .log("the state has outgrown the heap, so a start can be refused");
    }
  }

  /** The collector sees neither the files nor the limit, and could leave both full of garbage. */
  private void collectGarbage() {
    HeapBudget budget = HeapBudget.getCurrent();
    long marginBytes = budget.getBytes(HeapShare.STATE_COPIES) / 4;
    long allocatedBytes = memory.getAllocatedBytes();
    long startMillis = MonotonicClock.getMillis();
    boolean hasGarbage =
        memory.getUsedBytes() > budget.getStateLimitBytes() - 2 * marginBytes
            && allocatedBytes - allocatedBytesAtCollection
                > Math.max(MINIMUM_GARBAGE_BYTES, marginBytes);
    // A failed allocation makes garbage of the replica's ledger.
    if (startMillis >= nextCollectionMillis && (files.pollFailure() || hasGarbage)) {
      allocatedBytesAtCollection = allocatedBytes;
      Runtime.getRuntime().gc();
      long endMillis = MonotonicClock.getMillis();
      nextCollectionMillis = endMillis + IDLE_TIME_FACTOR * (endMillis - startMillis);
    }
  }
}
