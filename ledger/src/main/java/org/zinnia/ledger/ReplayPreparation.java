package org.zinnia.ledger;

import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.replay.ReplayIndex;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;

/**
 * Does the reading of {@link Ledger#prepareReplay} without a ledger, so that it can run while the
 * branches arrive. If a displaced entry was rejected, it reads the winner from the lowest fork.
 */
public final class ReplayPreparation {
  private final ReplayIndex index;

  /**
   * Takes the displaced headers from {@code headers}, and throws {@link MissingBlockException} if
   * one is missing. Later steps read only {@code source}.
   */
  public ReplayPreparation(
      ReplayPlan plan, Function<BlockId, @Nullable BlockHeader> headers, BlockSource source) {
    index = new ReplayIndex(plan, headers, source);
  }

  public ReplayPlan getPlan() {
    return index.getPlan();
  }

  public boolean isComplete() {
    return index.isComplete();
  }

  /** Returns whether there is work whose next block is stored. */
  public boolean hasWork(Predicate<BlockId> isStored) {
    return index.hasWork(isStored);
  }

  /** Does that work for about {@code entryCount} entries. */
  public void indexBlocks(long entryCount, Predicate<BlockId> isStored) {
    index.indexBlocks(entryCount, isStored);
  }

  ReplayIndex getIndex() {
    return index;
  }
}
