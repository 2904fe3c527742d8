package org.zinnia.history.branch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Disposition;

/**
 * A saved entry of a displaced block, and what the surviving history has under its sequence number.
 *
 * @param epoch the epoch whose change displaced it
 * @param current null while the sequence number is unused
 */
public record DisplacedEntry(
    int epoch, ResultReader.Result previous, ResultReader.@Nullable Result current) {
  /** Returns the entries of one displaced block that {@code filter} selects by batch and index. */
  public static List<DisplacedEntry> listEntries(
      int epoch, BlockId id, ResultReader reader, BiPredicate<Batch, Integer> filter) {
    List<DisplacedEntry> entries = new ArrayList<>();
    visitEntries(epoch, id, reader, filter, entries::add);
    return entries;
  }

  /**
   * Passes the selected entries of one displaced block to {@code consumer}, in log order, with
   * constant memory. The replay must be finished. Throws {@link IllegalStateException} if a block
   * is missing.
   */
  public static void visitEntries(
      int epoch,
      BlockId id,
      ResultReader reader,
      BiPredicate<Batch, Integer> filter,
      Consumer<DisplacedEntry> consumer) {
    BlockResults block = reader.readBlock(id);
    if (block == null) {
      throw new IllegalStateException(
          "the displaced block at height " + id.height() + " is not stored");
    }
    block
        .getBlock()
        .visitResults(
            (batch, index, _, leafIndex) -> {
              if (filter.test(batch, index)) {
                consumer.accept(
                    new DisplacedEntry(
                        epoch,
                        new ResultReader.Result(block, leafIndex),
                        reader.requireCommittedResult(
                            batch.getGatewayId(index), batch.getSequence(index))));
              }
            });
  }

  /** An entry whose sequence number is unused has no effect, so it is {@code REVERTED}. */
  public Disposition getDisposition() {
    if (current == null
        || current.getOutcome() != previous.getOutcome()
        || !current.getContent().equals(previous.getContent())) {
      return Disposition.REVERTED;
    }
    return current.getHeader().epoch() > epoch ? Disposition.REPLAYED : Disposition.KEPT;
  }
}
