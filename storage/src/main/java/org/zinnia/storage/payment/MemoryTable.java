package org.zinnia.storage.payment;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.zinnia.protocol.block.FullBlock;

/**
 * A hash table of the keys of the newest blocks. One thread adds to it. It never moves or removes a
 * key within an array, so any thread can read a snapshot meanwhile.
 *
 * <p>A saved table passes its arrays on to a later one. They live for seconds, so new ones would
 * fill the old generation. See journal/payment-id-latency.md.
 */
final class MemoryTable {
  private static final int MINIMUM_SLOT_COUNT = 16;

  /** {@code slots} can have later keys than {@code keys}, which a lookup skips. */
  @SuppressWarnings("ArrayRecordComponent")
  record Snapshot(MemoryTable table, KeyList keys, int[] slots) implements KeySource {
    @Override
    public long getKeyCount() {
      return keys.getSize();
    }

    @Override
    public void findKeys(KeyQuery query, long maximumHeight) {
      int mask = slots.length - 1;
      // Without a branch on the loaded slot, the cache misses of consecutive keys overlap.
      for (int index = 0; index < query.hashes.length; index++) {
        query.loadedWords[index] = slots[(int) query.hashes[index] & mask];
      }
      for (int index = 0; index < query.hashes.length; index++) {
        if (query.loadedWords[index] != 0 && query.positions[index] == KeyQuery.ABSENT) {
          query.positions[index] = findPosition(query, index, maximumHeight);
        }
      }
    }

    /** Call it after {@link #findKeys}, whose positions are invalid if it returns true. */
    boolean isRecycled() {
      VarHandle.acquireFence();
      return table.isRecycled;
    }

    private long findPosition(KeyQuery query, int queryIndex, long maximumHeight) {
      long hash = query.hashes[queryIndex];
      int mask = slots.length - 1;
      long position = KeyQuery.ABSENT;
      int value;
      for (int slot = (int) hash & mask; (value = slots[slot]) != 0; slot = slot + 1 & mask) {
        int index = (value & mask) - 1;
        if ((value & ~mask) == getFingerprint(hash, mask)
            && index < keys.getSize()
            && keys.hasSameKey(index, query.keys, queryIndex)
            && keys.getHeight(index) <= maximumHeight) {
          position = Math.max(position, keys.getPosition(index));
        }
      }
      return position;
    }
  }

  private final KeyHasher hasher;
  private final KeyList keys;

  /** Zero, or a fingerprint in the high bits and a key's index plus one. At most half are used. */
  private int[] slots;

  private volatile boolean isRecycled;

  /** Takes over {@code keys}. */
  MemoryTable(KeyHasher hasher, KeyList keys, int expectedKeyCount) {
    this.hasher = hasher;
    this.keys = keys;
    slots = createSlots(Math.max(expectedKeyCount, keys.getSize()));
    insertKeys(0);
  }

  private MemoryTable(KeyHasher hasher, KeyList keys, int[] slots) {
    this.hasher = hasher;
    this.keys = keys;
    this.slots = slots;
  }

  /**
   * Returns an empty table with the arrays of this one, which the current view must not contain.
   */
  MemoryTable recycleArrays() {
    isRecycled = true;
    // A lookup that reads a changed array also reads the flag.
    VarHandle.releaseFence();
    Arrays.fill(slots, 0);
    keys.clear();
    return new MemoryTable(hasher, keys, slots);
  }

  int getKeyCount() {
    return keys.getSize();
  }

  void addBlock(FullBlock block) {
    int firstIndex = keys.getSize();
    keys.addBlock(block);
    if (2 * keys.getSize() > slots.length) {
      slots = createSlots(keys.getSize());
      firstIndex = 0;
    }
    insertKeys(firstIndex);
  }

  Snapshot createSnapshot() {
    return new Snapshot(this, keys.createSnapshot(), slots);
  }

  private void insertKeys(int firstIndex) {
    int mask = slots.length - 1;
    int index = firstIndex;
    for (long hash : hasher.hashKeys(keys, firstIndex)) {
      int slot = (int) hash & mask;
      while (slots[slot] != 0) {
        slot = slot + 1 & mask;
      }
      slots[slot] = getFingerprint(hash, mask) | ++index;
    }
  }

  private static int[] createSlots(int keyCount) {
    return new int[Math.max(MINIMUM_SLOT_COUNT, 4 * Integer.highestOneBit(keyCount))];
  }

  private static int getFingerprint(long hash, int mask) {
    return (int) (hash >>> Integer.SIZE) & ~mask;
  }
}
