package org.zinnia.protocol.crypto.fixedkey;

import java.util.Objects;

/**
 * A range of {@code array} that starts a cache line at {@code offset}, under the same conditions as
 * the entries of a {@link TableStore}. A 64-byte store that spans two lines takes twice as long,
 * and only an array that starts a heap region has a known alignment. So many ranges share one.
 */
@SuppressWarnings("ArrayRecordComponent")
record AlignedWords(long[] array, int offset) {
  private static final int LINE_WORD_COUNT = 8;

  private static long[] currentArray = {};
  private static int nextOffset;

  /** Ranges are not reused. An array is collected once none of its ranges is reachable. */
  static synchronized AlignedWords allocateWords(int wordCount) {
    if (nextOffset + wordCount > currentArray.length) {
      currentArray = new long[TableStore.MAX_SLAB_LENGTH];
      nextOffset = TableStore.PADDING_WORDS;
    }
    int offset = Objects.checkFromIndexSize(nextOffset, wordCount, currentArray.length);
    nextOffset += Math.ceilDiv(wordCount, LINE_WORD_COUNT) * LINE_WORD_COUNT;
    return new AlignedWords(currentArray, offset);
  }
}
