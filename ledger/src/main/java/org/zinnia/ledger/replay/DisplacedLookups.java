package org.zinnia.ledger.replay;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.entry.Batch;

/**
 * What the payment index has for the displaced entries, up to a block below the fork. That is known
 * before the winner, and usually nothing. The ledger decides whether each answer is usable.
 */
public final class DisplacedLookups {
  private final PaymentIndex paymentIndex;
  private final long minimumHeight;
  private final long coveredHeight;

  /** By {@link ReplayBlock} address. */
  private final Long2LongOpenHashMap idHeights = new Long2LongOpenHashMap();

  private final Long2LongOpenHashMap referenceHeights = new Long2LongOpenHashMap();

  /** That of the first answer, so that a rollback since then invalidates all. */
  private long generation = Long.MAX_VALUE;

  private boolean hasFailed;

  /** Both bounds are inclusive. */
  public DisplacedLookups(PaymentIndex paymentIndex, long minimumHeight, long coveredHeight) {
    this.paymentIndex = paymentIndex;
    this.minimumHeight = minimumHeight;
    this.coveredHeight = coveredHeight;
    idHeights.defaultReturnValue(BatchLookup.ABSENT);
    referenceHeights.defaultReturnValue(BatchLookup.ABSENT);
  }

  /** Looks up a batch of a displaced block, whose first entry has {@code firstAddress}. */
  void addBatch(Batch batch, long firstAddress) {
    if (hasFailed || batch.isLegacy()) {
      return;
    }
    if (!(paymentIndex.lookUpBatch(batch, minimumHeight, coveredHeight)
            instanceof StoreRead.Present<BatchLookup>(BatchLookup lookup))
        || lookup.coveredHeight() != coveredHeight) {
      hasFailed = true;
      return;
    }
    generation = Math.min(generation, lookup.generation());
    addHeights(lookup.idHeights(), firstAddress, idHeights);
    addHeights(lookup.referenceHeights(), firstAddress, referenceHeights);
  }

  /** Returns null if the index could not answer. Every displaced batch must have been added. */
  @Nullable BatchLookup createLookup(ReplayBlock block, int firstPosition, int entryCount) {
    return hasFailed || generation == Long.MAX_VALUE
        ? null
        : new BatchLookup(
            minimumHeight,
            coveredHeight,
            generation,
            selectHeights(idHeights, block, firstPosition, entryCount),
            selectHeights(referenceHeights, block, firstPosition, entryCount));
  }

  private static void addHeights(long[] heights, long firstAddress, Long2LongOpenHashMap target) {
    for (int index = 0; index < heights.length; index++) {
      if (heights[index] != BatchLookup.ABSENT) {
        target.put(firstAddress + index, heights[index]);
      }
    }
  }

  private static long[] selectHeights(
      Long2LongOpenHashMap source, ReplayBlock block, int firstPosition, int entryCount) {
    long[] heights = new long[entryCount];
    Arrays.setAll(heights, index -> source.get(block.getAddress(firstPosition + index)));
    return heights;
  }
}
