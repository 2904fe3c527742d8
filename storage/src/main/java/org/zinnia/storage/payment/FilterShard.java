package org.zinnia.storage.payment;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * {@link #WORD_COUNT} consecutive words of a filter, or its last ones. They are {@code stride}
 * apart from {@code offset}, in memory that other shards can share.
 */
record FilterShard(Memory memory, LongBuffer words, int offset, int stride) {
  static final int INDEX_BITS = 21;
  static final int WORD_COUNT = 1 << INDEX_BITS;

  /** After the last release, a concurrent access throws {@link IllegalStateException}. */
  record Memory(Arena arena, MemorySegment bytes, AtomicInteger referenceCount) {
    @SuppressWarnings("MustBeClosedChecker")
    static Memory allocateWords(long wordCount, int referenceCount) throws IOException {
      Arena arena = Arena.ofShared();
      return new Memory(
          arena,
          NativeMemory.allocateBytes(arena, wordCount * Long.BYTES),
          new AtomicInteger(referenceCount));
    }
  }

  /** {@code wordIndex} counts from the start of the filter. */
  long getWord(int wordIndex) {
    return words.get(offset + (wordIndex & (WORD_COUNT - 1)) * stride);
  }

  void releaseMemory() {
    if (memory.referenceCount.decrementAndGet() == 0) {
      memory.arena.close();
    }
  }
}
