package org.zinnia.storage.payment;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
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
 * @param fences four words for each page that {@code size} selects: its first key's namespace with
 *     the page's file offset, and that key's high word, low word and position
 */
record RunSummary(
    Arena arena,
    SummarySize size,
    KeyHasher hasher,
    KeyFilter filter,
    MemorySegment fences,
    List<Digest> chunkDigests) {
  /** A summary is copied and saved in parts of this length. */
  static final int FRAME_BYTES = 128 << 10;

  private static final int FENCE_WORD_COUNT = SummarySize.FENCE_BYTES / Long.BYTES;
  private static final int OFFSET_BITS = 48;

  /** Transfers one frame between the start of {@code frame} and that offset of a summary's part. */
  @FunctionalInterface
  interface FrameCopier {
    void copyFrame(long offset, byte[] frame, int length) throws IOException;
  }

  /** Returns an empty summary. */
  static RunSummary allocateSummary(
      Arena arena, SummarySize size, KeyHasher hasher, List<Digest> chunkDigests)
      throws IOException {
    return new RunSummary(
        arena,
        size,
        hasher,
        new KeyFilter(arena, size),
        NativeMemory.allocateBytes(arena, size.getFenceBytes()),
        chunkDigests);
  }

  /** {@code newSize} has no lower reduction than this summary. */
  RunSummary createReducedCopy(Arena newArena, SummarySize newSize) throws IOException {
    RunSummary copy = allocateSummary(newArena, newSize, hasher, chunkDigests);
    byte[] frame = new byte[FRAME_BYTES];
    copy.importFrames(size, frame, filter::copyBytes, this::copyFenceBytes);
    return copy;
  }

  /** Fills an empty summary from one of {@code sourceSize}, which has no higher reduction. */
  void importFrames(
      SummarySize sourceSize, byte[] frame, FrameCopier filterSource, FrameCopier fenceSource)
      throws IOException {
    visitFrames(
        sourceSize.getFilterBytes(),
        frame,
        (offset, _, length) -> {
          filterSource.copyFrame(offset, frame, length);
          filter.addWords(sourceSize.getFoldBits(), offset, frame, length);
        });
    visitFrames(
        sourceSize.getFenceBytes(),
        frame,
        (offset, _, length) -> {
          fenceSource.copyFrame(offset, frame, length);
          addFences(size.getFenceBits() - sourceSize.getFenceBits(), offset, frame, length);
        });
  }

  static void visitFrames(long byteCount, byte[] frame, FrameCopier visitor) throws IOException {
    for (long offset = 0; offset < byteCount; offset += FRAME_BYTES) {
      visitor.copyFrame(offset, frame, (int) Math.min(FRAME_BYTES, byteCount - offset));
    }
  }

  void copyFenceBytes(long offset, byte[] target, int length) {
    MemorySegment.copy(fences, ValueLayout.JAVA_BYTE, offset, target, 0, length);
  }

  int getFenceCount() {
    return (int) (fences.byteSize() / SummarySize.FENCE_BYTES);
  }

  long getPageOffset(int fence) {
    return getFenceWord(fence, 0) & (1L << OFFSET_BITS) - 1;
  }

  /** Returns the last fence that is not after the first key of {@code keys}, or -1. */
  int findFence(KeyList keys) {
    int end = 0;
    for (int limit = getFenceCount(); end < limit; ) {
      int fence = (end + limit) >>> 1;
      int namespace = (int) (getFenceWord(fence, 0) >>> OFFSET_BITS);
      if (keys.compareKey(
              0, namespace, getFenceWord(fence, 1), getFenceWord(fence, 2), getFenceWord(fence, 3))
          >= 0) {
        end = fence + 1;
      } else {
        limit = fence;
      }
    }
    return end - 1;
  }

  /** Keeps the fences whose index has zeros in its {@code skippedBits} low bits. */
  private void addFences(int skippedBits, long sourceOffset, byte[] frame, int length) {
    for (int start = 0; start < length; start += SummarySize.FENCE_BYTES) {
      long fence = (sourceOffset + start) / SummarySize.FENCE_BYTES;
      if (Long.numberOfTrailingZeros(fence) >= skippedBits) {
        long offset = (fence >>> skippedBits) * SummarySize.FENCE_BYTES;
        MemorySegment.copy(
            frame, start, fences, ValueLayout.JAVA_BYTE, offset, SummarySize.FENCE_BYTES);
      }
    }
  }

  private long getFenceWord(int fence, int word) {
    return fences.getAtIndex(NativeMemory.WORD, (long) FENCE_WORD_COUNT * fence + word);
  }

  /** Takes the pages of a run in order. The caller closes the arena after a failure. */
  static final class Builder {
    private final MemoryBudget.Reservation reservation;

    /** Has room for the fences of the highest possible page count. */
    private final RunSummary target;

    private final @Nullable SharedFilter sharedFilter;
    private final List<Digest> chunkDigests = new ArrayList<>();
    private final MessageDigest chunkHasher = Digest.createHasher();
    private long pageCount;
    private long byteCount;

    /** The keys are added to {@code sharedFilter} too. */
    Builder(
        Arena arena,
        KeyHasher hasher,
        MemoryBudget.Reservation reservation,
        @Nullable SharedFilter sharedFilter)
        throws IOException {
      this.sharedFilter = sharedFilter;
      this.reservation = reservation;
      target = allocateSummary(arena, reservation.getSize(), hasher, List.of());
    }

    long getByteCount() {
      return byteCount;
    }

    void addPage(KeyList keys, Page page) {
      int fenceBits = target.size.getFenceBits();
      if (Long.numberOfTrailingZeros(pageCount) >= fenceBits) {
        long index = FENCE_WORD_COUNT * (pageCount >>> fenceBits);
        setFenceWord(index, (long) keys.getNamespace(0) << OFFSET_BITS | byteCount);
        setFenceWord(index + 1, keys.getHigh(0));
        setFenceWord(index + 2, keys.getLow(0));
        setFenceWord(index + 3, keys.getPosition(0));
      }
      pageCount++;
      long[] hashes = target.hasher.hashKeys(keys, 0);
      target.filter.addHashes(hashes);
      if (sharedFilter != null) {
        sharedFilter.addHashes(hashes);
      }
      hashBytes(page.getBytes(), page.getLength());
    }

    RunSummary buildSummary(RunFooter footer) {
      hashBytes(footer.encode(), RunFooter.LENGTH);
      if (byteCount % PaymentRunStore.CHUNK_BYTES != 0) {
        finishChunk();
      }
      reservation.setPageCount(pageCount);
      SummarySize size = reservation.getSize();
      return new RunSummary(
          target.arena,
          size,
          target.hasher,
          target.filter,
          target.fences.asSlice(0, size.getFenceBytes()),
          List.copyOf(chunkDigests));
    }

    private void setFenceWord(long index, long word) {
      target.fences.setAtIndex(NativeMemory.WORD, index, word);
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
