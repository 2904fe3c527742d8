package org.zinnia.ledger;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.FullBlock;

/** Read access to stored main-chain blocks. Every method returns null for what is not stored. */
public interface BlockSource {
  /** Returns a block of any branch. */
  @Nullable FullBlock getBlock(BlockId id);

  @Nullable BlockHeader getHeader(BlockId id);

  /** Returns the id of the committed block at {@code height}. */
  @Nullable BlockId getCommittedId(long height);

  default @Nullable FullBlock getCommittedBlock(long height) {
    BlockId id = getCommittedId(height);
    return id == null ? null : getBlock(id);
  }
}
