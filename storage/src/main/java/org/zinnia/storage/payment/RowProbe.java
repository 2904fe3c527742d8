package org.zinnia.storage.payment;

import java.nio.LongBuffer;

/**
 * The first words of all keys of a query in a group of interleaved filters. A key's words are one
 * <i>row</i>, which is read once for the whole group.
 */
final class RowProbe {
  /** Their rows and page table entries fit the first-level caches. */
  private static final int PREFETCH_KEY_COUNT = 48;

  private final FilterShard[] shards;

  /** For each key, the bit of each offset in the row whose word has all of the key's bits. */
  private final int[] passedOffsets;

  /** Written so that the compiler keeps the loads of {@link #prefetchRows}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /** {@code query} has selected all keys, and {@code shards} {@link #isInterleaved}. */
  RowProbe(FilterShard[] shards, KeyFilter filter, KeyQuery query) {
    this.shards = shards;
    int count = query.selectedCount;
    passedOffsets = new int[count];
    int[] wordIndexes = new int[count];
    for (int index = 0; index < count; index++) {
      wordIndexes[index] = filter.findFirstWord(query.selectedHashes[index]);
    }
    for (int start = 0; start < count; start += PREFETCH_KEY_COUNT) {
      int end = Math.min(count, start + PREFETCH_KEY_COUNT);
      prefetchSum = prefetchRows(wordIndexes, start, end);
      testRows(wordIndexes, query.selectedMasks, start, end);
    }
  }

  /** Returns false for a filter of its own, and while its shards move. */
  static boolean isInterleaved(FilterShard[] shards) {
    for (FilterShard shard : shards) {
      if (shard.stride() != shards[0].stride() || shard.offset() != shards[0].offset()) {
        return false;
      }
    }
    return shards[0].stride() > 1;
  }

  /** Returns whether {@code others} are in the rows that were read. */
  boolean hasRowsOf(FilterShard[] others) {
    boolean isSame = others.length == shards.length;
    for (int index = 0; isSame && index < shards.length; index++) {
      isSame = others[index].memory().equals(shards[index].memory());
    }
    return isSame;
  }

  /** Writes the indexes of the keys that pass at {@code offset}, and returns their number. */
  int selectKeys(int offset, int[] indexes) {
    int count = 0;
    for (int index = 0; index < passedOffsets.length; index++) {
      if ((passedOffsets[index] & 1 << offset) != 0) {
        indexes[count++] = index;
      }
    }
    return count;
  }

  private long prefetchRows(int[] wordIndexes, int start, int end) {
    int stride = shards[0].stride();
    long sum = 0;
    for (int index = start; index < end; index++) {
      LongBuffer words = shards[wordIndexes[index] >>> FilterShard.INDEX_BITS].words();
      int first = (wordIndexes[index] & (FilterShard.WORD_COUNT - 1)) * stride;
      sum += words.get(first) + words.get(first + stride - 1);
    }
    return sum;
  }

  private void testRows(int[] wordIndexes, long[] masks, int start, int end) {
    int stride = shards[0].stride();
    for (int index = start; index < end; index++) {
      LongBuffer words = shards[wordIndexes[index] >>> FilterShard.INDEX_BITS].words();
      int first = (wordIndexes[index] & (FilterShard.WORD_COUNT - 1)) * stride;
      int passed = 0;
      for (int offset = 0; offset < stride; offset++) {
        passed |= KeyFilter.testWord(words.get(first + offset), masks[index]) << offset;
      }
      passedOffsets[index] = passed;
    }
  }
}
