package org.zinnia.storage.payment;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Owns a {@link SharedFilter} for each half of a cell of the highest level, while a run within that
 * half uses it. They are not saved: the builder reads a loaded or fetched run to add its keys.
 */
final class SharedFilters {
  private static final class Entry {
    final long halfCellIndex;
    final Arena arena;
    final SharedFilter filter;
    int referenceCount;

    Entry(long halfCellIndex, Arena arena, SharedFilter filter) {
      this.halfCellIndex = halfCellIndex;
      this.arena = arena;
      this.filter = filter;
    }
  }

  /** Together they take at most the budget's limit divided by this. */
  private static final int MAXIMUM_SHARE_DIVISOR = 4;

  private final MemoryBudget budget;
  private final int halfCellBits;

  /** A chain with fewer keys in each run is too quiet to be worth the memory. */
  private final long minimumKeyCount;

  private final List<Entry> entries = new ArrayList<>();

  SharedFilters(RunLayout layout, MemoryBudget budget) {
    this.budget = budget;
    halfCellBits = layout.levelBits().getLast() - 1;
    minimumKeyCount = 1L << (layout.levelBits().getFirst() - 1);
  }

  /** Returns the filter for a new run, or null. Pass it to {@link #releaseFilter} once. */
  synchronized @Nullable SharedFilter acquireFilter(BlockRange range, long keyCount)
      throws IOException {
    long index = range.firstOffset() >> halfCellBits;
    if (index != range.lastOffset() >> halfCellBits) {
      return null;
    }
    Entry entry =
        entries.stream().filter(other -> other.halfCellIndex == index).findAny().orElse(null);
    if (entry == null) {
      entry = keyCount < minimumKeyCount ? null : tryCreateEntry(index);
      if (entry == null) {
        return null;
      }
      entries.add(entry);
    }
    entry.referenceCount++;
    return entry.filter;
  }

  /** After the last release, a concurrent access throws {@link IllegalStateException}. */
  synchronized void releaseFilter(@Nullable SharedFilter filter) {
    for (Entry entry : List.copyOf(entries)) {
      if (entry.filter.equals(filter) && --entry.referenceCount == 0) {
        entries.remove(entry);
        entry.arena.close();
      }
    }
  }

  /** Returns null if the budget has no room for it. */
  private @Nullable Entry tryCreateEntry(long halfCellIndex) throws IOException {
    // Each offset has at most two keys.
    long byteCount = 2L << halfCellBits;
    if ((entries.size() + 1) * byteCount > budget.getLimitBytes() / MAXIMUM_SHARE_DIVISOR) {
      return null;
    }
    return NativeMemory.<@Nullable Entry>runWithArena(
        arena -> {
          if (!budget.tryReserveBytes(arena, byteCount)) {
            arena.close();
            return null;
          }
          return new Entry(
              halfCellIndex, arena, new SharedFilter(NativeMemory.allocateBytes(arena, byteCount)));
        });
  }
}
