package org.zinnia.history.audit;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;

/** The blocks of a bundle, with the headers that its manifest adds below and beside them. */
final class BundleBlocks implements BlockSource {
  private final BlockSource blocks;
  private final Map<Long, BlockId> anchorIds = new HashMap<>();
  private final Map<BlockId, BlockHeader> headers = new HashMap<>();

  /** Throws unless each anchor is an ancestor of the manifest's last surviving block. */
  BundleBlocks(BlockSource blocks, BundleManifest manifest) {
    this.blocks = blocks;
    for (BundleManifest.Anchor anchor : manifest.anchors()) {
      BlockId id = anchor.header().computeId();
      manifest.endProof().header().verifyAncestor(id, anchor.historyPath());
      anchorIds.put(id.height(), id);
      headers.put(id, anchor.header());
    }
    manifest.headers().forEach(header -> headers.put(header.computeId(), header));
  }

  @Override
  public @Nullable FullBlock getBlock(BlockId id) {
    return blocks.getBlock(id);
  }

  @Override
  public @Nullable BlockHeader getHeader(BlockId id) {
    return headers.containsKey(id) ? headers.get(id) : blocks.getHeader(id);
  }

  @Override
  public @Nullable BlockId getCommittedId(long height) {
    return anchorIds.containsKey(height) ? anchorIds.get(height) : blocks.getCommittedId(height);
  }
}
