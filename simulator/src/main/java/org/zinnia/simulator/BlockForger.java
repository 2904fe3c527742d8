package org.zinnia.simulator;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;

/** Builds main-chain blocks for scripted malicious leaders. */
public final class BlockForger {
  private BlockForger() {}

  /**
   * Returns a child of {@code parent} in the same view that claims to apply every entry. In another
   * epoch than that of its parent it has no justify certificate.
   *
   * @param history the history tree up to and including {@code parent}
   */
  static FullBlock createChild(
      Block parent, MerkleFrontier history, int epoch, List<Batch> batches) {
    BlockHeader previous = parent.header();
    boolean isSameEpoch = epoch == previous.epoch();
    byte[] outcomes = new byte[batches.stream().mapToInt(Batch::getEntryCount).sum()];
    Arrays.fill(outcomes, Outcome.APPLIED.getCode());
    EntryPayload payload =
        new EntryPayload(batches.stream().map(Batch::getDigest).toList(), outcomes);
    BlockHeader header =
        new BlockHeader(
            previous.chainId(),
            epoch,
            Instance.MAIN,
            previous.view(),
            previous.height() + 1,
            previous.computeId().hash(),
            isSameEpoch ? previous.justifyRank() : Rank.ZERO,
            previous.justifyHash(),
            payload.computeDigest(),
            ResultsTree.build(batches, outcomes).getRoot(),
            outcomes.length,
            history.computeRoot(),
            previous.entryCount() + outcomes.length,
            previous.checkpointHeight(),
            BlockHeader.CURRENT_RULES,
            previous.timestampMillis(),
            previous.horizon());
    return new FullBlock(
        new Block(header, payload, isSameEpoch ? parent.justify() : null), batches);
  }

  /**
   * Returns a valid first block of {@code view} on the block of {@code justify}, or null if {@code
   * store} lacks that.
   *
   * @param delayMillis the time since the parent's, which tells forged blocks apart
   */
  public static @Nullable Block createEmptyBlock(
      ChainStore store, Certificate justify, long view, boolean isLastInView, long delayMillis) {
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
            BlockHeader.CURRENT_RULES | (isLastInView ? BlockHeader.LAST_IN_VIEW : 0),
            parent.timestampMillis() + delayMillis,
            parent.getHorizon());
    return new Block(header, EntryPayload.EMPTY, justify);
  }
}
