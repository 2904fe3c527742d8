package org.zinnia.history.branch;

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
 * A saved entry of a displaced block, and what the surviving history has under its key.
 *
 * @param epoch the epoch whose change displaced it
 * @param current null while the key is unused
 */
public record DisplacedEntry(
    int epoch, ResultReader.Result previous, ResultReader.@Nullable Result current) {

  /**
   * Passes the selected entries of one displaced block to {@code consumer}, in log order, with
   * constant memory. It omits the claims of version 3, which no application submitted. The replay
   * must be finished. Throws {@link DataUnavailableException} if a block is missing.
   */
  public static void visitEntries(
      int epoch,
      BlockId id,
      SurvivingResults surviving,
      BiPredicate<Batch, Integer> filter,
      Consumer<DisplacedEntry> consumer) {
    visitEntries(
        epoch,
        id,
        0,
        surviving,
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
      SurvivingResults surviving,
      BiPredicate<Batch, Integer> filter,
      Predicate<DisplacedEntry> visitor) {
    BlockResults block = surviving.getReader().readBlock(id);
    if (block == null) {
      throw new DataUnavailableException(
          "the displaced block at height " + id.height() + " is not stored");
    }
    int leafCount = block.getBlock().getHeader().resultCount();
    DisplacedEntry entry = null;
    for (int leafIndex = Math.max(0, firstLeafIndex); leafIndex < leafCount; leafIndex++) {
      Batch batch = block.getBatch(leafIndex);
      int index = block.getBatchIndex(leafIndex);
      if (isClaim(batch, index) || !filter.test(batch, index)) {
        continue;
      }
      ResultReader.Result previous = new ResultReader.Result(block, leafIndex);
      entry = new DisplacedEntry(epoch, previous, surviving.findOrderResult(previous, entry));
      if (!visitor.test(entry)) {
        return leafIndex + 1;
      }
    }
    return -1;
  }

  private static boolean isClaim(Batch batch, int index) {
    return batch.hasSequence(index)
        && Claims.isClaimSequence(batch.getGatewayId(index), batch.getSequence(index));
  }

  /** An entry whose key is unused has no effect, so it is {@code REVERTED}. */
  public Disposition getDisposition() {
    if (current == null
        || current.getOutcome() != previous.getOutcome()
        || !current.hasSameOperation(previous)) {
      return Disposition.REVERTED;
    }
    return current.getHeader().epoch() > epoch ? Disposition.REPLAYED : Disposition.KEPT;
  }
}
