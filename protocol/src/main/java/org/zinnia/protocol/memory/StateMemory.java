package org.zinnia.protocol.memory;

import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all copies of the state within {@link HeapBudget#getStateLimitBytes}. Checkpoints, second
 * ledgers, downloads and scrubs share their data in ways that only the collector knows, so this
 * counts a sample of the objects until they are collected. Beyond the limit, further data goes to
 * an {@link OverflowStore}. Without a store it does nothing. Thread-safe.
 */
public final class StateMemory {
  /**
   * Memory outside the heap. It can be reused once the returned buffer is collected, so a view of
   * that buffer must not outlive it.
   */
  @FunctionalInterface
  public interface OverflowStore {
    /** Throws if the store has no space, because the heap has none either. Any thread. */
    ByteBuffer allocateBuffer(int byteCount);
  }

  private static final int SAMPLE_BYTES = 256 << 10;
  private static final StateMemory PROCESS = new StateMemory();

  private final ReferenceQueue<Object> collectedSamples = new ReferenceQueue<>();
  private final Map<Reference<?>, Long> bytesBySample = new HashMap<>();
  private volatile @Nullable OverflowStore store;
  private LongSupplier limitBytes = () -> Long.MAX_VALUE;
  private long unsampledBytes;
  private long usedBytes;
  private long allocatedBytes;

  StateMemory() {}

  public static StateMemory getInstance() {
    return PROCESS;
  }

  public synchronized void setOverflowStore(OverflowStore newStore, LongSupplier newLimitBytes) {
    store = newStore;
    limitBytes = newLimitBytes;
  }

  /** Does nothing if a later node of this process has set another store. */
  public synchronized void removeOverflowStore(OverflowStore oldStore) {
    store = oldStore.equals(store) ? null : store;
  }

  /**
   * Returns null if the caller must allocate in the heap, and call {@link #trackObject}. Throws
   * like {@link OverflowStore#allocateBuffer}, after which the caller's ledger must be discarded.
   */
  public @Nullable ByteBuffer allocateIfFull(int byteCount) {
    OverflowStore current = store;
    return current != null && tryCountOverflow(byteCount)
        ? current.allocateBuffer(byteCount)
        : null;
  }

  /** Counts {@code byteCount} until {@code object} is collected, and returns it. */
  public <T> T trackObject(T object, long byteCount) {
    if (store != null) {
      countObject(object, byteCount);
    }
    return object;
  }

  /** Includes the garbage that the collector has not found yet. */
  public synchronized long getUsedBytes() {
    for (Reference<?> sample; (sample = collectedSamples.poll()) != null; ) {
      Long sampleBytes = bytesBySample.remove(sample);
      usedBytes -= sampleBytes == null ? 0 : sampleBytes;
    }
    return usedBytes;
  }

  /** Returns the sum of all allocations so far, inside and outside the heap. */
  public synchronized long getAllocatedBytes() {
    return allocatedBytes;
  }

  private synchronized boolean tryCountOverflow(int byteCount) {
    boolean isFull = getUsedBytes() + byteCount > limitBytes.getAsLong();
    allocatedBytes += isFull ? byteCount : 0;
    return isFull;
  }

  private synchronized void countObject(Object object, long byteCount) {
    allocatedBytes += byteCount;
    unsampledBytes += byteCount;
    if (unsampledBytes >= SAMPLE_BYTES) {
      bytesBySample.put(new PhantomReference<>(object, collectedSamples), unsampledBytes);
      usedBytes += unsampledBytes;
      unsampledBytes = 0;
    }
  }
}
