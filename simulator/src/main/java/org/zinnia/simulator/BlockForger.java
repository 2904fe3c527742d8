package org.zinnia.simulator;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;

/** Builds main-chain blocks for scripted malicious leaders. */
public final class BlockForger {
  private BlockForger() {}

  /**
   * Returns a valid first block of {@code view} on the block of {@code justify}, or null if {@code
   * store} lacks that.
   */
  public static @Nullable Block createEmptyBlock(
      ChainStore store,
      Certificate justify,
      long view,
      boolean isLastInView,
      long timestampMillis) {
    BlockId parentId = justify.getBlockId();
    BlockHeader parent = store.getHeader(parentId);
    Branch branch = Branch.find(store, parentId);
    if (parent == null || branch == null) {
      return null;
    }
    MerkleFrontier history =
        MerkleFrontier.load(store::getHistoryNodeOrZero, branch.forkHeight() + 1);
    for (BlockId id : branch.suffix()) {
      history = history.appendLeaf(id.hashHistoryLeaf());
    }
    BlockHeader header =
        new BlockHeader(
            parent.chainId(),
            parent.epoch(),
            Instance.MAIN,
            view,
            parent.height() + 1,
            parentId.hash(),
            justify.getRank(),
            parentId.hash(),
            EntryPayload.EMPTY.computeDigest(),
            Merkle.EMPTY_ROOT,
            0,
            history.computeRoot(),
            parent.entryCount(),
            parent.checkpointHeight(),
            BlockHeader.RULES_V2 | (isLastInView ? BlockHeader.LAST_IN_VIEW : 0),
            timestampMillis);
    return new Block(header, EntryPayload.EMPTY, justify);
  }
}
