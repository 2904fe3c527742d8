package org.zinnia.ledger.payments;

import java.security.SecureRandom;
import java.util.Arrays;
import org.zinnia.ledger.api.KeyTableLimits;

/**
 * Keys in the order of their heights, with a hash table over them. A key is 16 bytes and a scope.
 *
 * <p>The table uses open addressing with linear probing. Only the last row can be removed, which
 * restores its slot exactly, so there are no tombstones.
 */
final class KeySegment {
  private static final int ROW_MASK = KeyTableLimits.MAXIMUM_SEGMENT_CAPACITY - 1;
  private static final int SCOPE_BITS = 10;
  private static final int SCOPE_MASK = (1 << SCOPE_BITS) - 1;

  /** A row has the key's two words, and the height with the scope. */
  private static final int ROW_LENGTH = 3;

  /** Senders must not know them, or they could force collisions. They change no result. */
  private static final long[] SEEDS = new SecureRandom().longs(4).toArray();

  private static final long HIGH_SEED = SEEDS[0];
  private static final long LOW_SEED = SEEDS[1];
  private static final long PRODUCT_SEED = SEEDS[2];
  private static final long SCOPE_SEED = SEEDS[3];

  private final long[] rows;

  /** For each row, the earlier value of its slot: an older row with the same key, or 0. */
  private final int[] replacedSlots;

  /** A slot is 0, or a part of the hash and a row. At most half of them are used. */
  private final int[] slots;

  private int rowCount;

  /** Whether several tables have this segment, so that none may change it. */
  private boolean isShared;

  /** {@code capacity} is a power of two up to {@link KeyTableLimits#MAXIMUM_SEGMENT_CAPACITY}. */
  KeySegment(int capacity) {
    rows = new long[capacity * ROW_LENGTH];
    replacedSlots = new int[capacity];
    slots = new int[2 * capacity];
  }

  private KeySegment(KeySegment original) {
    rows = original.rows.clone();
    replacedSlots = original.replacedSlots.clone();
    slots = original.slots.clone();
    rowCount = original.rowCount;
  }

  static long computeHash(int scope, long high, long low) {
    long product = foldProduct(high ^ HIGH_SEED, low ^ LOW_SEED);
    return foldProduct(product ^ PRODUCT_SEED, scope ^ SCOPE_SEED);
  }

  void markShared() {
    isShared = true;
  }

  boolean isShared() {
    return isShared;
  }

  KeySegment createCopy() {
    return new KeySegment(this);
  }

  KeySegment createLargerCopy() {
    KeySegment copy = new KeySegment(2 * getCapacity());
    for (int row = 0; row < rowCount; row++) {
      copy.addKey(getScope(row), getHigh(row), getLow(row), getHeight(row));
    }
    return copy;
  }

  int getCapacity() {
    return replacedSlots.length;
  }

  boolean isEmpty() {
    return rowCount == 0;
  }

  boolean isFull() {
    return rowCount == getCapacity();
  }

  /** The segment must not be empty. */
  long getLastHeight() {
    return getHeight(rowCount - 1);
  }

  /** Returns the highest height of the key, or -1. */
  long findHeight(long hash, int scope, long high, long low) {
    int value = slots[findSlot(hash, scope, high, low)];
    return value == 0 ? -1 : getHeight(value & ROW_MASK);
  }

  /** Reads the first slot of {@code hash}, so that it is in the cache for a search. */
  int loadSlot(long hash) {
    return slots[(int) hash & (slots.length - 1)];
  }

  void addKey(int scope, long high, long low, long height) {
    long hash = computeHash(scope, high, low);
    int slot = findSlot(hash, scope, high, low);
    int row = rowCount++;
    rows[row * ROW_LENGTH] = high;
    rows[row * ROW_LENGTH + 1] = low;
    rows[row * ROW_LENGTH + 2] = height << SCOPE_BITS | scope;
    replacedSlots[row] = slots[slot];
    slots[slot] = getFingerprint(hash) | row;
  }

  void removeLastKey() {
    int row = --rowCount;
    long hash = computeHash(getScope(row), getHigh(row), getLow(row));
    slots[findSlot(hash, getScope(row), getHigh(row), getLow(row))] = replacedSlots[row];
  }

  void clear() {
    Arrays.fill(slots, 0);
    rowCount = 0;
  }

  /** Returns the key's slot, or the empty one that it would take. */
  private int findSlot(long hash, int scope, long high, long low) {
    int mask = slots.length - 1;
    int fingerprint = getFingerprint(hash);
    for (int slot = (int) hash & mask; ; slot = (slot + 1) & mask) {
      int value = slots[slot];
      int row = value & ROW_MASK;
      if (value == 0
          || (value - row == fingerprint
              && getLow(row) == low
              && getHigh(row) == high
              && getScope(row) == scope)) {
        return slot;
      }
    }
  }

  private long getHigh(int row) {
    return rows[row * ROW_LENGTH];
  }

  private long getLow(int row) {
    return rows[row * ROW_LENGTH + 1];
  }

  private int getScope(int row) {
    return (int) rows[row * ROW_LENGTH + 2] & SCOPE_MASK;
  }

  private long getHeight(int row) {
    return rows[row * ROW_LENGTH + 2] >>> SCOPE_BITS;
  }

  /** The sign bit marks a used slot. */
  private static int getFingerprint(long hash) {
    return ((int) (hash >>> Integer.SIZE) | Integer.MIN_VALUE) & ~ROW_MASK;
  }

  private static long foldProduct(long first, long second) {
    return Math.unsignedMultiplyHigh(first, second) ^ (first * second);
  }
}
