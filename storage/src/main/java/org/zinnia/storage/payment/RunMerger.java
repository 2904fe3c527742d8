package org.zinnia.storage.payment;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Merges the keys of consecutive runs with a tree of losers. */
final class RunMerger implements Closeable {
  private static final long END_PREFIX = -1;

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
  private final long[] prefixes;

  /** The cursor that lost at each interior node. Cursor {@code i} is node {@code size + i}. */
  private final int[] losers;

  private RunMerger(int size) {
    prefixes = new long[size];
    losers = new int[size];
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
    for (int index = 0; index < prefixes.length; index++) {
      prefixes[index] = cursors.get(index).advanceKey();
    }
    for (int winner = findWinner(1); prefixes[winner] != END_PREFIX; ) {
      Cursor cursor = cursors.get(winner);
      writer.appendKey(cursor.keys, cursor.index);
      prefixes[winner] = cursor.advanceKey();
      for (int node = (prefixes.length + winner) / 2; node > 0; node /= 2) {
        winner = compareCursors(node, winner, losers[node]);
      }
    }
  }

  private int findWinner(int node) {
    return node >= prefixes.length
        ? node - prefixes.length
        : compareCursors(node, findWinner(2 * node), findWinner(2 * node + 1));
  }

  /** Stores the loser at {@code node}, and returns the winner. A branch would be mispredicted. */
  private int compareCursors(int node, int first, int second) {
    // Clearing the sign makes END_PREFIX the largest value.
    long difference = (prefixes[second] & Long.MAX_VALUE) - (prefixes[first] & Long.MAX_VALUE);
    if (difference == 0) {
      difference = -(long) compareKeys(first, second);
    }
    int exchange = (first ^ second) & (int) (difference >> (Long.SIZE - 1));
    losers[node] = second ^ exchange;
    return first ^ exchange;
  }

  private int compareKeys(int first, int second) {
    if (prefixes[first] == END_PREFIX || prefixes[second] == END_PREFIX) {
      return Long.compareUnsigned(prefixes[first], prefixes[second]);
    }
    Cursor cursor = cursors.get(first);
    Cursor other = cursors.get(second);
    return cursor.keys.compareKey(cursor.index, other.keys, other.index);
  }
}
