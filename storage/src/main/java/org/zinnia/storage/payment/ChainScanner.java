package org.zinnia.storage.payment;

import java.io.UncheckedIOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.index.PaymentRunStore.Gap;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;

/** Derives from the stored blocks what the index lacks, and which of its runs are valid. */
record ChainScanner(BlockSource blocks, RunLayout layout, IndexState state) {
  record BlockKeys(BlockRange range, KeyList keys) {}

  /**
   * Reads the newest blocks of {@code gap} that share a cell of level 0, and stops at the first
   * unavailable one. Returns null if there is none.
   */
  @Nullable BlockKeys readKeys(Gap gap, Predicate<BlockId> mayRead) {
    KeyList keys = new KeyList(0);
    BlockRange range = null;
    try {
      for (long height = gap.lastHeight(); height >= gap.firstHeight(); height--) {
        BlockId id = blocks.getCommittedId(height);
        BlockHeader header = id == null ? null : blocks.getHeader(id);
        if (id == null || header == null) {
          break;
        }
        BlockRange extended = BlockRange.of(id, header);
        extended = range == null ? extended : extended.withEnd(range);
        if (!layout.isWithinTable(extended)) {
          break;
        }
        if (header.resultCount() > 0) {
          FullBlock block = mayRead.test(id) ? blocks.getBlock(id) : null;
          if (block == null) {
            break;
          }
          keys.addBlock(block);
        }
        range = extended;
      }
    } catch (UncheckedIOException _) {
      // The store repairs its index, and the gap is read again.
    }
    return range == null ? null : new BlockKeys(range, keys);
  }

  /** Uses or retires each unconfirmed run about which the stored headers decide. */
  void confirmRuns() {
    for (Run run : state.listUnconfirmedRuns()) {
      try {
        confirmRun(run, state.getView().getGeneration());
      } catch (UncheckedIOException _) {
        // The store repairs its index, and the run is examined again.
      }
    }
    for (Run run : state.listUnconfirmedRuns()) {
      IndexState.View view = state.getView();
      if (run.getRange().getLastHeight() <= view.coverage().tipHeight()
          && view.coverage().listGaps(state.getFirstNeededHeight()).stream()
              .noneMatch(gap -> gap.overlapsRun(run.getDescriptor()))) {
        state.rejectRun(run, view.getGeneration());
      }
    }
  }

  /** Follows the run's branch down to the committed chain. */
  private void confirmRun(Run run, int generation) {
    BlockRange range = run.getRange();
    for (BlockId id = range.lastId(); id.height() >= range.firstHeight(); ) {
      BlockHeader header = id.height() < blocks.getLowestHeight() ? null : blocks.getHeader(id);
      if (header == null) {
        return;
      }
      if (id.equals(blocks.getCommittedId(id.height()))) {
        // The chain is ahead of the index during a commit.
        if (id.height() <= state.getView().coverage().tipHeight()) {
          state.confirmRun(run, range.withEnd(BlockRange.of(id, header)), generation);
        }
        return;
      }
      id = header.getParentId();
    }
    state.rejectRun(run, generation);
  }
}
