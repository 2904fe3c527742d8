package org.zinnia.storage.payment;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The keys of one lookup and the newest position found for each. One thread uses it. */
final class KeyQuery {
  static final long ABSENT = -1;

  final KeyList keys;
  final long[] hashes;
  final long[] positions;

  /** The first {@link #selectedCount} are the indexes of the keys that the next run can have. */
  final int[] selectedIndexes;

  /** For each of those, its hash and its {@link KeyFilter#computeFirstMask}. */
  final long[] selectedHashes;

  final long[] selectedMasks;

  /** Scratch space for one word of each key. */
  final long[] loadedWords;

  /** The indexes of the keys that the last run's filter has passed. */
  final int[] candidates;

  int selectedCount = -1;

  /** Of the last group of interleaved filters. */
  @Nullable RowProbe rowProbe;

  private @Nullable SharedFilter selectingFilter;

  /** Read before the selection, which can lack the keys of a run that has joined since. */
  private int selectingGeneration;

  KeyQuery(KeyList keys, KeyHasher hasher) {
    this.keys = keys;
    hashes = hasher.hashKeys(keys, 0);
    positions = new long[hashes.length];
    Arrays.fill(positions, ABSENT);
    selectedIndexes = new int[hashes.length];
    selectedHashes = new long[hashes.length];
    selectedMasks = new long[hashes.length];
    loadedWords = new long[hashes.length];
    candidates = new int[hashes.length];
  }

  /** Selects the keys that pass {@code filter}, or all. Consecutive runs share the result. */
  void selectKeys(@Nullable SharedFilter filter) {
    if (filter == null && selectedCount != hashes.length) {
      selectedCount = 0;
      for (int index = 0; index < hashes.length; index++) {
        selectKey(index);
      }
    } else if (filter != null
        && (!filter.equals(selectingFilter) || filter.getGeneration() != selectingGeneration)) {
      selectingGeneration = filter.getGeneration();
      selectedCount = 0;
      filter.selectKeys(this);
    }
    selectingFilter = filter;
  }

  void selectKey(int index) {
    selectedIndexes[selectedCount] = index;
    selectedHashes[selectedCount] = hashes[index];
    selectedMasks[selectedCount++] = KeyFilter.computeFirstMask(hashes[index]);
  }
}
