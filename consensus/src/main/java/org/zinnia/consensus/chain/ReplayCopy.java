package org.zinnia.consensus.chain;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.engine.ReplayWait;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;

/** A copy of the ledger that runs the first blocks of an expected replay. One thread at a time. */
final class ReplayCopy {
  private static final int PREPARATION_ENTRY_COUNT = 1 << 20;
  private static final int STEP_BLOCK_COUNT = 4;

  /** The store, as if {@code winner} were committed. The ledger keeps reading through it. */
  private record WinnerSource(Branch winner) implements BlockSource {
    @Override
    public @Nullable FullBlock getBlock(BlockId id) {
      return winner.source().getBlock(id);
    }

    @Override
    public @Nullable BlockHeader getHeader(BlockId id) {
      return winner.source().getHeader(id);
    }

    @Override
    public @Nullable BlockId getCommittedId(long height) {
      return winner.getId(height);
    }

    /** The replay checks this hint, which can be that of the displaced chain. */
    @Override
    public long findEntryHeight(int gatewayId, long sequence) {
      return winner.source().findEntryHeight(gatewayId, sequence);
    }

    @Override
    public void prefetchBlock(@Nullable BlockId id) {
      winner.source().prefetchBlock(id);
    }
  }

  private final ReplayPlan plan;
  private final Ledger ledger;
  private final BlockSource source;
  private final List<DerivedBlock> blocks = new ArrayList<>();
  private boolean hasBegun;
  private int polledCount;

  /** {@code ledger} has the state after {@code winner}, whose source any thread may read. */
  ReplayCopy(ReplayPlan plan, Ledger ledger, Branch winner) {
    this.plan = plan;
    this.ledger = ledger;
    source = new WinnerSource(winner);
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
    return !hasBegun || (ledger.isReplaying() && blocks.size() < ReplayWait.WINDOW_BLOCK_COUNT);
  }

  /** Does a bounded step. Returns false if a stored block is unreadable. */
  boolean tryAdvance() {
    try {
      if (!hasBegun) {
        ledger.beginEpoch(plan, source);
        hasBegun = true;
      }
      if (!ledger.isReplayPrepared()) {
        ledger.prepareReplay(PREPARATION_ENTRY_COUNT);
      }
      for (int count = 0;
          count < STEP_BLOCK_COUNT && ledger.isReplayPrepared() && hasMoreWork();
          count++) {
        blocks.add(DerivedBlock.execute(ledger));
      }
      return true;
    } catch (MissingBlockException _) {
      return false;
    }
  }
}
