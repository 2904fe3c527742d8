package org.zinnia.consensus.chain;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;

/**
 * A copy of the ledger that can move along any branch above the block of its snapshot. One step at
 * a time uses it.
 */
final class WinnerCopy {
  /** The block of the snapshot. */
  final BlockId stateId;

  /** The table gets the keys of the blocks above this height, which is at most the snapshot's. */
  final long keyFloorHeight;

  final long baseForgottenHeight;
  final Ledger ledger;

  /** The last block that a step has been given. Only the core uses it. */
  BlockId tip;

  private final ChainStore store;

  /** {@code ledger} has just been loaded from the state after {@code stateId}. */
  WinnerCopy(ChainStore store, Ledger ledger, BlockId stateId, BlockId keyFloorId) {
    this.store = store;
    this.ledger = ledger;
    this.stateId = stateId;
    keyFloorHeight = keyFloorId.height();
    baseForgottenHeight = ledger.getForgottenHeight();
    tip = keyFloorId;
    ledger.beginKeysAbove(keyFloorHeight);
  }

  /** Returns false if the block is unreadable, or the undo log has discarded its actions. */
  boolean tryUndoBlock(BlockId id) {
    FullBlock block = id.height() > ledger.getUndoLimit() ? store.getBlock(id) : null;
    if (block != null) {
      ledger.undo(block.batches(), block.getOutcomes());
    }
    return block != null;
  }

  /**
   * Executes the next blocks, while other threads add their keys to the table and to the payment
   * index. Returns false if one is unreadable, or has other outcomes.
   *
   * @param forkHeight the last height at which the branch is the committed chain
   */
  boolean tryExecuteBlocks(List<BlockId> ids, long forkHeight, Consumer<Runnable> shareWork) {
    PipelineStage<FullBlock> table = new PipelineStage<>(ledger::addCertifiedKeys);
    PipelineStage<FullBlock> runs =
        new PipelineStage<>(block -> store.prepareCommit(block.getHeader().computeId(), block));
    ids.stream().limit(BlockSource.PREFETCH_DISTANCE).skip(1).forEach(store::prefetchResults);
    for (int index = 0; index < ids.size(); index++) {
      if (index + BlockSource.PREFETCH_DISTANCE < ids.size()) {
        store.prefetchResults(ids.get(index + BlockSource.PREFETCH_DISTANCE));
      }
      long height = ids.get(index).height();
      FullBlock block = store.getBlock(ids.get(index));
      if (block == null
          || block.getHeader().epoch() != ledger.getEpoch()
          || (height > stateId.height()
              && !Arrays.equals(ledger.executeWithoutKeys(block), block.getOutcomes()))) {
        return false;
      }
      table.addItem(block);
      if (height > forkHeight) {
        runs.addItem(block);
      }
      shareWork.accept(
          () -> {
            table.tryProcessItems();
            runs.tryProcessItems();
          });
    }
    table.finishItems();
    runs.finishItems();
    // Above the fork, the index has the keys of the displaced branch.
    ledger.setIndexedHeight(forkHeight);
    return true;
  }
}
