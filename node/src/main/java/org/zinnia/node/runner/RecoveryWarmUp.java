package org.zinnia.node.runner;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.chain.RecoveryDryRun;
import org.zinnia.io.MonotonicClock;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.memory.HeapBudget;

/**
 * Prepares the process of a busy node for a recovery, whose code and memory are otherwise first
 * used during the outage. A node with little traffic has short forks, and is spared the cost.
 * journal/recovery-cpu.md has the gains.
 */
public final class RecoveryWarmUp implements Runnable {
  public static final long CHECK_INTERVAL_SECONDS = 2;

  /** Between two checks. A fork of a minute then has about a million entries. */
  private static final long BUSY_ENTRY_COUNT = 30_000;

  /** Enough for the optimizing compiler. */
  private static final long DRY_RUN_ENTRY_COUNT = 300_000;

  /** The JVM discards compiled code that is not used. */
  private static final long REPEAT_MILLIS = Duration.ofHours(1).toMillis();

  private static final Logger LOG = LoggerFactory.getLogger(RecoveryWarmUp.class);

  private final ReplicaHost host;
  private final BooleanSupplier hasVectorSupport;
  private final BacklogMonitor backlog;
  private final HeapPreparer heap = new HeapPreparer();
  private long lastEntryCount = Long.MAX_VALUE;
  private long dryRunEntryCount;
  private long nextMillis = Long.MIN_VALUE;

  public RecoveryWarmUp(
      ReplicaHost host, BooleanSupplier hasVectorSupport, BacklogMonitor backlog) {
    this.backlog = backlog;
    this.host = host;
    this.hasVectorSupport = hasVectorSupport;
  }

  @Override
  public void run() {
    long entryCount = host.getStatus().entryCount();
    boolean isBusy = entryCount - lastEntryCount >= BUSY_ENTRY_COUNT;
    if (isBusy && host.getStatus().isWritable() && !backlog.isDeferring()) {
      if (MonotonicClock.getMillis() >= nextMillis && host.getStatus().hasCompleteIndex()) {
        runRecoverySteps();
      }
    }
    heap.prepareHeap(isBusy && host.getStatus().isWritable());
    lastEntryCount = host.getStatus().entryCount();
  }

  private void runRecoverySteps() {
    boolean isVectorized = hasVectorSupport.getAsBoolean() && MerkleTree.warmUpVectorKernel();
    try {
      dryRunEntryCount +=
          RecoveryDryRun.runRecoverySteps(
              host.getHead(), host.getStore(), host.getGatewayKeys(), HeapBudget.getCurrent());
    } catch (RuntimeException exception) {
      LOG.atInfo().addKeyValue("reason", exception).log("recovery warm-up interrupted");
    }
    if (dryRunEntryCount >= DRY_RUN_ENTRY_COUNT) {
      LOG.atInfo()
          .addKeyValue("entry_count", dryRunEntryCount)
          .addKeyValue("vectorized", isVectorized)
          .log("recovery warm-up complete");
      dryRunEntryCount = 0;
      nextMillis = MonotonicClock.getMillis() + REPEAT_MILLIS;
    }
  }
}
