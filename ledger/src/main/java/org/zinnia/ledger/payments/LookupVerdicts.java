package org.zinnia.ledger.payments;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.protocol.entry.Batch;

/** Takes the blocks that a batch's lookup covers from it, and the newer ones from the table. */
final class LookupVerdicts implements PaymentVerdicts {
  private final List<Batch> batches;
  private final List<@Nullable BatchLookup> lookups;
  private final WinnerHits winnerHits;
  private final RecentKeys recentKeys;
  private final long forgottenHeight;
  private int nextBatchIndex;

  /** The position after the selected batch's last entry. */
  private int endPosition;

  private @Nullable BatchLookup lookup;

  /** The table decides the selected batch's keys above this height. */
  private long coveredHeight;

  LookupVerdicts(
      List<Batch> batches,
      List<@Nullable BatchLookup> lookups,
      WinnerHits winnerHits,
      RecentKeys recentKeys,
      long forgottenHeight) {
    this.batches = batches;
    this.lookups = lookups;
    this.winnerHits = winnerHits;
    this.recentKeys = recentKeys;
    this.forgottenHeight = forgottenHeight;
  }

  @Override
  public boolean isIdUsed(Batch batch, int index, int position) {
    selectBatch(position);
    return (lookup != null && lookup.idHeights()[index] > forgottenHeight)
        || winnerHits.isIdUsed(position)
        || recentKeys.hasIdAbove(batch, index, coveredHeight);
  }

  @Override
  public boolean isReferencePaid(Batch batch, int index, int position) {
    selectBatch(position);
    return (lookup != null && lookup.referenceHeights()[index] > forgottenHeight)
        || winnerHits.isReferencePaid(position)
        || recentKeys.hasReferenceAbove(batch, index, coveredHeight);
  }

  @Override
  public void beginBatch(Batch batch) {
    winnerHits.moveHashes(batch, recentKeys);
  }

  @Override
  public int skipUsedIds(int position) {
    return winnerHits.skipUsedIds(position);
  }

  private void selectBatch(int position) {
    while (position >= endPosition) {
      lookup = lookups.get(nextBatchIndex);
      endPosition += batches.get(nextBatchIndex++).getEntryCount();
      coveredHeight =
          Math.max(
              Math.max(forgottenHeight, winnerHits.getWinnerHeight()),
              lookup == null ? 0 : lookup.coveredHeight());
    }
  }
}
