package org.zinnia.history.receipt;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.cache.BoundedCache;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.memory.HeapShare;

/**
 * Keeps an outline of each recent large block, so that the receipt for a repeat needs neither the
 * whole block nor its whole results tree. See journal/packed-receipts.md. Thread-safe.
 */
public final class RecentResults {

  private final BoundedCache<BlockId, BlockOutline> outlines =
      new BoundedCache<>(HeapShare.RESULT_OUTLINES::getBytes, BlockOutline::estimateHeapBytes);

  public void addBlock(FullBlock block, MerkleTree results) {
    if (results.getLeafCount() > BlockOutline.SUBTREE_LEAF_COUNT) {
      outlines.putValue(block.getHeader().computeId(), new BlockOutline(block, results));
    }
  }

  /** Returns null unless the committed block at {@code height} has an outline. */
  public @Nullable BlockExcerpt findExcerpt(ChainStore store, long height) {
    BlockId id = store.getCommittedId(height);
    BlockOutline outline = id == null ? null : outlines.getValue(id);
    return id == null || outline == null
        ? null
        : new BlockExcerpt(outline, batchIndex -> store.findUncheckedBatch(id, batchIndex));
  }
}
