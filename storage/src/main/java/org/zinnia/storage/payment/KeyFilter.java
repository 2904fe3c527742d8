package org.zinnia.storage.payment;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * A Bloom filter in which a key sets five bits in each of two words of one block. One absent key in
 * 80 passes the first word, and one in 3,500 passes both.
 *
 * <p>Each method first loads the first word of every key. No branch or address in that loop depends
 * on a loaded word, so the cache misses of consecutive keys overlap.
 *
 * <p>One thread fills the filter. Afterwards {@link FilterInterleaver} can move its shards.
 */
final class KeyFilter {
  static final int BLOCK_BYTES = 64;

  private static final int BITS_PER_KEY = 22;
  private static final int SIZE_PRECISION_BITS = 5;
  private static final long FIRST_FACTOR = 0x9e3779b97f4a7c15L;
  private static final long SECOND_FACTOR = 0xd6e8feb86659fd93L;

  private final MemorySegment blocks;
  private final LongBuffer words;

  /** Replaced as a whole. */
  private volatile FilterShard[] shards;

  /** Written so that the compiler keeps the loads of {@link #addHashes}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /** Allocates an empty filter. Closing {@code arena} frees it. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  KeyFilter(Arena arena, long byteCount) throws IOException {
    int wordCount = Math.toIntExact(byteCount / Long.BYTES);
    FilterShard[] initial = new FilterShard[Math.ceilDiv(wordCount, FilterShard.WORD_COUNT)];
    FilterShard.Memory memory = FilterShard.Memory.allocateWords(wordCount, initial.length);
    blocks = memory.bytes();
    words = NativeMemory.viewWords(blocks);
    Arrays.setAll(
        initial, index -> new FilterShard(memory, words, index * FilterShard.WORD_COUNT, 1));
    shards = initial;
    MemorySegment _ = MemorySegment.NULL.reinterpret(arena, _ -> releaseShards());
  }

  /** Only for filling the filter. */
  MemorySegment getBlocks() {
    return blocks;
  }

  int getWordCount() {
    return words.capacity();
  }

  long getByteCount() {
    return blocks.byteSize();
  }

  /** Rounds {@code keyCount} by up to 3%, so that runs of similar size can be interleaved. */
  static long computeByteCount(long keyCount) {
    long step = Math.max(1, Long.highestOneBit(keyCount) >> (SIZE_PRECISION_BITS - 1));
    long roundedCount = (keyCount + step / 2) / step * step;
    return (roundedCount * BITS_PER_KEY / (Byte.SIZE * BLOCK_BYTES) + 1) * BLOCK_BYTES;
  }

  FilterShard getShard(int wordIndex) {
    return shards[wordIndex >>> FilterShard.INDEX_BITS];
  }

  /** {@code shard} has the same words as the one with {@code wordIndex}. */
  synchronized void replaceShard(int wordIndex, FilterShard shard) {
    FilterShard previous = getShard(wordIndex);
    FilterShard[] next = shards.clone();
    next[wordIndex >>> FilterShard.INDEX_BITS] = shard;
    shards = next;
    previous.releaseMemory();
  }

  /** Copies whole words, in the order of {@link #getBlocks}. */
  synchronized void copyBytes(long offset, byte[] target, int length) {
    ByteBuffer buffer = ByteBuffer.wrap(target, 0, length).order(NativeMemory.WORD.order());
    for (int index = (int) (offset / Long.BYTES); buffer.hasRemaining(); index++) {
      buffer.putLong(getShard(index).getWord(index));
    }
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
    while (true) {
      FilterShard[] current = shards;
      try {
        return selectCandidates(current, query);
      } catch (IllegalStateException exception) {
        // A moved shard is freed without waiting for its readers, who start again.
        if (current == shards) {
          throw exception;
        }
      }
    }
  }

  private int selectCandidates(FilterShard[] current, KeyQuery query) {
    int passedCount = testFirstWords(current, query);
    int[] candidates = query.candidates;
    long[] secondWords = query.loadedWords;
    for (int rank = 0; rank < passedCount; rank++) {
      long hash = query.selectedHashes[candidates[rank]];
      int index = findSecondWord(hash, findFirstWord(hash, getWordCount()));
      secondWords[rank] = current[index >>> FilterShard.INDEX_BITS].getWord(index);
    }
    int count = 0;
    for (int rank = 0; rank < passedCount; rank++) {
      int index = candidates[rank];
      candidates[count] = query.selectedIndexes[index];
      count +=
          testWord(secondWords[rank], computeMask(query.selectedHashes[index] * SECOND_FACTOR));
    }
    return count;
  }

  /** Writes the indexes within the selection of the keys that pass, and returns their number. */
  private int testFirstWords(FilterShard[] current, KeyQuery query) {
    if (query.selectedCount == query.hashes.length && RowProbe.isInterleaved(current)) {
      if (query.rowProbe == null || !query.rowProbe.hasRowsOf(current)) {
        query.rowProbe = new RowProbe(current, getWordCount(), query);
      }
      return query.rowProbe.selectKeys(current[0].offset(), query.candidates);
    }
    loadFirstWords(current, query.selectedHashes, query.selectedCount, query.loadedWords);
    int count = 0;
    for (int index = 0, end = query.selectedCount; index < end; index++) {
      query.candidates[count] = index;
      count += testWord(query.loadedWords[index], query.selectedMasks[index]);
    }
    return count;
  }

  /** Returns 1 if {@code word} has all bits of {@code mask}, and otherwise 0, without a branch. */
  static int testWord(long word, long mask) {
    return (Long.bitCount(mask & ~word) - 1) >>> (Integer.SIZE - 1);
  }

  private void loadFirstWords(FilterShard[] current, long[] hashes, int count, long[] target) {
    int wordCount = getWordCount();
    for (int index = 0; index < count; index++) {
      int wordIndex = findFirstWord(hashes[index], wordCount);
      target[index] = current[wordIndex >>> FilterShard.INDEX_BITS].getWord(wordIndex);
    }
  }

  private synchronized void releaseShards() {
    for (FilterShard shard : shards) {
      shard.releaseMemory();
    }
  }

  static int findFirstWord(long hash, int wordCount) {
    return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  /** Returns a word in the other half of the first one's block. */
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
