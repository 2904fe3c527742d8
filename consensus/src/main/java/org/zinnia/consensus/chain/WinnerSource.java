package org.zinnia.consensus.chain;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;

/** The store, as if {@code winner} were committed. Any thread may read it. */
record WinnerSource(Branch winner) implements BlockSource {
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
