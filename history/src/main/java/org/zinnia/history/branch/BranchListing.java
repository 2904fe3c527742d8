package org.zinnia.history.branch;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;

/**
 * The displaced branches of the closed epochs, oldest epoch first.
 *
 * @param missingTips the tips of the saved branches that exist but are not readable here, and so
 *     are not among {@code views}
 */
public record BranchListing(List<BranchReader> views, List<BlockId> missingTips) {
  static final BranchListing EMPTY = new BranchListing(List.of(), List.of());

  /** Returns a branch whose certificate commits {@code id}, or null. */
  public @Nullable DisplacedBranch findBranch(BlockId id) {
    return views.stream()
        .map(BranchReader::getBranch)
        .filter(branch -> branch.containsBlock(id))
        .findFirst()
        .orElse(null);
  }
}
