package org.zinnia.consensus.signer;

import org.zinnia.protocol.chain.BlockId;

/** The chain relation between blocks, as far as the replica holds them. */
@FunctionalInterface
public interface Ancestry {
  /**
   * Returns true only if {@code ancestor} is known to be {@code descendant} or one of its
   * ancestors.
   */
  boolean isAncestor(BlockId ancestor, BlockId descendant);
}
