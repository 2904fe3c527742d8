package org.zinnia.consensus.signer;

import org.zinnia.consensus.api.Branch;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.chain.BlockId;

/** The chain relation between blocks, as far as the replica holds them. */
@FunctionalInterface
public interface Ancestry {
  /**
   * Returns true only if {@code ancestor} is known to be {@code descendant} or one of its
   * ancestors.
   */
  boolean isAncestor(BlockId ancestor, BlockId descendant);

  /** Returns true only if one of the blocks is known to be, or to be an ancestor of, the other. */
  default boolean isOneChain(BlockId first, BlockId second) {
    return isAncestor(first, second) || isAncestor(second, first);
  }

  /** Returns the relation between the blocks that {@code source} has committed. */
  static Ancestry ofCommittedChain(BlockSource source) {
    return (ancestor, descendant) ->
        ancestor.height() <= descendant.height()
            && Branch.isCommitted(source, ancestor)
            && Branch.isCommitted(source, descendant);
  }
}
