package org.zinnia.storage.payment;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges the keys of consecutive runs with a tree of losers. Each run's current page has a range of
 * <i>slots</i>. A <i>tag</i> is the prefix of a key, with its slot in the low bits, so most
 * comparisons read nothing else, and the next tag of a run is one load away.
 */
final class RunMerger implements Closeable {
  /** No key has this prefix, because no bank has the highest namespace. */
  private static final long END_PREFIX = Long.MAX_VALUE;

  /** Follows the last tag of a page. */
  private static final long END_OF_PAGE = -1;

  private static final int SLOT_BITS = Integer.numberOfTrailingZeros(Page.MAXIMUM_KEY_COUNT) + 1;
  private static final int INDEX_MASK = (1 << SLOT_BITS) - 1;

  /** Reads the keys of one run from {@code firstHeight} to {@code lastHeight}. */
  private record Cursor(RunReader reader, BlockRange range, long firstHeight, long lastHeight) {
    /** Returns false after the last page that has such a key. */
    boolean readPage() throws IOException {
      while (reader.readPage()) {
        if (range.firstHeight() < firstHeight || range.getLastHeight() > lastHeight) {
          reader.getKeys().retainHeights(firstHeight, lastHeight);
        }
        if (reader.getKeys().getSize() > 0) {
          return true;
        }
      }
      return false;
    }
  }

  private final List<Cursor> cursors = new ArrayList<>();
  private final KeyList[] pages;
  private final long[] tags;
  private final long slotMask;

  /** The tag that lost at each interior node. Cursor {@code i} is node {@code size + i}. */
  private final long[] losers;

  private RunMerger(int size) {
    pages = new KeyList[size];
    tags = new long[size << SLOT_BITS];
    slotMask = -1L >>> Long.numberOfLeadingZeros(tags.length - 1);
    losers = new long[size];
  }

  /** The sources of {@code parts} are runs. Heights that two parts share are taken once. */
  static void mergeParts(List<Part> parts, RunWriter writer) throws IOException {
    try (RunMerger merger = new RunMerger(parts.size())) {
      long firstHeight = 0;
      for (Part part : parts) {
        Run run = (Run) part.source();
        long lastHeight = part.range().getLastHeight();
        RunReader reader = run.openReader();
        merger.pages[merger.cursors.size()] = reader.getKeys();
        merger.cursors.add(new Cursor(reader, run.getRange(), firstHeight, lastHeight));
        firstHeight = lastHeight + 1;
      }
      for (long winner = merger.findWinner(1); !merger.isEnd(winner); ) {
        winner = merger.writeKeys(winner, writer);
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Cursor cursor : cursors) {
      cursor.reader.close();
    }
  }

  /** Writes keys up to the end of an input page, and returns the next winner. */
  private long writeKeys(long firstWinner, RunWriter writer) throws IOException {
    for (long winner = firstWinner; ; ) {
      int slot = (int) (winner & slotMask);
      int cursorIndex = slot >>> SLOT_BITS;
      writer.appendKey(pages[cursorIndex], slot & INDEX_MASK);
      long tag = tags[slot + 1];
      if (tag == END_OF_PAGE) {
        return insertTag(cursorIndex, readPage(cursorIndex));
      }
      winner = insertTag(cursorIndex, tag);
    }
  }

  /** Returns the winner after the next tag of a cursor has replaced the last winner. */
  private long insertTag(int cursorIndex, long tag) {
    long winner = tag;
    for (int node = (losers.length + cursorIndex) >>> 1; node > 0; node >>>= 1) {
      winner = compareTags(node, winner, losers[node]);
    }
    return winner;
  }

  /** Reads the first page of each cursor below {@code node}. */
  private long findWinner(int node) throws IOException {
    return node >= losers.length
        ? readPage(node - losers.length)
        : compareTags(node, findWinner(2 * node), findWinner(2 * node + 1));
  }

  /** Returns the first tag of the cursor's next page, or one with {@link #END_PREFIX}. */
  private long readPage(int cursorIndex) throws IOException {
    int firstSlot = cursorIndex << SLOT_BITS;
    if (!cursors.get(cursorIndex).readPage()) {
      return (END_PREFIX & ~slotMask) | firstSlot;
    }
    KeyList keys = pages[cursorIndex];
    for (int index = 0; index < keys.getSize(); index++) {
      tags[firstSlot + index] = (keys.getPrefix(index) & ~slotMask) | (firstSlot + index);
    }
    tags[firstSlot + keys.getSize()] = END_OF_PAGE;
    return tags[firstSlot];
  }

  /** Stores the loser at {@code node}, and returns the winner. A branch would be mispredicted. */
  private long compareTags(int node, long first, long second) {
    long difference = (first ^ second) > slotMask ? second - first : -compareKeys(first, second);
    long exchange = (first ^ second) & (difference >> (Long.SIZE - 1));
    losers[node] = second ^ exchange;
    return first ^ exchange;
  }

  /** The tags have equal prefixes. */
  private int compareKeys(long firstTag, long secondTag) {
    int slot = (int) (firstTag & slotMask);
    int otherSlot = (int) (secondTag & slotMask);
    return isEnd(firstTag)
        ? 0
        : pages[slot >>> SLOT_BITS].compareKey(
            slot & INDEX_MASK, pages[otherSlot >>> SLOT_BITS], otherSlot & INDEX_MASK);
  }

  private boolean isEnd(long tag) {
    return (tag | slotMask) == END_PREFIX;
  }
}
