package org.zinnia.storage.payment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * A Bloom filter whose blocks are cache lines. A key sets one bit in each 32-bit half of the eight
 * words of one block. About one absent key in 7,000 passes.
 */
record KeyFilter(MemorySegment blocks) {
  static final int BLOCK_BYTES = 64;

  private static final int BITS_PER_KEY = 22;
  private static final int WORD_COUNT = BLOCK_BYTES / Long.BYTES;
  private static final ValueLayout.OfLong WORD = NativeMemory.WORD;

  static long computeByteCount(long keyCount) {
    return (keyCount * BITS_PER_KEY / (Byte.SIZE * BLOCK_BYTES) + 1) * BLOCK_BYTES;
  }

  static long[] computeFirstMasks(long[] hashes) {
    long[] masks = new long[2 * hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      masks[2 * index] = computeMask(hashes[index], 0);
      masks[2 * index + 1] = computeMask(hashes[index], 1);
    }
    return masks;
  }

  /** The first loop is short, so that the cache misses of consecutive keys overlap. */
  void addHashes(long[] hashes) {
    for (long hash : hashes) {
      setBits(findBlockOffset(hash), computeMask(hash, 0));
    }
    for (long hash : hashes) {
      long offset = findBlockOffset(hash);
      for (int word = 1; word < WORD_COUNT; word++) {
        setBits(offset + (long) Long.BYTES * word, computeMask(hash, word));
      }
    }
  }

  /** Fills {@link KeyQuery#candidates}, and returns their number. */
  int selectCandidates(KeyQuery query) {
    long[] hashes = query.hashes;
    long[] masks = query.filterMasks;
    int[] candidates = query.candidates;
    // No branch depends on a loaded word, for the same reason. One key in 13 remains.
    int remainingCount = 0;
    for (int index = 0; index < hashes.length; index++) {
      long offset = findBlockOffset(hashes[index]);
      long missingBits =
          masks[2 * index] & ~blocks.get(WORD, offset)
              | masks[2 * index + 1] & ~blocks.get(WORD, offset + Long.BYTES);
      candidates[remainingCount] = index;
      remainingCount += Long.numberOfLeadingZeros(missingBits) / Long.SIZE;
    }
    int candidateCount = 0;
    for (int remaining = 0; remaining < remainingCount; remaining++) {
      if (containsHash(hashes[candidates[remaining]])) {
        candidates[candidateCount++] = candidates[remaining];
      }
    }
    return candidateCount;
  }

  private boolean containsHash(long hash) {
    long offset = findBlockOffset(hash);
    long missingBits = 0;
    for (int word = 2; word < WORD_COUNT; word++) {
      missingBits |= computeMask(hash, word) & ~blocks.get(WORD, offset + (long) Long.BYTES * word);
    }
    return missingBits == 0;
  }

  private void setBits(long offset, long mask) {
    blocks.set(WORD, offset, blocks.get(WORD, offset) | mask);
  }

  private long findBlockOffset(long hash) {
    return Math.unsignedMultiplyHigh(hash, blocks.byteSize()) & -BLOCK_BYTES;
  }

  private static long computeMask(long hash, int word) {
    long product = hash * (word < 4 ? 0x9e3779b97f4a7c15L : 0xd6e8feb86659fd93L);
    int bits = (int) (product >>> 54 - 10 * (word & 3));
    return 1L << (bits & 31) | 1L << (32 | bits >>> 5);
  }
}
