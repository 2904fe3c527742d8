package org.zinnia.storage.payment;

import org.zinnia.protocol.entry.Ids;

/**
 * The dimensions of a {@link RunSummary}. Each step of {@code reduction} saves memory and costs
 * reads. Steps 1 and 2 each halve the filter, which then passes 1% and 20% of the absent keys. Step
 * 3 leaves a single word, which passes all. Each further step drops every second fence, so that a
 * lookup reads twice as many pages.
 *
 * @param fullFilterBytes the length of the filter at reduction 0
 */
record SummarySize(long fullFilterBytes, long pageCount, int reduction) {
  static final int MAXIMUM_REDUCTION = 24;
  static final int FENCE_BYTES = 4 * Long.BYTES;

  private static final int UNFILTERED_REDUCTION = 3;
  private static final int SINGLE_WORD_FOLD_BITS = Integer.SIZE - 1;
  private static final int NAMESPACE_COUNT = 2 * Ids.MAXIMUM_BANK_COUNT;

  /** Has the highest possible page count: only a namespace's last page can be incomplete. */
  static SummarySize forKeyCount(long keyCount) {
    return new SummarySize(
        KeyFilter.computeByteCount(keyCount),
        Math.min(keyCount, keyCount / Page.MAXIMUM_KEY_COUNT + NAMESPACE_COUNT),
        0);
  }

  SummarySize withReduction(int newReduction) {
    return new SummarySize(fullFilterBytes, pageCount, newReduction);
  }

  SummarySize withPageCount(long newPageCount) {
    return new SummarySize(fullFilterBytes, newPageCount, reduction);
  }

  /** The full filter's words whose indexes differ only in so many low bits are one word. */
  int getFoldBits() {
    return reduction < UNFILTERED_REDUCTION ? reduction : SINGLE_WORD_FOLD_BITS;
  }

  /** A page has a fence if so many low bits of its index are zero. */
  int getFenceBits() {
    return Math.max(0, reduction - UNFILTERED_REDUCTION);
  }

  long getFilterBytes() {
    return Long.BYTES * Math.ceilDiv(fullFilterBytes / Long.BYTES, 1L << getFoldBits());
  }

  long getFenceBytes() {
    return FENCE_BYTES * Math.ceilDiv(pageCount, 1L << getFenceBits());
  }

  long getMemoryBytes() {
    return NativeMemory.countResidentBytes(getFilterBytes())
        + NativeMemory.countResidentBytes(getFenceBytes());
  }
}
