package org.zinnia.storage.payment;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;

/**
 * The memory of one index outside the heap. A reservation for a summary never fails or waits: it
 * gets the {@link SummarySize#reduction} that fits. Any thread may call it.
 */
final class MemoryBudget {
  /** With an eighth of the machine, for the JVM itself, a staged release and the page cache. */
  private static final long RESERVED_MACHINE_BYTES = 1L << 30;

  /** The index gets at least the machine's memory divided by this, whatever the heap. */
  private static final int MINIMUM_SHARE_DIVISOR = 32;

  /** A summary may always have the limit divided by this, so that none degrades to a full scan. */
  private static final int MINIMUM_SUMMARY_DIVISOR = 4096;

  /** The bytes of one summary, until its arena is closed. */
  final class Reservation {
    private SummarySize size;

    private Reservation(SummarySize size) {
      this.size = size;
    }

    SummarySize getSize() {
      return size;
    }

    /** Returns the bytes of the unused fences to the budget. */
    void setPageCount(long pageCount) {
      SummarySize previous = size;
      size = previous.withPageCount(pageCount);
      addUsedBytes(size.getMemoryBytes() - previous.getMemoryBytes());
    }
  }

  private final long limitBytes;
  private long usedBytes;

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns the limit for this process's heap, on its machine or in its container. */
  static long computeMachineLimit() {
    return computeLimit(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Runtime.getRuntime().maxMemory());
  }

  static long computeLimit(long machineBytes, long heapBytes) {
    return Math.max(
        machineBytes / MINIMUM_SHARE_DIVISOR,
        machineBytes - heapBytes - machineBytes / 8 - RESERVED_MACHINE_BYTES);
  }

  long getLimitBytes() {
    return limitBytes;
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  synchronized long getFreeBytes() {
    return limitBytes - usedBytes;
  }

  synchronized Reservation reserveNewSummary(Arena arena, SummarySize preferred) {
    return reserveSize(arena, fitNewSize(preferred));
  }

  /** A new run takes at most half of the free bytes, because more can follow before a resize. */
  SummarySize fitNewSize(SummarySize preferred) {
    return reduceSize(preferred, getFreeBytes() / 2);
  }

  /** For a {@code preferred} size that is part of a plan for all runs. */
  synchronized Reservation reservePlannedSummary(Arena arena, SummarySize preferred) {
    return reserveSize(arena, fitSize(preferred));
  }

  /** Returns the size that {@link #reservePlannedSummary} would reserve now. */
  SummarySize fitSize(SummarySize preferred) {
    return reduceSize(preferred, getFreeBytes());
  }

  /** Reserves {@code byteCount} until {@code arena} is closed. Returns false unless it is free. */
  synchronized boolean tryReserveBytes(Arena arena, long byteCount) {
    if (byteCount > getFreeBytes()) {
      return false;
    }
    addUsedBytes(byteCount);
    NativeMemory.addCloseAction(arena, () -> addUsedBytes(-byteCount));
    return true;
  }

  private SummarySize reduceSize(SummarySize preferred, long availableBytes) {
    long maximumBytes = Math.max(availableBytes, limitBytes / MINIMUM_SUMMARY_DIVISOR);
    SummarySize size = preferred;
    while (size.getMemoryBytes() > maximumBytes
        && size.reduction() < SummarySize.MAXIMUM_REDUCTION) {
      size = size.withReduction(size.reduction() + 1);
    }
    return size;
  }

  private Reservation reserveSize(Arena arena, SummarySize size) {
    Reservation reservation = new Reservation(size);
    addUsedBytes(size.getMemoryBytes());
    NativeMemory.addCloseAction(arena, () -> addUsedBytes(-reservation.size.getMemoryBytes()));
    return reservation;
  }

  private synchronized void addUsedBytes(long byteCount) {
    usedBytes += byteCount;
  }
}
