package org.zinnia.ledger.signature;

import java.util.Set;
import java.util.TreeSet;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;

/**
 * Decides which keys get one of the verifier's precomputed tables, which are never evicted. Each
 * bank has reserved tables. Of the others it gets one only while it holds fewer than remain, so no
 * bank can take more than half of them. This changes no result.
 */
final class KeyTableQuota {
  static final int RESERVED_COUNT = 64;

  private static final int REPLICA_KEY_COUNT = 256;

  private final int capacity;
  private final Set<PublicKey> admittedKeys = new TreeSet<>();
  private final int[] tableCounts = new int[Ids.MAXIMUM_BANK_COUNT];
  private int usedSharedCount;

  KeyTableQuota(int verifierCapacity) {
    capacity = Math.max(0, verifierCapacity - REPLICA_KEY_COUNT);
  }

  /** Returns whether {@code key} has a table or may have one. */
  synchronized boolean admitKey(int bank, int bankCount, PublicKey key) {
    if (admittedKeys.contains(key)) {
      return true;
    }
    int reservedCount = Math.min(RESERVED_COUNT, capacity / 2 / bankCount);
    int sharedCount = tableCounts[bank] - reservedCount;
    if (sharedCount >= 0) {
      if (sharedCount >= capacity - bankCount * reservedCount - usedSharedCount) {
        return false;
      }
      usedSharedCount++;
    }
    tableCounts[bank]++;
    return admittedKeys.add(key);
  }
}
