package org.zinnia.history.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * One step of a feed. It has transfers or reversals, never both.
 *
 * @param blocks those that have transfers, ascending
 * @param displaced null if the batch has no reversal
 * @param withdrawsEvents whether the feed has delivered the displaced block's events
 */
public record FeedBatch(
    List<BlockEvents> blocks,
    @Nullable BlockReversals displaced,
    boolean withdrawsEvents,
    State state) {

  /** Where the feed stands after the batch. */
  public enum State {
    /** Every reversal that the replica knows is delivered. */
    CURRENT,
    /** Reversals remain, or a recovery is not finished. */
    REVERSING,
    /**
     * Like {@link #CURRENT}, except for a displaced branch whose culprits are not proven yet, or of
     * which the replica has only a presented certificate.
     */
    UNPROVEN_REVERSALS,
    /** The replica has not committed the cursor's block. */
    BEHIND
  }

  public List<Receipt> createReceipts() {
    return blocks.stream().flatMap(block -> block.createReceipts().stream()).toList();
  }

  public List<ReversalProof> createReversals() {
    return displaced == null ? List.of() : displaced.createProofs();
  }

  static FeedBatch createEmpty(State state) {
    return new FeedBatch(List.of(), null, false, state);
  }
}
