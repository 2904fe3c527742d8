package org.zinnia.consensus.engine;

import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Payload;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;

/** The leader's choices for a block, apart from its content. The rest of the header is derived. */
public record BlockSlot(
    int epoch,
    long view,
    BlockId parentId,
    @Nullable Certificate justify,
    boolean isLastInView,
    long timestampMillis) {

  /** The most blocks that may lie between a block and its justify block. */
  public static final int PIPELINE_WINDOW = 64;

  /**
   * The header fields that follow from a block's content.
   *
   * @param horizon null for a decision or a replay block of version 3
   */
  public record Content(
      Payload payload,
      Digest resultsRoot,
      int resultCount,
      boolean isCheckpoint,
      int flags,
      RuleVersion rules,
      @Nullable Horizon horizon) {}

  public static BlockSlot of(Block block) {
    BlockHeader header = block.header();
    return new BlockSlot(
        header.epoch(),
        header.view(),
        header.getParentId(),
        block.justify(),
        header.hasFlag(BlockHeader.LAST_IN_VIEW),
        header.timestampMillis());
  }

  /** Throws unless a block may stand in this slot after {@code parent}. */
  public void verifyPosition(BlockHeader parent, InstanceChain chain) {
    BlockId justifyId = getJustifyId(chain);
    InvalidDataException.require(
        timestampMillis >= getEarliestTimeMillis(parent),
        "timestampMillis=%d is before the parent's %d",
        timestampMillis,
        parent.timestampMillis());
    long parentView = parent.getRank(epoch).view();
    InvalidDataException.require(
        parentView <= view, "parent view %d is above view %d", parentView, view);
    if (parentView < view) {
      InvalidDataException.require(
          justifyId.equals(parentId),
          "the first block of view %d is not justified by its parent",
          view);
      return;
    }
    InvalidDataException.require(
        !parent.hasFlag(BlockHeader.LAST_IN_VIEW),
        "a block follows the last block of view %d",
        view);
    InvalidDataException.require(
        !getJustifyRank(chain).isBelow(parent.justifyRank()),
        "justify rank is below that of the parent");
    InvalidDataException.require(
        parentId.height() - justifyId.height() < PIPELINE_WINDOW,
        "justify block is outside the pipeline window");
    InvalidDataException.require(
        chain.isAncestor(justifyId, parentId), "justify block is not an ancestor");
  }

  /** Returns the time of this slot's block, which follows {@code parent}. */
  public long getHeaderTimeMillis(BlockHeader parent) {
    return Math.max(timestampMillis, getEarliestTimeMillis(parent));
  }

  /** {@code history} is the history tree up to and including {@code parent}. */
  public Block createBlock(
      BlockHeader parent, MerkleFrontier history, InstanceChain chain, Content content) {
    long height = parent.height() + 1;
    BlockHeader header =
        new BlockHeader(
            parent.chainId(),
            epoch,
            parent.instance(),
            view,
            height,
            parentId.hash(),
            getJustifyRank(chain),
            getJustifyId(chain).hash(),
            content.payload.computeDigest(),
            content.resultsRoot,
            content.resultCount,
            history.computeRoot(),
            parent.entryCount() + content.resultCount,
            content.isCheckpoint ? height : parent.checkpointHeight(),
            content.flags
                | content.rules.getHeaderFlags()
                | (isLastInView ? BlockHeader.LAST_IN_VIEW : 0),
            getHeaderTimeMillis(parent),
            content.horizon);
    return new Block(header, content.payload, justify);
  }

  /**
   * Under the first rules one leader could choose any time, and so could the faulty seats of a
   * closed epoch. After such a parent, only {@link BlockTimeRule} bounds the time.
   */
  boolean isBoundedBy(BlockHeader parent) {
    return parent.hasFlag(BlockHeader.RULES_V2) && parent.epoch() == epoch;
  }

  private long getEarliestTimeMillis(BlockHeader parent) {
    return isBoundedBy(parent) ? parent.timestampMillis() : 0;
  }

  private BlockId getJustifyId(InstanceChain chain) {
    return justify == null ? chain.getStartId() : justify.getBlockId();
  }

  private Rank getJustifyRank(InstanceChain chain) {
    return justify == null ? new Rank(0, chain.getStartId().height()) : justify.getRank();
  }
}
