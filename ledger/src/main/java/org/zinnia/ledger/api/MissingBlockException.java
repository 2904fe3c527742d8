package org.zinnia.ledger.api;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;

/**
 * A replay needs a block that is corrupt or not stored yet. The ledger is unchanged, so the call
 * can be repeated once the block is stored.
 */
public final class MissingBlockException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  private final long height;
  private final transient @Nullable BlockId displacedId;

  public MissingBlockException(String description, long height, @Nullable BlockId displacedId) {
    super("the replay needs the " + description + " at height " + height + ", which is not stored");
    this.height = height;
    this.displacedId = displacedId;
  }

  /** Returns null for a committed block at a height that {@code source} does not have yet. */
  public @Nullable BlockId findBlockId(BlockSource source) {
    return displacedId != null ? displacedId : source.getCommittedId(height);
  }
}
