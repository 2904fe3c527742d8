package org.zinnia.node.gateway.common;

/**
 * The repeats of one stream that may enter a batch with the new entries of their groups. A block
 * skips them, which costs every replica a read of its index. A refusal costs the new entries a
 * round trip, and nearly every large group would get one. Core thread only.
 */
public final class RepeatAllowance {
  /** A repeat has two index hits, so a stream can at most double its weight. */
  private static final int NEW_ENTRIES_PER_REPEAT = 16;

  private static final int MAXIMUM_CREDIT = 256 * NEW_ENTRIES_PER_REPEAT;

  private int credit;

  /** Returns whether a group with these numbers of entries may be batched, and counts it if so. */
  boolean admitGroup(int newCount, int repeatCount) {
    int remainder = credit + newCount - repeatCount * NEW_ENTRIES_PER_REPEAT;
    if (newCount == 0 || remainder < 0) {
      return false;
    }
    credit = Math.min(remainder, MAXIMUM_CREDIT);
    return true;
  }
}
