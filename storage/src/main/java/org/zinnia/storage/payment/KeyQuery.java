package org.zinnia.storage.payment;

import java.util.Arrays;

/** The keys of one lookup and the newest position found for each. One thread uses it. */
final class KeyQuery {
  static final long ABSENT = -1;

  final KeyList keys;
  final long[] hashes;
  final long[] positions;

  /** The bits of each hash in the first two words of a filter's block. */
  final long[] filterMasks;

  /** The indexes of the keys that the last filter has passed. */
  final int[] candidates;

  /** Scratch space for one value of each key. */
  final long[] loadedWords;

  KeyQuery(KeyList keys, KeyHasher hasher) {
    this.keys = keys;
    hashes = hasher.hashKeys(keys, 0);
    positions = new long[hashes.length];
    Arrays.fill(positions, ABSENT);
    filterMasks = KeyFilter.computeFirstMasks(hashes);
    loadedWords = new long[hashes.length];
    candidates = new int[hashes.length];
  }
}
