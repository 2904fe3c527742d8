package org.zinnia.storage.payment;

import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A coarse Bloom filter over the keys of several runs, so that one probe replaces one for each run.
 * A key sets four bits of one word. When the filter is full, one absent key in 30 passes.
 *
 * <p>Bits are never cleared, so it stays valid through rollbacks and merges. A run's keys are added
 * before the run names this filter, so lookups take no lock.
 */
final class SharedFilter {
  private final LongBuffer words;
  private final int indexShift;

  private final AtomicInteger generation = new AtomicInteger();

  /** Written so that the compiler keeps the loads of {@link #addHashes}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /** {@code memory} has one byte for each key, and a power of two of them. */
  SharedFilter(MemorySegment memory) {
    words = NativeMemory.viewWords(memory);
    indexShift = Long.numberOfLeadingZeros(words.capacity() - 1);
  }

  long getByteCount() {
    return (long) words.capacity() * Long.BYTES;
  }

  /** Changes when a run that lookups can already see begins to use this filter. */
  int getGeneration() {
    return generation.get();
  }

  void advanceGeneration() {
    generation.incrementAndGet();
  }

  synchronized void addHashes(long[] hashes) {
    prefetchSum = prefetchWords(hashes);
    for (long hash : hashes) {
      int index = getWordIndex(hash);
      words.put(index, words.get(index) | computeMask(hash));
    }
  }

  /** Calls {@link KeyQuery#selectKey} for each key that passes. */
  void selectKeys(KeyQuery query) {
    long[] hashes = query.hashes;
    long[] loadedWords = query.loadedWords;
    for (int index = 0; index < hashes.length; index++) {
      loadedWords[index] = words.get(getWordIndex(hashes[index]));
    }
    for (int index = 0; index < hashes.length; index++) {
      if ((computeMask(hashes[index]) & ~loadedWords[index]) == 0) {
        query.selectKey(index);
      }
    }
  }

  private long prefetchWords(long[] hashes) {
    long sum = 0;
    for (long hash : hashes) {
      sum += words.get(getWordIndex(hash));
    }
    return sum;
  }

  private int getWordIndex(long hash) {
    return (int) (hash >>> indexShift);
  }

  private static long computeMask(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
