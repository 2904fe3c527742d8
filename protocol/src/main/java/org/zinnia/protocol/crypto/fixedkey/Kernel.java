package org.zinnia.protocol.crypto.fixedkey;

import org.zinnia.protocol.crypto.curve.Point;

/** The two expensive steps of verification, for one group of signatures. Not thread-safe. */
public interface Kernel {
  /** Returns the largest number of signatures in a group. */
  int getGroupSize();

  /**
   * Computes SHA-512 of {@code count} concatenated inputs. Each digest is written as eight
   * little-endian words.
   */
  void hashInputs(byte[] inputs, int inputLength, int count, long[] digests);

  /**
   * Evaluates the combs of {@code count} signatures into {@code sums}, from {@code firstSum}.
   *
   * @param references for each signature, block and column, in that order, as {@link Comb} defines
   */
  void sumEntries(TableStore tables, int[] references, int count, Point[] sums, int firstSum);
}
