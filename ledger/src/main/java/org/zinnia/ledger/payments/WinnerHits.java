package org.zinnia.ledger.payments;

import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import org.zinnia.protocol.entry.Batch;

/**
 * Which entries of one replay block have a key in the winner's part of the table. That part does
 * not change during the replay, so another thread can search it while earlier blocks execute.
 */
public final class WinnerHits {
  public static final WinnerHits NONE = new WinnerHits(0);

  private static final int PREFETCH_ENTRY_COUNT = RecentKeys.PREFETCH_ENTRY_COUNT;

  private final long winnerHeight;
  private final BitSet usedIds = new BitSet();
  private final BitSet paidReferences = new BitSet();

  private final IdentityHashMap<Batch, long[]> hashesByBatch = new IdentityHashMap<>();

  private WinnerHits(long winnerHeight) {
    this.winnerHeight = winnerHeight;
  }

  /** {@code table} has no key above {@code winnerHeight}, and no other thread uses it. */
  static WinnerHits search(
      RecentKeys table, List<Batch> batches, long forgottenHeight, long winnerHeight) {
    WinnerHits hits = new WinnerHits(winnerHeight);
    int position = 0;
    for (Batch batch : batches) {
      hits.hashesByBatch.put(batch, table.hashKeys(batch));
      for (int start = 0; start < batch.getEntryCount(); start += PREFETCH_ENTRY_COUNT) {
        int end = Math.min(batch.getEntryCount(), start + PREFETCH_ENTRY_COUNT);
        table.prefetchKeys(batch, table.skipRepeatedIds(batch, start, end), end);
        for (int index = start; index < end; index++, position++) {
          if (table.hasIdAbove(batch, index, forgottenHeight)) {
            hits.usedIds.set(position);
          } else if (table.hasReferenceAbove(batch, index, forgottenHeight)) {
            hits.paidReferences.set(position);
          }
        }
      }
    }
    return hits;
  }

  /** Saves {@code table} the hashing of a searched batch, once. */
  void moveHashes(Batch batch, RecentKeys table) {
    long[] hashes = hashesByBatch.isEmpty() ? null : hashesByBatch.remove(batch);
    if (hashes != null) {
      table.setHashes(batch, hashes);
    }
  }

  /** Returns the height up to which the table needs no further search. */
  long getWinnerHeight() {
    return winnerHeight;
  }

  boolean isIdUsed(int position) {
    return usedIds.get(position);
  }

  /** The result is undefined for an entry whose id is used, or that has no reference. */
  boolean isReferencePaid(int position) {
    return paidReferences.get(position);
  }

  int skipUsedIds(int position) {
    return usedIds.nextClearBit(position);
  }
}
