package org.zinnia.consensus.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.ReplayPreparation;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.IndexUnavailableException;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.state.UndoLog;
import org.zinnia.protocol.memory.HeapBudget;
import org.zinnia.protocol.memory.HeapShare;

/** A copy of the ledger that runs the first blocks of an expected replay. One thread at a time. */
final class ReplayCopy {
  private static final int PREPARATION_ENTRY_COUNT = 1 << 20;

  /** The next step waits for the core, which is busy with the winner's commit. */
  private static final int STEP_BLOCK_COUNT = 12;

  /** Below {@link UndoLog#RETAINED_BLOCK_COUNT}, because a later epoch change undoes them. */
  private static final int MAXIMUM_BLOCK_COUNT = 256;

  /** The most that a derived block takes, with its encoding. */
  private static final int BLOCK_BYTES = 144 * LedgerLimits.MAXIMUM_REPLAY_BLOCK_ENTRIES;

  private final int blockLimit;
  private final ReplayPlan plan;
  private final Ledger ledger;
  private final BlockSource source;
  private final List<DerivedBlock> blocks = new ArrayList<>();
  private boolean hasBegun;
  private int polledCount;

  /** {@code ledger} has the state after the winner. Any thread may read {@code source}. */
  ReplayCopy(ReplayPlan plan, Ledger ledger, BlockSource source, int blockLimit) {
    this.blockLimit = blockLimit;
    this.plan = plan;
    this.ledger = ledger;
    this.source = source;
    ledger.retainUnindexedKeys();
  }

  /** Returns how many uncommitted replay blocks a ledger may derive. */
  static int getBlockLimit(HeapBudget budget) {
    return (int)
        Math.min(budget.getBytes(HeapShare.REPLAY_BLOCKS) / BLOCK_BYTES, MAXIMUM_BLOCK_COUNT);
  }

  /** Any thread. */
  ReplayPlan getPlan() {
    return plan;
  }

  Ledger getLedger() {
    return ledger;
  }

  List<DerivedBlock> getBlocks() {
    return blocks;
  }

  /** Returns the blocks that were derived since the last call. */
  List<DerivedBlock> pollNewBlocks() {
    List<DerivedBlock> polled = List.copyOf(blocks.subList(polledCount, blocks.size()));
    polledCount = blocks.size();
    return polled;
  }

  boolean hasBegun() {
    return hasBegun;
  }

  boolean hasMoreWork() {
    // If the winner's ids do not fit in memory, the replay waits until they are in the index.
    return !hasBegun
        || (ledger.isReplaying() && ledger.canDecideIds() && blocks.size() < blockLimit);
  }

  /**
   * Does a bounded step. Returns false if a stored block or the payment index is unreadable. {@code
   * index} is that of the plan, if it was built ahead.
   */
  boolean tryAdvance(@Nullable ReplayPreparation index, Consumer<Runnable> shareWork) {
    try {
      if (!hasBegun && index != null) {
        ledger.beginEpoch(index);
      } else if (!hasBegun) {
        ledger.beginEpoch(plan, source);
      }
      hasBegun = true;
      if (!ledger.isReplayPrepared()) {
        ledger.prepareReplay(PREPARATION_ENTRY_COUNT);
      }
      for (int count = 0;
          count < STEP_BLOCK_COUNT && ledger.isReplayPrepared() && hasMoreWork();
          count++) {
        blocks.add(DerivedBlock.execute(ledger, shareWork));
      }
      return true;
    } catch (MissingBlockException | IndexUnavailableException _) {
      return false;
    }
  }
}
