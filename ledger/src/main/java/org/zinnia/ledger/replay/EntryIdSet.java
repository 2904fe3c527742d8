package org.zinnia.ledger.replay;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * A set of gateways' sequence numbers, as bitmaps of 64 numbers. A gateway's numbers are dense, so
 * the set stays in the processor's cache while a whole branch is compared with it.
 */
final class EntryIdSet {
  private final Long2ObjectOpenHashMap<Long2LongOpenHashMap> bitmaps =
      new Long2ObjectOpenHashMap<>();
  private final long seed;
  private long size;

  /** Senders must not have known {@code seed}, or they could force collisions. */
  EntryIdSet(long seed) {
    this.seed = seed;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void addEntry(int gatewayId, long sequence) {
    Long2LongOpenHashMap words =
        bitmaps.computeIfAbsent(createKey(gatewayId), (long _) -> new Long2LongOpenHashMap(2));
    long key = createKey(sequence >>> 6);
    long word = words.get(key);
    size += ~word >>> sequence & 1;
    words.put(key, word | 1L << sequence);
  }

  /** Returns whether the set had the entry. */
  boolean removeEntry(int gatewayId, long sequence) {
    Long2LongOpenHashMap words = bitmaps.get(createKey(gatewayId));
    long key = createKey(sequence >>> 6);
    long word = words == null ? 0 : words.get(key);
    if (words == null || (word >>> sequence & 1) == 0) {
      return false;
    }
    words.put(key, word & ~(1L << sequence));
    size--;
    return true;
  }

  void clear() {
    bitmaps.clear();
    bitmaps.trim();
    size = 0;
  }

  /** The function is a bijection, so distinct values have distinct keys. */
  private long createKey(long value) {
    return HashCommon.murmurHash3(value + seed);
  }
}
