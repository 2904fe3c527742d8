package org.zinnia.history.branch;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.history.receipt.BlockKeyIndex;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.EntryKey;

/**
 * Finds what became of the keys of one displaced branch: the first result under each on the
 * committed chain above the fork. An earlier or a later use of a payment id is another payment,
 * because the ledger had forgotten the id in between. Not thread-safe.
 */
public final class SurvivingResults {
  private static final int RECENT_BLOCK_COUNT = 8;

  /** Three replay blocks, which take about 20 MB with their trees. */
  private static final int RECENT_RESULT_COUNT = 3 * LedgerLimits.MAXIMUM_REPLAY_BLOCK_ENTRIES;

  private final ResultReader reader;
  private final int epoch;
  private final long forkHeight;
  private final boolean isBounded;
  private final Function<EntryKey, ResultReader.@Nullable Result> lookup;

  /**
   * The blocks of the last results, newest first. The entries of one displaced block are in few
   * committed blocks, and a search of those costs a hundredth of an index lookup. Each feed has its
   * own, so a full heap must be able to take them.
   */
  private final Deque<SoftReference<BlockResults>> recentBlocks = new ArrayDeque<>();

  private SurvivingResults(
      ResultReader reader,
      DisplacedBranch branch,
      boolean isBounded,
      Function<EntryKey, ResultReader.@Nullable Result> lookup) {
    this.reader = reader;
    epoch = branch.getEpoch();
    forkHeight = branch.getForkHeight();
    this.isBounded = isBounded;
    this.lookup = lookup;
  }

  /** Gives the present results. See {@link ResultReader#requireSurvivingResult}. */
  public static SurvivingResults createCurrent(
      ResultReader reader, DisplacedBranch branch, long forgottenHeight) {
    long forkHeight = branch.getForkHeight();
    return new SurvivingResults(
        reader,
        branch,
        /* isBounded= */ false,
        key -> reader.requireSurvivingResult(key, branch.getEpoch(), forkHeight, forgottenHeight));
  }

  /** Ignores the blocks above {@code endHeight}, and works without the payment index. */
  public static SurvivingResults createBounded(
      ResultReader reader, DisplacedBranch branch, long endHeight) {
    long forkHeight = branch.getForkHeight();
    BlockKeyIndex index =
        BlockKeyIndex.ofCommittedBlocks(reader.getBlocks(), forkHeight, endHeight);
    return new SurvivingResults(
        reader,
        branch,
        /* isBounded= */ true,
        key ->
            key.id().isSequence() || reader.getLocator().getLowestPaymentHeight() <= forkHeight + 1
                ? reader.requireFirstResult(key, forkHeight, endHeight)
                : index.findResult(key, reader));
  }

  ResultReader getReader() {
    return reader;
  }

  /**
   * Like {@link #findResult}, but a present result is null if it executed after the recovery and
   * after the orders of {@code displaced} had expired. That is another order with the same id.
   */
  ResultReader.@Nullable Result findOrderResult(EntryKey key, BlockHeader displaced) {
    return selectOrderResult(findResult(key), displaced);
  }

  /**
   * The same for the key of {@code displaced}. Both branches have a batch's entries in one order,
   * so this first tries the leaf that is as far from the result of {@code last}, an earlier entry
   * of the same block.
   */
  ResultReader.@Nullable Result findOrderResult(
      ResultReader.Result displaced, @Nullable DisplacedEntry last) {
    ResultReader.Result lastResult = last == null ? null : last.current();
    if (last != null && lastResult != null && hasOnlyFirstUses(lastResult.getHeader())) {
      int leafIndex = lastResult.leafIndex() + displaced.leafIndex() - last.previous().leafIndex();
      ResultReader.Result candidate = new ResultReader.Result(lastResult.block(), leafIndex);
      if (leafIndex < candidate.getHeader().resultCount() && candidate.hasSameLeaf(displaced)) {
        return selectOrderResult(candidate, displaced.getHeader());
      }
    }
    return findOrderResult(displaced.getKey(), displaced.getHeader());
  }

  private ResultReader.@Nullable Result selectOrderResult(
      ResultReader.@Nullable Result result, BlockHeader displaced) {
    return result == null || isBounded || !isOfLaterOrder(result, displaced, epoch) ? result : null;
  }

  /**
   * Returns whether {@code result} executed after the change of {@code epoch}, and after the orders
   * of the block that it displaced had expired.
   */
  public static boolean isOfLaterOrder(
      ResultReader.Result result, BlockHeader displaced, int epoch) {
    return result.getHeader().epoch() > epoch
        && result.getHeader().isAfterExpiry(displaced.timestampMillis())
        && !result.getKey().id().isSequence();
  }

  /** A block with a higher horizon can have the second use of an id. */
  private boolean hasOnlyFirstUses(BlockHeader header) {
    return header.getHorizon().height() <= forkHeight;
  }

  /** Returns null only if the key is unused. Throws {@link DataUnavailableException}. */
  public ResultReader.@Nullable Result findResult(EntryKey key) {
    for (SoftReference<BlockResults> reference : recentBlocks) {
      BlockResults block = reference.get();
      ResultReader.Result recent = block == null ? null : block.findResult(key);
      if (recent != null) {
        return recent;
      }
    }
    ResultReader.Result result = lookup.apply(key);
    if (result != null && hasOnlyFirstUses(result.getHeader())) {
      BlockHeader header = result.getHeader();
      // An entry that was submitted again can be in any later block.
      if (header.epoch() <= epoch || header.hasFlag(BlockHeader.REPLAY)) {
        reader.prefetchAbove(header, reader.getBlocks()::getCommittedId, true);
      }
      recentBlocks.addFirst(new SoftReference<>(result.block()));
      while (recentBlocks.size() > RECENT_BLOCK_COUNT
          || (recentBlocks.size() > 1 && countRecentResults() > RECENT_RESULT_COUNT)) {
        recentBlocks.removeLast();
      }
    }
    return result;
  }

  private int countRecentResults() {
    return recentBlocks.stream()
        .map(SoftReference::get)
        .filter(Objects::nonNull)
        .mapToInt(block -> block.getBlock().getHeader().resultCount())
        .sum();
  }
}
