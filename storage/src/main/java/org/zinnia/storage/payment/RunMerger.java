package org.zinnia.storage.payment;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges the keys of consecutive runs with a tree of losers. A <i>tag</i> is the prefix of a
 * cursor's key, with the cursor's index in its low bits, so most comparisons read nothing else.
 */
final class RunMerger implements Closeable {
  private static final long END_PREFIX = Long.MAX_VALUE;

  /** Reads the keys of one run from {@code firstHeight} to {@code lastHeight}. */
  private static final class Cursor {
    final RunReader reader;
    final KeyList keys;
    final long firstHeight;
    final long lastHeight;
    int index = -1;

    Cursor(RunReader reader, long firstHeight, long lastHeight) {
      this.reader = reader;
      this.firstHeight = firstHeight;
      this.lastHeight = lastHeight;
      keys = reader.getKeys();
    }

    /** Returns the next key's prefix, or {@link #END_PREFIX}. */
    long advanceKey() throws IOException {
      while (true) {
        if (++index == keys.getSize()) {
          if (!reader.readPage()) {
            return END_PREFIX;
          }
          index = 0;
        }
        long height = keys.getHeight(index);
        if (height >= firstHeight && height <= lastHeight) {
          return keys.getPrefix(index);
        }
      }
    }
  }

  private final List<Cursor> cursors = new ArrayList<>();
  private final long indexMask;

  /** The tag that lost at each interior node. Cursor {@code i} is node {@code size + i}. */
  private final long[] losers;

  private RunMerger(int size) {
    indexMask = -1L >>> Long.numberOfLeadingZeros(size);
    losers = new long[size];
  }

  /** The sources of {@code parts} are runs. Heights that two parts share are taken once. */
  static void mergeParts(List<Part> parts, RunWriter writer) throws IOException {
    try (RunMerger merger = new RunMerger(parts.size())) {
      long firstHeight = 0;
      for (Part part : parts) {
        long lastHeight = part.range().getLastHeight();
        merger.cursors.add(new Cursor(((Run) part.source()).openReader(), firstHeight, lastHeight));
        firstHeight = lastHeight + 1;
      }
      merger.writeKeys(writer);
    }
  }

  @Override
  public void close() throws IOException {
    for (Cursor cursor : cursors) {
      cursor.reader.close();
    }
  }

  private void writeKeys(RunWriter writer) throws IOException {
    for (long winner = findWinner(1); !isEnd(winner); ) {
      int index = (int) (winner & indexMask);
      Cursor cursor = cursors.get(index);
      writer.appendKey(cursor.keys, cursor.index);
      winner = advanceCursor(index);
      for (int node = (losers.length + index) / 2; node > 0; node /= 2) {
        winner = compareTags(node, winner, losers[node]);
      }
    }
  }

  /** Reads the first key of each cursor below {@code node}. */
  private long findWinner(int node) throws IOException {
    return node >= losers.length
        ? advanceCursor(node - losers.length)
        : compareTags(node, findWinner(2 * node), findWinner(2 * node + 1));
  }

  private long advanceCursor(int index) throws IOException {
    return (cursors.get(index).advanceKey() & ~indexMask) | index;
  }

  /** Stores the loser at {@code node}, and returns the winner. A branch would be mispredicted. */
  private long compareTags(int node, long first, long second) {
    long difference = second - first;
    if ((first ^ second) <= indexMask && !isEnd(first)) {
      difference = -(long) compareKeys(first, second);
    }
    long exchange = (first ^ second) & (difference >> (Long.SIZE - 1));
    losers[node] = second ^ exchange;
    return first ^ exchange;
  }

  private int compareKeys(long firstTag, long secondTag) {
    Cursor cursor = cursors.get((int) (firstTag & indexMask));
    Cursor other = cursors.get((int) (secondTag & indexMask));
    return cursor.keys.compareKey(cursor.index, other.keys, other.index);
  }

  /** No key has this prefix, because no bank has the highest namespace. */
  private boolean isEnd(long tag) {
    return (tag | indexMask) == END_PREFIX;
  }
}
