package org.zinnia.history.branch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Disposition;

/**
 * A saved entry of a displaced block, and what the surviving history has under its sequence number.
 *
 * @param epoch the epoch whose change displaced it
 * @param current null while the sequence number is unused
 */
public record DisplacedEntry(
    int epoch, ResultReader.Result previous, ResultReader.@Nullable Result current) {
  private static final int RECENT_BLOCK_COUNT = 8;

  /**
   * Passes the selected entries of one displaced block to {@code consumer}, in log order, with
   * constant memory. It omits claims, which no application submits. The replay must be finished.
   * Throws {@link DataUnavailableException} if a block is missing.
   */
  public static void visitEntries(
      int epoch,
      BlockId id,
      ResultReader reader,
      BiPredicate<Batch, Integer> filter,
      Consumer<DisplacedEntry> consumer) {
    visitEntries(
        epoch,
        id,
        0,
        reader,
        filter,
        entry -> {
          consumer.accept(entry);
          return true;
        });
  }

  /**
   * Visits the entries from {@code firstLeafIndex} on, until {@code visitor} returns false. Returns
   * the leaf index at which to continue, or -1 at the end of the block.
   */
  public static int visitEntries(
      int epoch,
      BlockId id,
      int firstLeafIndex,
      ResultReader reader,
      BiPredicate<Batch, Integer> filter,
      Predicate<DisplacedEntry> visitor) {
    BlockResults block = reader.readBlock(id);
    if (block == null) {
      throw new DataUnavailableException(
          "the displaced block at height " + id.height() + " is not stored");
    }
    int leafCount = block.getBlock().getHeader().resultCount();
    Deque<BlockResults> currentBlocks = new ArrayDeque<>();
    for (int leafIndex = Math.max(0, firstLeafIndex); leafIndex < leafCount; leafIndex++) {
      Batch batch = block.getBatch(leafIndex);
      int index = block.getBatchIndex(leafIndex);
      if (!Claims.isClaimSequence(batch.getGatewayId(index), batch.getSequence(index))
          && filter.test(batch, index)
          && !visitor.test(
              new DisplacedEntry(
                  epoch,
                  new ResultReader.Result(block, leafIndex),
                  findCurrentResult(
                      reader,
                      currentBlocks,
                      batch.getGatewayId(index),
                      batch.getSequence(index))))) {
        return leafIndex + 1;
      }
    }
    return -1;
  }

  /**
   * The entries of one displaced block are in few committed blocks, and a search of those costs a
   * hundredth of an index lookup. {@code recentBlocks} has the last ones, newest first.
   */
  private static ResultReader.@Nullable Result findCurrentResult(
      ResultReader reader, Deque<BlockResults> recentBlocks, int gatewayId, long sequence) {
    for (BlockResults block : recentBlocks) {
      int leafIndex = block.findLeafIndex(gatewayId, sequence);
      if (leafIndex >= 0) {
        return new ResultReader.Result(block, leafIndex);
      }
    }
    ResultReader.Result result = reader.requireCommittedResult(gatewayId, sequence);
    if (result != null) {
      recentBlocks.addFirst(result.block());
      if (recentBlocks.size() > RECENT_BLOCK_COUNT) {
        recentBlocks.removeLast();
      }
    }
    return result;
  }

  /** An entry whose sequence number is unused has no effect, so it is {@code REVERTED}. */
  public Disposition getDisposition() {
    if (current == null
        || current.getOutcome() != previous.getOutcome()
        || !current.hasSameContent(previous)) {
      return Disposition.REVERTED;
    }
    return current.getHeader().epoch() > epoch ? Disposition.REPLAYED : Disposition.KEPT;
  }
}
