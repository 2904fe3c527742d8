package org.zinnia.ledger;

import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.replay.ReplayIndex;

/**
 * Does the reading of {@link Ledger#prepareReplay} without a ledger, so that it can run while the
 * winner executes. If a displaced entry was rejected, it reads the winner from the lowest fork.
 */
public final class ReplayPreparation {
  private final ReplayIndex index;

  /** Throws {@link MissingBlockException} if a displaced header is missing. */
  public ReplayPreparation(ReplayPlan plan, BlockSource source) {
    index = new ReplayIndex(plan, source);
  }

  public boolean isComplete() {
    return index.isComplete();
  }

  /** Returns whether there is work that needs no block of the winner above {@code height}. */
  public boolean hasWorkUpTo(long height) {
    return index.hasWorkUpTo(height);
  }

  /** Does that work for about {@code entryCount} entries. */
  public void indexBlocks(long entryCount, long height) {
    index.indexBlocks(entryCount, height);
  }

  ReplayIndex getIndex() {
    return index;
  }
}
