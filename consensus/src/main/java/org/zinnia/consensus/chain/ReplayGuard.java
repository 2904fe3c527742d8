package org.zinnia.consensus.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;

/** Runs the replay steps that read stored blocks, and fetches a block that one of them lacks. */
final class ReplayGuard {
  private final ChainStore store;
  private final BlockFetcher fetcher;
  private @Nullable MissingBlockException missingBlock;

  ReplayGuard(ChainStore store, BlockFetcher fetcher) {
    this.store = store;
    this.fetcher = fetcher;
  }

  /**
   * Returns false if the caller must try again later. A step can read many blocks before it fails,
   * so none runs until the missing block is stored.
   */
  boolean tryRunStep(Runnable step) {
    if (!pollMissingBlock()) {
      return false;
    }
    try {
      missingBlock = null;
      step.run();
      return true;
    } catch (MissingBlockException exception) {
      missingBlock = exception;
      pollMissingBlock();
      return false;
    }
  }

  /** Returns whether no block is missing, and requests it otherwise. */
  private boolean pollMissingBlock() {
    if (missingBlock == null) {
      return true;
    }
    // A block below the lowest stored height is fetched by itself, ahead of the backfill.
    BlockId id = missingBlock.findBlockId(new ReplaySource(store, fetcher::pollCommittedId));
    if (id != null) {
      // A replay under the original rules also lacks a block that is content-only.
      fetcher.requestWholeBlocks(List.of(id), BankSet.EMPTY);
    }
    return id != null && store.hasBlock(id);
  }
}
