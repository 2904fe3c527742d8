package org.zinnia.storage.payment;

import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;

/**
 * A Bloom filter in which a key sets five bits in each of two words of one cache line. One absent
 * key in 80 passes the first word, and one in 3,500 passes both.
 *
 * <p>Each method first loads the first word of every key. No branch or address in that loop depends
 * on a loaded word, so the cache misses of consecutive keys overlap.
 */
final class KeyFilter {
  static final int BLOCK_BYTES = 64;

  private static final int BITS_PER_KEY = 22;
  private static final long FIRST_FACTOR = 0x9e3779b97f4a7c15L;
  private static final long SECOND_FACTOR = 0xd6e8feb86659fd93L;

  private final MemorySegment blocks;
  private final LongBuffer words;

  /** Written so that the compiler keeps the loads of {@link #addHashes}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  KeyFilter(MemorySegment blocks) {
    this.blocks = blocks;
    words = NativeMemory.viewWords(blocks);
  }

  MemorySegment getBlocks() {
    return blocks;
  }

  static long computeByteCount(long keyCount) {
    return (keyCount * BITS_PER_KEY / (Byte.SIZE * BLOCK_BYTES) + 1) * BLOCK_BYTES;
  }

  static long computeFirstMask(long hash) {
    return computeMask(hash * FIRST_FACTOR);
  }

  void addHashes(long[] hashes) {
    int wordCount = words.capacity();
    long sum = 0;
    for (long hash : hashes) {
      sum += words.get(findFirstWord(hash, wordCount));
    }
    prefetchSum = sum;
    for (long hash : hashes) {
      int first = findFirstWord(hash, wordCount);
      int second = findSecondWord(hash, first);
      words.put(first, words.get(first) | computeFirstMask(hash));
      words.put(second, words.get(second) | computeMask(hash * SECOND_FACTOR));
    }
  }

  /**
   * Fills {@link KeyQuery#candidates} with the selected keys that pass, and returns their number.
   */
  int selectCandidates(KeyQuery query) {
    long[] hashes = query.selectedHashes;
    long[] masks = query.selectedMasks;
    long[] firstWords = query.loadedWords;
    loadFirstWords(words, hashes, query.selectedCount, firstWords);
    int count = 0;
    for (int index = 0, end = query.selectedCount; index < end; index++) {
      if ((masks[index] & ~firstWords[index]) == 0 && passesSecondWord(hashes[index])) {
        query.candidates[count++] = query.selectedIndexes[index];
      }
    }
    return count;
  }

  private boolean passesSecondWord(long hash) {
    int index = findSecondWord(hash, findFirstWord(hash, words.capacity()));
    return (computeMask(hash * SECOND_FACTOR) & ~words.get(index)) == 0;
  }

  private static void loadFirstWords(LongBuffer words, long[] hashes, int count, long[] target) {
    int wordCount = words.capacity();
    for (int index = 0; index < count; index++) {
      target[index] = words.get(findFirstWord(hashes[index], wordCount));
    }
  }

  private static int findFirstWord(long hash, int wordCount) {
    return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  /** Returns a word in the other half of the first one's cache line. */
  private static int findSecondWord(long hash, int firstWord) {
    return firstWord ^ (4 | ((int) hash >>> 30));
  }

  /** Uses the high 30 bits of {@code product}. */
  private static long computeMask(long product) {
    return 1L << (product >>> 58)
        | 1L << (product >>> 52)
        | 1L << (product >>> 46)
        | 1L << (product >>> 40)
        | 1L << (product >>> 34);
  }
}
