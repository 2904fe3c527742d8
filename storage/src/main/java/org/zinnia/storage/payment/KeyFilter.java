package org.zinnia.storage.payment;

import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;

/**
 * A Bloom filter whose blocks are cache lines. A key sets one bit in each 32-bit half of the eight
 * words of one block. About one absent key in 7,000 passes.
 *
 * <p>Each method first loads one word of every key's block. No branch or address in that loop
 * depends on a loaded word, so the cache misses of consecutive keys overlap.
 */
final class KeyFilter {
  static final int BLOCK_BYTES = 64;

  private static final int BITS_PER_KEY = 22;
  private static final int WORD_COUNT = BLOCK_BYTES / Long.BYTES;
  private static final int MASK_INDEX_BITS = 10;

  /** Every word with one bit in each half. */
  private static final long[] MASKS = new long[1 << MASK_INDEX_BITS];

  static {
    for (int index = 0; index < MASKS.length; index++) {
      MASKS[index] = 1L << (index % Integer.SIZE) | 1L << (Integer.SIZE + index / Integer.SIZE);
    }
  }

  private final MemorySegment blocks;

  /** The node's limits on inlining make a segment's accessors twice as slow as a buffer's. */
  private final LongBuffer words;

  private final int blockCount;

  KeyFilter(MemorySegment blocks) {
    this.blocks = blocks;
    words = blocks.asByteBuffer().order(NativeMemory.WORD.order()).asLongBuffer();
    blockCount = words.capacity() / WORD_COUNT;
  }

  MemorySegment getBlocks() {
    return blocks;
  }

  static long computeByteCount(long keyCount) {
    return (keyCount * BITS_PER_KEY / (Byte.SIZE * BLOCK_BYTES) + 1) * BLOCK_BYTES;
  }

  static long[] computeFirstMasks(long[] hashes) {
    long[] masks = new long[2 * hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      masks[2 * index] = getMask(hashes[index], 0);
      masks[2 * index + 1] = getMask(hashes[index], 1);
    }
    return masks;
  }

  void addHashes(long[] hashes) {
    loadFirstWords(hashes, new long[hashes.length]);
    for (long hash : hashes) {
      int start = findBlockStart(hash);
      for (int word = 0; word < WORD_COUNT; word++) {
        words.put(start + word, words.get(start + word) | getMask(hash, word));
      }
    }
  }

  /** Fills {@link KeyQuery#candidates}, and returns their number. */
  int selectCandidates(KeyQuery query) {
    long[] hashes = query.hashes;
    long[] masks = query.filterMasks;
    long[] firstWords = query.loadedWords;
    int[] candidates = query.candidates;
    loadFirstWords(hashes, firstWords);
    // One absent key in four passes the first word, and one in 13 the second.
    int count = 0;
    for (int index = 0; index < hashes.length; index++) {
      candidates[count] = index;
      count += countIfZero(masks[2 * index] & ~firstWords[index]);
    }
    int remainingCount = 0;
    for (int candidate = 0; candidate < count; candidate++) {
      int index = candidates[candidate];
      long word = words.get(findBlockStart(hashes[index]) + 1);
      candidates[remainingCount] = index;
      remainingCount += countIfZero(masks[2 * index + 1] & ~word);
    }
    count = 0;
    for (int candidate = 0; candidate < remainingCount; candidate++) {
      if (hasOtherWords(hashes[candidates[candidate]])) {
        candidates[count++] = candidates[candidate];
      }
    }
    return count;
  }

  private void loadFirstWords(long[] hashes, long[] firstWords) {
    for (int index = 0; index < hashes.length; index++) {
      firstWords[index] = words.get(findBlockStart(hashes[index]));
    }
  }

  private boolean hasOtherWords(long hash) {
    int start = findBlockStart(hash);
    for (int word = 2; word < WORD_COUNT; word++) {
      if ((getMask(hash, word) & ~words.get(start + word)) != 0) {
        return false;
      }
    }
    return true;
  }

  private static int countIfZero(long value) {
    return Long.numberOfLeadingZeros(value) >>> 6;
  }

  private int findBlockStart(long hash) {
    return (int) (((hash >>> Integer.SIZE) * blockCount) >>> Integer.SIZE) * WORD_COUNT;
  }

  private static long getMask(long hash, int word) {
    long product = hash * (word < 4 ? 0x9e3779b97f4a7c15L : 0xd6e8feb86659fd93L);
    return MASKS[
        (int) (product << (MASK_INDEX_BITS * (word & 3)) >>> (Long.SIZE - MASK_INDEX_BITS))];
  }
}
