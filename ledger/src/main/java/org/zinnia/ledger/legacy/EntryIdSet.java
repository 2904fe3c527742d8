package org.zinnia.ledger.legacy;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A set of gateways' sequence numbers, as bitmaps of 64 numbers. A gateway's numbers are dense, so
 * the set stays in the processor's cache while a whole branch is compared with it.
 */
final class EntryIdSet {
  /** A slot has the gateway id with {@link #USED_BIT}, the bitmap's index, and the bitmap. */
  private static final int SLOT_LENGTH = 3;

  private static final long USED_BIT = 1L << Integer.SIZE;
  private static final int INITIAL_SLOT_COUNT = 2;

  private final long seed;

  /** Open addressing with linear probing. At most half of the slots are used. */
  private long[] slots = new long[INITIAL_SLOT_COUNT * SLOT_LENGTH];

  private int slotCount = INITIAL_SLOT_COUNT;
  private int usedSlotCount;
  private long size;

  /** Senders must not have known {@code seed}, or they could force collisions. */
  EntryIdSet(long seed) {
    this.seed = seed;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void addEntry(int gatewayId, long sequence) {
    if (2 * (usedSlotCount + 1) > slotCount) {
      growTable();
    }
    int offset = findSlot(createKey(gatewayId), sequence >>> 6);
    usedSlotCount += slots[offset] == 0 ? 1 : 0;
    size += ~slots[offset + 2] >>> sequence & 1;
    slots[offset] = createKey(gatewayId);
    slots[offset + 1] = sequence >>> 6;
    slots[offset + 2] |= 1L << sequence;
  }

  /** Returns whether the set had the entry. */
  boolean removeEntry(int gatewayId, long sequence) {
    int offset = findSlot(createKey(gatewayId), sequence >>> 6);
    if ((slots[offset + 2] >>> sequence & 1) == 0) {
      return false;
    }
    slots[offset + 2] &= ~(1L << sequence);
    size--;
    return true;
  }

  void clear() {
    slots = new long[INITIAL_SLOT_COUNT * SLOT_LENGTH];
    slotCount = INITIAL_SLOT_COUNT;
    usedSlotCount = 0;
    size = 0;
  }

  /** Returns the offset of the bitmap's slot, or of the empty slot that it would take. */
  private int findSlot(long key, long bitmapIndex) {
    int slot = (int) HashCommon.murmurHash3(HashCommon.murmurHash3(seed + key) + bitmapIndex);
    for (; ; slot++) {
      int offset = (slot & (slotCount - 1)) * SLOT_LENGTH;
      if (slots[offset] == 0 || (slots[offset] == key && slots[offset + 1] == bitmapIndex)) {
        return offset;
      }
    }
  }

  private void growTable() {
    long[] oldSlots = slots;
    slotCount *= 2;
    slots = new long[Math.multiplyExact(slotCount, SLOT_LENGTH)];
    for (int offset = 0; offset < oldSlots.length; offset += SLOT_LENGTH) {
      if (oldSlots[offset] != 0) {
        int target = findSlot(oldSlots[offset], oldSlots[offset + 1]);
        System.arraycopy(oldSlots, offset, slots, target, SLOT_LENGTH);
      }
    }
  }

  private static long createKey(int gatewayId) {
    return USED_BIT | Integer.toUnsignedLong(gatewayId);
  }
}
