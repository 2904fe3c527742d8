package org.zinnia.node.gateway.submit;

import it.unimi.dsi.fastutil.HashCommon;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Ids;

/**
 * The pending entries by {@link EntryKey}: a hash table that chains the entries themselves. Every
 * entry of every committed block is looked up here, so a lookup allocates nothing. Not thread-safe.
 */
final class PendingIndex {
  private static final int MINIMUM_BUCKET_COUNT = 1_024;
  private static final int BANK_SLOT_COUNT = 256;

  /** Senders choose their ids, so they must not know the hash function. */
  private final long seed = new SecureRandom().nextLong();

  private @Nullable PendingEntry[] buckets = new PendingEntry[MINIMUM_BUCKET_COUNT];
  private int entryCount;

  /** Most entries of a block are of banks without any pending entry, and need no hash. */
  private final int[] entryCountsByBankSlot = new int[BANK_SLOT_COUNT];

  /** Returns the first entry with the key of this id of {@code gatewayId}, or null. */
  @Nullable PendingEntry findFirst(int gatewayId, long idHigh, long idLow) {
    if (entryCountsByBankSlot[getBankSlot(gatewayId)] == 0) {
      return null;
    }
    int owner = getOwner(gatewayId, idHigh);
    return findInChain(buckets[getBucket(owner, idHigh, idLow)], owner, idHigh, idLow);
  }

  @Nullable PendingEntry findFirst(PendingEntry entry) {
    return findFirst(entry.group.gatewayId, entry.idHigh, entry.idLow);
  }

  /** Returns the next entry with the same key, or null. Call it before {@code entry} is removed. */
  @Nullable PendingEntry findNext(PendingEntry entry) {
    return findInChain(entry.next, getOwner(entry), entry.idHigh, entry.idLow);
  }

  void addEntry(PendingEntry entry) {
    entryCountsByBankSlot[getBankSlot(entry.group.gatewayId)]++;
    if (++entryCount > buckets.length) {
      resizeTable(4 * buckets.length);
    }
    linkEntry(entry);
  }

  void removeEntry(PendingEntry entry) {
    int bucket = getBucket(getOwner(entry), entry.idHigh, entry.idLow);
    PendingEntry previous = Objects.requireNonNull(buckets[bucket]);
    if (previous == entry) {
      buckets[bucket] = entry.next;
    } else {
      while (previous.next != entry) {
        previous = Objects.requireNonNull(previous.next);
      }
      previous.next = entry.next;
    }
    entry.next = null;
    entryCount--;
    entryCountsByBankSlot[getBankSlot(entry.group.gatewayId)]--;
  }

  List<PendingEntry> listEntries(Predicate<PendingEntry> filter) {
    List<PendingEntry> entries = new ArrayList<>();
    for (PendingEntry first : buckets) {
      for (PendingEntry entry = first; entry != null; entry = entry.next) {
        if (filter.test(entry)) {
          entries.add(entry);
        }
      }
    }
    return entries;
  }

  /** Frees the buckets that an earlier burst has needed. */
  void trimTable() {
    if (buckets.length > MINIMUM_BUCKET_COUNT && entryCount < buckets.length / 16) {
      resizeTable(buckets.length / 4);
    }
  }

  private void resizeTable(int bucketCount) {
    List<PendingEntry> entries = listEntries(_ -> true);
    buckets = new PendingEntry[bucketCount];
    entries.forEach(this::linkEntry);
  }

  private void linkEntry(PendingEntry entry) {
    int bucket = getBucket(getOwner(entry), entry.idHigh, entry.idLow);
    entry.next = buckets[bucket];
    buckets[bucket] = entry;
  }

  private int getBucket(int owner, long idHigh, long idLow) {
    long hash = HashCommon.murmurHash3(HashCommon.murmurHash3(seed + idHigh) + idLow);
    return (int) HashCommon.murmurHash3(hash + owner) & (buckets.length - 1);
  }

  private static @Nullable PendingEntry findInChain(
      @Nullable PendingEntry first, int owner, long idHigh, long idLow) {
    PendingEntry entry = first;
    while (entry != null
        && (entry.idLow != idLow || entry.idHigh != idHigh || getOwner(entry) != owner)) {
      entry = entry.next;
    }
    return entry;
  }

  /** A skipped entry can name any gateway. */
  private static int getBankSlot(int gatewayId) {
    return Ids.getGatewayBank(gatewayId) & (BANK_SLOT_COUNT - 1);
  }

  private static int getOwner(PendingEntry entry) {
    return getOwner(entry.group.gatewayId, entry.idHigh);
  }

  /** Returns {@link EntryKey#owner}. */
  private static int getOwner(int gatewayId, long idHigh) {
    return idHigh == 0 ? gatewayId : Ids.getGatewayBank(gatewayId);
  }
}
