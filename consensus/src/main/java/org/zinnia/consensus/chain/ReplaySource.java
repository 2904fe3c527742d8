package org.zinnia.consensus.chain;

import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;

/**
 * The store as a replay reads it.
 *
 * @param committedIds the surviving chain by height, which the store may not have committed or
 *     backfilled yet
 */
record ReplaySource(ChainStore store, LongFunction<@Nullable BlockId> committedIds)
    implements BlockSource {
  @Override
  public @Nullable FullBlock getBlock(BlockId id) {
    return store.getBlock(id);
  }

  @Override
  public @Nullable BlockHeader getHeader(BlockId id) {
    return store.getHeader(id);
  }

  @Override
  public @Nullable BlockId getCommittedId(long height) {
    return committedIds.apply(height);
  }

  @Override
  public long getLowestHeight() {
    return store.getLowestHeight();
  }

  /** A replay of versions 1 to 3 checks this hint, which can be that of the displaced chain. */
  @Override
  public long findEntryHeight(int gatewayId, long sequence) {
    return store.findEntryHeightOrPending(gatewayId, sequence);
  }

  @Override
  public void prefetchBlock(@Nullable BlockId id) {
    store.prefetchResults(id);
  }
}
