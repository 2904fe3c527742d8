package org.zinnia.ledger.api;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;

/** Read access to stored main-chain blocks. Every method returns null for what is not stored. */
public interface BlockSource {
  /** How many blocks ahead of its position a sequential reader calls {@link #prefetchBlock}. */
  int PREFETCH_DISTANCE = 8;

  /** Returns a block of any branch. */
  @Nullable FullBlock getBlock(BlockId id);

  @Nullable BlockHeader getHeader(BlockId id);

  /** Returns the id of the committed block at {@code height}. */
  @Nullable BlockId getCommittedId(long height);

  /** Hints that {@link #getBlock} follows soon for {@code id}. It changes no result. */
  default void prefetchBlock(@Nullable BlockId id) {}

  default @Nullable FullBlock getCommittedBlock(long height) {
    BlockId id = getCommittedId(height);
    return id == null ? null : getBlock(id);
  }
}
