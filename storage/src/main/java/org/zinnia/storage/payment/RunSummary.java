package org.zinnia.storage.payment;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.protocol.hash.Digest;

/**
 * What a replica keeps in memory for one run. Closing {@code arena} frees it, and makes a
 * concurrent access throw {@link IllegalStateException}.
 *
 * @param fences four words for each page: its first key's namespace with the page's file offset,
 *     and that key's high word, low word and position
 */
record RunSummary(
    Arena arena,
    KeyHasher hasher,
    KeyFilter filter,
    MemorySegment fences,
    List<Digest> chunkDigests) {
  private static final int FENCE_WORD_COUNT = 4;
  private static final int OFFSET_BITS = 48;

  long getByteCount() {
    return filter.getByteCount() + fences.byteSize();
  }

  int getPageCount() {
    return (int) (fences.byteSize() / (FENCE_WORD_COUNT * Long.BYTES));
  }

  long getPageOffset(int page) {
    return getFenceWord(page, 0) & (1L << OFFSET_BITS) - 1;
  }

  /** Returns the last page that does not begin after the first key of {@code keys}, or -1. */
  int findPage(KeyList keys) {
    int end = 0;
    for (int limit = getPageCount(); end < limit; ) {
      int page = (end + limit) >>> 1;
      int namespace = (int) (getFenceWord(page, 0) >>> OFFSET_BITS);
      if (keys.compareKey(
              0, namespace, getFenceWord(page, 1), getFenceWord(page, 2), getFenceWord(page, 3))
          >= 0) {
        end = page + 1;
      } else {
        limit = page;
      }
    }
    return end - 1;
  }

  private long getFenceWord(int page, int word) {
    return fences.getAtIndex(NativeMemory.WORD, (long) FENCE_WORD_COUNT * page + word);
  }

  /** Takes the pages of a run in order. The caller closes the arena after a failure. */
  static final class Builder {
    private final Arena arena;
    private final KeyHasher hasher;
    private final KeyFilter filter;
    private final @Nullable SharedFilter sharedFilter;
    private final LongArrayList fenceWords = new LongArrayList();
    private final List<Digest> chunkDigests = new ArrayList<>();
    private final MessageDigest chunkHasher = Digest.createHasher();
    private long byteCount;

    /** The keys are added to {@code sharedFilter} too. */
    Builder(
        Arena arena, KeyHasher hasher, long maximumKeyCount, @Nullable SharedFilter sharedFilter)
        throws IOException {
      this.sharedFilter = sharedFilter;
      this.arena = arena;
      this.hasher = hasher;
      filter = new KeyFilter(arena, KeyFilter.computeByteCount(maximumKeyCount));
    }

    long getByteCount() {
      return byteCount;
    }

    void addPage(KeyList keys, Page page) {
      fenceWords.add((long) keys.getNamespace(0) << OFFSET_BITS | byteCount);
      fenceWords.add(keys.getHigh(0));
      fenceWords.add(keys.getLow(0));
      fenceWords.add(keys.getPosition(0));
      long[] hashes = hasher.hashKeys(keys, 0);
      filter.addHashes(hashes);
      if (sharedFilter != null) {
        sharedFilter.addHashes(hashes);
      }
      hashBytes(page.getBytes(), page.getLength());
    }

    RunSummary buildSummary(RunFooter footer) throws IOException {
      hashBytes(footer.encode(), RunFooter.LENGTH);
      if (byteCount % PaymentRunStore.CHUNK_BYTES != 0) {
        finishChunk();
      }
      MemorySegment fences =
          NativeMemory.allocateBytes(arena, (long) Long.BYTES * fenceWords.size());
      MemorySegment.copy(fenceWords.elements(), 0, fences, NativeMemory.WORD, 0, fenceWords.size());
      return new RunSummary(arena, hasher, filter, fences, List.copyOf(chunkDigests));
    }

    private void hashBytes(byte[] bytes, int length) {
      for (int offset = 0; offset < length; ) {
        int freeBytes =
            PaymentRunStore.CHUNK_BYTES - (int) (byteCount % PaymentRunStore.CHUNK_BYTES);
        int hashedBytes = Math.min(freeBytes, length - offset);
        chunkHasher.update(bytes, offset, hashedBytes);
        offset += hashedBytes;
        byteCount += hashedBytes;
        if (hashedBytes == freeBytes) {
          finishChunk();
        }
      }
    }

    private void finishChunk() {
      chunkDigests.add(Digest.fromBytes(chunkHasher.digest(), 0));
    }
  }
}
