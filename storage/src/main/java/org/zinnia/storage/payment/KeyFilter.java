package org.zinnia.storage.payment;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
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
 * <p>A <i>folded</i> filter stores the bitwise OR of adjacent words, so it passes more keys.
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
  private final int fullWordCount;
  private final int foldBits;

  /** Replaced as a whole. */
  private volatile FilterShard[] shards;

  /** Written so that the compiler keeps the loads of {@link #addHashes}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /** Allocates an empty filter. Closing {@code arena} frees it. */
  KeyFilter(Arena arena, SummarySize size) throws IOException {
    fullWordCount = Math.toIntExact(size.fullFilterBytes() / Long.BYTES);
    foldBits = size.getFoldBits();
    int wordCount = Math.toIntExact(size.getFilterBytes() / Long.BYTES);
    FilterShard[] initial = new FilterShard[Math.ceilDiv(wordCount, FilterShard.WORD_COUNT)];
    FilterShard.Memory memory = FilterShard.Memory.allocateWords(wordCount, initial.length);
    blocks = memory.bytes();
    words = NativeMemory.viewWords(blocks);
    Arrays.setAll(
        initial, index -> new FilterShard(memory, words, index * FilterShard.WORD_COUNT, 1));
    shards = initial;
    NativeMemory.addCloseAction(arena, this::releaseShards);
  }

  /** Only for filling the filter. */
  MemorySegment getBlocks() {
    return blocks;
  }

  int getWordCount() {
    return words.capacity();
  }

  /** Returns whether each key has the same word indexes in both filters. */
  boolean hasSameIndexes(KeyFilter other) {
    return fullWordCount == other.fullWordCount && foldBits == other.foldBits;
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

  /** Fills the filter with words from {@code offset} of one that is folded by no more bits. */
  void addWords(int sourceFoldBits, long offset, byte[] source, int length) {
    int shift = foldBits - sourceFoldBits;
    if (shift == 0) {
      MemorySegment.copy(source, 0, blocks, ValueLayout.JAVA_BYTE, offset, length);
      return;
    }
    ByteBuffer buffer = ByteBuffer.wrap(source, 0, length).order(NativeMemory.WORD.order());
    for (int index = (int) (offset / Long.BYTES); buffer.hasRemaining(); index++) {
      words.put(index >>> shift, words.get(index >>> shift) | buffer.getLong());
    }
  }

  static long computeFirstMask(long hash) {
    return computeMask(hash * FIRST_FACTOR);
  }

  void addHashes(long[] hashes) {
    long sum = 0;
    for (long hash : hashes) {
      sum += words.get(findFirstWord(hash));
    }
    prefetchSum = sum;
    for (long hash : hashes) {
      int first = findFirstWord(hash);
      int second = findSecondWord(hash);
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
      int index = findSecondWord(hash);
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
        query.rowProbe = new RowProbe(current, this, query);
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
    for (int index = 0; index < count; index++) {
      int wordIndex = findFirstWord(hashes[index]);
      target[index] = current[wordIndex >>> FilterShard.INDEX_BITS].getWord(wordIndex);
    }
  }

  private synchronized void releaseShards() {
    for (FilterShard shard : shards) {
      shard.releaseMemory();
    }
  }

  int findFirstWord(long hash) {
    return findFullIndex(hash) >>> foldBits;
  }

  /** Returns a word in the other half of the first one's block. */
  private int findSecondWord(long hash) {
    return (findFullIndex(hash) ^ (4 | ((int) hash >>> 30))) >>> foldBits;
  }

  private int findFullIndex(long hash) {
    return (int) (((hash >>> Integer.SIZE) * fullWordCount) >>> Integer.SIZE);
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
