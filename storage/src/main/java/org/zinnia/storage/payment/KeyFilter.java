package org.zinnia.storage.payment;

import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;

/**
 * A Bloom filter whose blocks are cache lines. A key sets one bit in each of the eight words of one
 * block. About one absent key in 5,000 passes.
 *
 * <p>Each method first loads one word of every key's block. No branch or address in that loop
 * depends on a loaded word, so the cache misses of consecutive keys overlap.
 */
final class KeyFilter {
  static final int BLOCK_BYTES = 64;

  private static final int BITS_PER_KEY = 22;
  private static final int WORD_COUNT = BLOCK_BYTES / Long.BYTES;
  private static final int BIT_INDEX_BITS = 6;

  private final MemorySegment blocks;
  private final LongBuffer words;
  private final int blockCount;

  /** Written so that the compiler keeps the loads of {@link #addHashes}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  KeyFilter(MemorySegment blocks) {
    this.blocks = blocks;
    words = NativeMemory.viewWords(blocks);
    blockCount = words.capacity() / WORD_COUNT;
  }

  MemorySegment getBlocks() {
    return blocks;
  }

  static long computeByteCount(long keyCount) {
    return (keyCount * BITS_PER_KEY / (Byte.SIZE * BLOCK_BYTES) + 1) * BLOCK_BYTES;
  }

  void addHashes(long[] hashes) {
    long sum = 0;
    for (long hash : hashes) {
      sum += words.get(findBlockStart(hash));
    }
    prefetchSum = sum;
    for (long hash : hashes) {
      int start = findBlockStart(hash);
      long bitIndexes = computeBitIndexes(hash);
      for (int word = 0; word < WORD_COUNT; word++) {
        words.put(start + word, words.get(start + word) | 1L << bitIndexes);
        bitIndexes >>>= BIT_INDEX_BITS;
      }
    }
  }

  /**
   * Fills {@link KeyQuery#candidates} with those of the selected keys that pass, and returns their
   * number.
   */
  int selectCandidates(KeyQuery query) {
    long[] hashes = query.hashes;
    int[] source = query.selectedIndexes;
    int[] candidates = query.candidates;
    int count = query.selectedCount;
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += words.get(findBlockStart(hashes[source[index]]));
    }
    query.prefetchSum = sum;
    // Three absent keys in ten pass each word.
    for (int word = 0; word < WORD_COUNT && count > 0; word++, source = candidates) {
      int passedCount = 0;
      for (int index = 0; index < count; index++) {
        long hash = hashes[source[index]];
        long bitIndex = computeBitIndexes(hash) >>> (BIT_INDEX_BITS * word);
        candidates[passedCount] = source[index];
        passedCount += (int) (words.get(findBlockStart(hash) + word) >>> bitIndex) & 1;
      }
      count = passedCount;
    }
    return count;
  }

  private int findBlockStart(long hash) {
    return (int) (((hash >>> Integer.SIZE) * blockCount) >>> Integer.SIZE) * WORD_COUNT;
  }

  /** Returns the index of the key's bit in each word, that of the first word in the lowest bits. */
  private static long computeBitIndexes(long hash) {
    return (hash * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - WORD_COUNT * BIT_INDEX_BITS);
  }
}
