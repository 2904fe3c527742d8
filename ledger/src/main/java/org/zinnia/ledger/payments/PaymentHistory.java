package org.zinnia.ledger.payments;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.IndexUnavailableException;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.entry.Batch;

/**
 * The keys of the ledger's own branch: the {@link PaymentIndex} up to the indexed height, and
 * {@link RecentKeys} above their floor. Ids can be decided while the two leave no gap above the
 * forgotten height.
 */
public final class PaymentHistory {
  private final RecentKeys recentKeys;
  private @Nullable PaymentIndex index;

  /** Up to this height, the chain of {@link #index} is the ledger's branch. */
  private long indexedHeight;

  private boolean retainsUnindexedKeys;

  /** The table as of {@link #winnerHeight}, during a replay that was prepared ahead. */
  private @Nullable RecentKeys winnerKeys;

  private long winnerHeight;

  /** Starts after the block at {@code height}, without an index. */
  public PaymentHistory(KeyTableLimits limits, long height) {
    this(new RecentKeys(limits, height));
  }

  private PaymentHistory(RecentKeys recentKeys) {
    this.recentKeys = recentKeys;
  }

  public PaymentHistory createCopy() {
    PaymentHistory copy = new PaymentHistory(recentKeys.createCopy());
    copy.index = index;
    copy.indexedHeight = indexedHeight;
    return copy;
  }

  public RecentKeys getRecentKeys() {
    return recentKeys;
  }

  public void setIndex(PaymentIndex newIndex) {
    index = newIndex;
  }

  public void setIndexedHeight(long height) {
    indexedHeight = height;
  }

  public void retainUnindexedKeys() {
    retainsUnindexedKeys = true;
  }

  /**
   * With {@code isBounded}, this can open a gap instead of letting the table grow. So can an undo
   * that lowers {@code forgottenHeight}. {@link #retainUnindexedKeys} prevents both.
   */
  public void evictKeys(long forgottenHeight, boolean isBounded) {
    if (retainsUnindexedKeys) {
      recentKeys.evictKeys(indexedHeight, false);
    } else {
      recentKeys.evictKeys(Math.max(indexedHeight, forgottenHeight), isBounded);
    }
  }

  /** The replay above {@code height} puts its keys into {@code reservation}. */
  public void beginReplay(long height, @Nullable KeyReservation reservation) {
    winnerKeys = recentKeys.createCopy();
    winnerHeight = height;
    recentKeys.setReservation(reservation);
  }

  public void endReplay() {
    winnerKeys = null;
    recentKeys.endReservation();
  }

  /** Returns a search of the winner's keys for the batches of one replay block, for any thread. */
  public Function<List<Batch>, WinnerHits> prepareWinnerSearch(long forgottenHeight) {
    RecentKeys table = winnerKeys == null ? null : winnerKeys.createCopy();
    long height = winnerHeight;
    return batches ->
        table == null
            ? WinnerHits.NONE
            : WinnerHits.search(table, batches, forgottenHeight, height);
  }

  /** Takes note that the blocks above {@code height} have been undone. */
  public void removeKeysAbove(long height) {
    recentKeys.removeKeysAbove(height);
    indexedHeight = Math.min(indexedHeight, height);
  }

  public boolean canDecideIds(long forgottenHeight) {
    return recentKeys.getFloorHeight() <= forgottenHeight
        || (index != null
            && recentKeys.getFloorHeight() <= indexedHeight
            && index.getStatus().isComplete(forgottenHeight));
  }

  /** Returns a task for any thread. */
  public Supplier<StoreRead<BatchLookup>> prepareLookup(Batch batch, long forgottenHeight) {
    PaymentIndex source = index;
    long maximumHeight = indexedHeight;
    return () ->
        source == null
            ? new StoreRead.Unavailable<>(
                StoreRead.Cause.NOT_BACKFILLED, "the ledger has no payment index")
            : source.lookUpBatch(batch, forgottenHeight + 1, maximumHeight);
  }

  /** Returns whether {@code lookup} and the table have every key that is not forgotten. */
  public boolean isLookupUsable(@Nullable BatchLookup lookup, long forgottenHeight) {
    return recentKeys.getFloorHeight() <= forgottenHeight || isBelowTable(lookup, forgottenHeight);
  }

  /** Returns whether the table has the entry's payment id. The index can have it otherwise. */
  public boolean isIdRecent(Batch batch, int entryIndex, long forgottenHeight) {
    return recentKeys.hasIdAbove(batch, entryIndex, forgottenHeight);
  }

  /**
   * Returns the verdicts for the next block. It reads the index for each batch whose lookup is not
   * usable, and throws {@link IndexUnavailableException} if that does not help.
   */
  public PaymentVerdicts createVerdicts(
      List<Batch> batches,
      List<@Nullable BatchLookup> lookups,
      WinnerHits winnerHits,
      long forgottenHeight) {
    if (lookups.size() != batches.size()) {
      throw new IllegalArgumentException(
          lookups.size() + " lookups for " + batches.size() + " batches");
    }
    List<@Nullable BatchLookup> usableLookups = new ArrayList<>(batches.size());
    for (int batchIndex = 0; batchIndex < batches.size(); batchIndex++) {
      usableLookups.add(
          selectLookup(batches.get(batchIndex), lookups.get(batchIndex), forgottenHeight));
    }
    return new LookupVerdicts(batches, usableLookups, winnerHits, recentKeys, forgottenHeight);
  }

  private @Nullable BatchLookup selectLookup(
      Batch batch, @Nullable BatchLookup given, long forgottenHeight) {
    if (isBelowTable(given, forgottenHeight)) {
      return given;
    }
    if (recentKeys.getFloorHeight() <= forgottenHeight
        || IntStream.range(0, batch.getEntryCount()).allMatch(batch::hasSequence)) {
      return null;
    }
    StoreRead<BatchLookup> read = prepareLookup(batch, forgottenHeight).get();
    if (read instanceof StoreRead.Unavailable<BatchLookup> unavailable) {
      throw new IndexUnavailableException(unavailable.description());
    }
    BatchLookup lookup = read.getIfPresent();
    if (!isBelowTable(lookup, forgottenHeight)) {
      throw new IndexUnavailableException(
          "the payment index lacks this branch's blocks up to height "
              + recentKeys.getFloorHeight());
    }
    return lookup;
  }

  /** Returns whether {@code lookup} is of this branch, and covers what the table does not. */
  private boolean isBelowTable(@Nullable BatchLookup lookup, long forgottenHeight) {
    return lookup != null
        && index != null
        && lookup.minimumHeight() <= forgottenHeight + 1
        && lookup.coveredHeight() >= recentKeys.getFloorHeight()
        && lookup.coveredHeight() <= indexedHeight
        && index.isCurrent(lookup);
  }
}
