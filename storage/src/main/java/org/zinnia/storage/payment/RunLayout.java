package org.zinnia.storage.payment;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fixed ranges of runs. At each level, the blocks whose {@link BlockRange offsets} differ only
 * in the low bits form a <i>cell</i>, and the parts of a complete cell are merged into one run.
 *
 * @param levelBits the number of those bits at each level, ascending
 */
record RunLayout(List<Integer> levelBits) {
  /** Replicas can exchange runs only if they use the same layout. */
  static final RunLayout STANDARD = new RunLayout(List.of(18, 22, 26));

  /** Each sealed segment and each rollback adds a part to the incomplete cell of level 0. */
  private static final int MAXIMUM_FRAGMENT_COUNT = 8;

  boolean isWithinTable(BlockRange range) {
    return isSameCell(0, range.firstOffset(), range.lastOffset());
  }

  /** Returns whether {@code range} exceeds a cell of the second highest level. */
  boolean isOfHighestLevel(BlockRange range) {
    return !isSameCell(Math.max(0, levelBits.size() - 2), range.firstOffset(), range.lastOffset());
  }

  /** Returns whether the block after {@code range} is outside its first block's cell of level 0. */
  boolean isTableFull(BlockRange range) {
    return !isSameCell(0, range.firstOffset(), range.endOffset());
  }

  /**
   * Returns the end of the largest cell around {@code offset} that is complete at {@code
   * endOffset}, or else {@code endOffset}.
   */
  long findRunLimit(long offset, long endOffset) {
    return levelBits.reversed().stream()
        .mapToLong(bits -> ((offset >> bits) + 1) << bits)
        .filter(limit -> limit <= endOffset)
        .findFirst()
        .orElse(endOffset);
  }

  /**
   * Returns the lists of consecutive runs that are due to be merged, lower levels first.
   *
   * @param firstHeight the blocks below it need no index
   */
  List<List<Part>> planMerges(List<Part> parts, long firstHeight) {
    List<List<Part>> merges = new ArrayList<>();
    for (int level = 0; level < levelBits.size(); level++) {
      for (int start = 0, end; start < parts.size(); start = Math.max(end, start + 1)) {
        end = findGroupEnd(level, parts, start);
        List<Part> group = parts.subList(start, end);
        Part previous = start == 0 ? null : parts.get(start - 1);
        if ((level == 0 && group.size() >= MAXIMUM_FRAGMENT_COUNT)
            || (group.size() > 1 && isWholeCell(level, previous, group, firstHeight))) {
          merges.add(group);
        }
      }
    }
    return merges;
  }

  /** Returns the end of the adjacent runs from {@code start} that lie within one cell. */
  private int findGroupEnd(int level, List<Part> parts, int start) {
    long offset = parts.get(start).range().firstOffset();
    int end = start;
    while (end < parts.size()
        && parts.get(end).source() instanceof Run
        && isSameCell(level, offset, parts.get(end).range().lastOffset())
        && (end == start || isAdjacent(parts.get(end - 1), parts.get(end)))) {
      end++;
    }
    return end;
  }

  private boolean isWholeCell(
      int level, @Nullable Part previous, List<Part> group, long firstHeight) {
    BlockRange range = group.getFirst().range().withEnd(group.getLast().range());
    boolean hasFirstBlock =
        (previous != null && isAdjacent(previous, group.getFirst()))
            ? !isSameCell(level, previous.range().lastOffset(), range.firstOffset())
            : range.firstHeight() <= firstHeight;
    return hasFirstBlock && !isSameCell(level, range.firstOffset(), range.endOffset());
  }

  private boolean isSameCell(int level, long offset, long otherOffset) {
    return (offset ^ otherOffset) >> levelBits.get(level) == 0;
  }

  private static boolean isAdjacent(Part lower, Part upper) {
    return upper.range().firstHeight() <= lower.range().getLastHeight() + 1;
  }
}
