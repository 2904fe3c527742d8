package org.zinnia.ledger.replay;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;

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

  /**
   * Looks up the displaced block at {@code blockIndex}, whose branch forks at {@code forkHeight}.
   * Its voters have found each id unused and each applied reference unpaid, in all blocks that
   * their branch had not forgotten. So only the heights up to its horizon need the index, unless it
   * has a duplicate.
   */
  void addBlock(FullBlock block, int blockIndex, long forkHeight) {
    long uncheckedHeight =
        forkHeight < coveredHeight
            ? coveredHeight
            : Math.min(coveredHeight, block.getHeader().getHorizon().height());
    int position = 0;
    for (Batch batch : block.batches()) {
      int endPosition = position + batch.getEntryCount();
      boolean isFirst = generation == Long.MAX_VALUE;
      long maximumHeight =
          isFirst || hasDuplicate(block.getOutcomes(), position, endPosition)
              ? coveredHeight
              : uncheckedHeight;
      if (!hasFailed && !batch.isLegacy() && maximumHeight >= minimumHeight) {
        addBatch(batch, ReplayBlock.createAddress(blockIndex, position), maximumHeight);
      }
      position = endPosition;
    }
  }

  /** Returns null if the index could not answer. Every displaced block must have been added. */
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

  private void addBatch(Batch batch, long firstAddress, long maximumHeight) {
    if (!(paymentIndex.lookUpBatch(batch, minimumHeight, maximumHeight)
            instanceof StoreRead.Present<BatchLookup>(BatchLookup lookup))
        || lookup.coveredHeight() != maximumHeight) {
      hasFailed = true;
      return;
    }
    generation = Math.min(generation, lookup.generation());
    addHeights(lookup.idHeights(), firstAddress, idHeights);
    addHeights(lookup.referenceHeights(), firstAddress, referenceHeights);
  }

  private static boolean hasDuplicate(byte[] outcomes, int startPosition, int endPosition) {
    return IntStream.range(startPosition, endPosition)
        .anyMatch(position -> outcomes[position] == Outcome.REJECTED_DUPLICATE_REPAYMENT.getCode());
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
    if (source.isEmpty()) {
      Arrays.fill(heights, BatchLookup.ABSENT);
    } else {
      Arrays.setAll(heights, index -> source.get(block.getAddress(firstPosition + index)));
    }
    return heights;
  }
}
