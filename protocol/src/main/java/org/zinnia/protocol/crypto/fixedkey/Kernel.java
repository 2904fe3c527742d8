package org.zinnia.protocol.crypto.fixedkey;

/** Computes the points [S]B - [k]A of one batch, a group at a time. Not thread-safe. */
public interface Kernel {
  /** Returns the largest number of signatures in a group. */
  int getGroupSize();

  /** Computes and retains the points of a group. Only a batch's last group may be partial. */
  void computePoints(TableStore tables, SignatureGroup group);

  /**
   * Writes the encodings of the first {@code count} points, as four little-endian words each.
   * Returns false if one has Z = 0.
   */
  boolean encodePoints(int count, long[] encodings);
}
