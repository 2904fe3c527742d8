package org.zinnia.protocol.memory;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/**
 * Divides a heap among the collector, the ledger's state and every {@link HeapShare}. The shares
 * get their minimums first, then the state is subtracted, and the shares divide the rest.
 */
public final class HeapBudget {
  /** What -Xmx256m leaves with any collector. */
  private static final long MINIMUM_HEAP_BYTES = 224 << 20;

  /** The collector keeps a fifth of the heap, and at most this. */
  private static final long MAXIMUM_COLLECTOR_BYTES = 1 << 30;

  private static final long MINIMUM_SHARE_BYTES = sumShares(0);

  /** What a node needs beside its state, if no share is above its minimum and few are full. */
  private static final long PROCESS_BYTES = 192 << 20;

  private static final long IDLE_PROCESS_BYTES = 64 << 20;

  /** What a second ledger needs for its registries, and for the index runs that it prepares. */
  private static final long SECOND_LEDGER_BYTES = 96 << 20;

  /** A quarter of this holds the largest answer of a lookup while it is built. */
  private static final long MINIMUM_CALL_MEMORY_BYTES = 288 << 20;

  /** For a host whose behavior must not depend on its heap. No limit is below its maximum. */
  public static final HeapBudget UNLIMITED = new HeapBudget(1L << 40, StateSize.EMPTY);

  private static volatile HeapBudget current =
      new HeapBudget(Runtime.getRuntime().maxMemory(), StateSize.EMPTY);

  private final long heapBytes;
  private final StateSize state;
  private final Map<HeapShare, Long> shareBytes = new EnumMap<>(HeapShare.class);
  private final long stateLimitBytes;

  public HeapBudget(long heapBytes, StateSize state) {
    this.heapBytes = heapBytes;
    this.state = state;
    long usableBytes = heapBytes - getCollectorBytes();
    long spareBytes =
        usableBytes - MINIMUM_SHARE_BYTES - state.getLedgerBytes() - state.signatureTableBytes();
    long firstCopyBytes = Math.clamp(spareBytes / 2, 0, state.balanceBytes());
    long bytesPerWeight = findBytesPerWeight(MINIMUM_SHARE_BYTES + spareBytes - firstCopyBytes);
    for (HeapShare share : HeapShare.values()) {
      shareBytes.put(share, share.computeBytes(bytesPerWeight));
    }
    long copyBytes = shareBytes.merge(HeapShare.STATE_COPIES, firstCopyBytes, Long::sum);
    stateLimitBytes = copyBytes + Math.max(0, state.balanceBytes() + Math.min(0, spareBytes));
  }

  /** Returns the budget of this process. Any thread. */
  public static HeapBudget getCurrent() {
    return current;
  }

  /** Divides the process's heap again. A node calls this as its state grows. */
  public static void setStateSize(StateSize state) {
    current = new HeapBudget(Runtime.getRuntime().maxMemory(), state);
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  public StateSize getStateSize() {
    return state;
  }

  public long getBytes(HeapShare share) {
    return shareBytes.getOrDefault(share, 0L);
  }

  /** Returns the heap for all arrays of balances and all reserved keys together. */
  public long getStateLimitBytes() {
    return stateLimitBytes;
  }

  /** Returns whether a second ledger fits, even if it changes every page. */
  public boolean canCopyState() {
    return getForkKeyBytes() > 0;
  }

  /** Returns what {@link HeapShare#STATE_COPIES} leaves for keys beside a second ledger. */
  public long getForkKeyBytes() {
    return Math.max(
        0, getBytes(HeapShare.STATE_COPIES) - state.balanceBytes() - SECOND_LEDGER_BYTES);
  }

  /** Returns the heap without the state, for limits that only a flood of calls reaches. */
  public long getWorkingBytes() {
    return Math.max(
        MINIMUM_HEAP_BYTES,
        heapBytes
            - state.getLedgerBytes()
            - Math.min(state.balanceBytes(), getBytes(HeapShare.STATE_COPIES)));
  }

  /**
   * Returns the base of the limits on the heap that the gateway API's calls hold: an eighth for
   * requests and a quarter for responses. Only a flood reaches them, so they are taken from the
   * collector's part, which makes the node slower.
   */
  public long getCallMemoryBytes() {
    return Math.min(getWorkingBytes(), Math.max(MINIMUM_CALL_MEMORY_BYTES, getCollectorBytes()));
  }

  /**
   * Returns whether the heap is exhausted if every limit is reached at once.
   *
   * @param faultyBatchBytes what faulty seats can add to a full {@link HeapShare#BATCH_POOL}
   */
  public boolean isOvercommitted(long faultyBatchBytes) {
    long allShareBytes = shareBytes.values().stream().mapToLong(Long::longValue).sum();
    long floodBytes = getCallMemoryBytes() / 8 * 3 + faultyBatchBytes;
    return allShareBytes
            - getBytes(HeapShare.STATE_COPIES)
            + stateLimitBytes
            + getTableBytes()
            + floodBytes
        > heapBytes;
  }

  /**
   * Returns the least heap for a node under load, with the tables of all its snapshots and keys.
   */
  public long getLoadedHeapBytes() {
    return Math.max(getRequiredHeapBytes(), PROCESS_BYTES + getTableBytes());
  }

  /**
   * Returns the least heap with which a node starts. That holds under half of the balances, and the
   * tables of a single snapshot, which are a quarter of {@link StateSize#otherBytes}.
   */
  public long getRequiredHeapBytes() {
    long fixedBytes = Math.max(PROCESS_BYTES, IDLE_PROCESS_BYTES + state.otherBytes() / 4);
    return Math.max(MINIMUM_HEAP_BYTES, fixedBytes + state.balanceBytes() / 2);
  }

  public boolean isSufficient() {
    return heapBytes >= getRequiredHeapBytes();
  }

  private long getCollectorBytes() {
    return Math.min(heapBytes / 5, MAXIMUM_COLLECTOR_BYTES);
  }

  /** Returns the part of the state that cannot leave the heap. */
  private long getTableBytes() {
    return state.otherBytes() + state.signatureTableBytes();
  }

  /** Returns the highest value whose shares fit in {@code totalBytes}, or 0. */
  private static long findBytesPerWeight(long totalBytes) {
    long bytesPerWeight = 0;
    for (long step = 1L << 40; step > 0; step /= 2) {
      bytesPerWeight += sumShares(bytesPerWeight + step) <= totalBytes ? step : 0;
    }
    return bytesPerWeight;
  }

  private static long sumShares(long bytesPerWeight) {
    return Arrays.stream(HeapShare.values())
        .mapToLong(share -> share.computeBytes(bytesPerWeight))
        .sum();
  }
}
