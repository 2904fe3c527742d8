package org.zinnia.consensus.engine;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.signer.Ancestry;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.VerifiedCertificate;

/** The blocks of one consensus instance: what they contain, and what committing them means. */
public interface InstanceChain extends Ancestry {
  enum Validity {
    VALID,
    /** Data is missing and is being fetched. */
    PENDING,
    /** The block does not extend the committed tip. */
    OBSOLETE
  }

  BlockId getStartId();

  long getCommittedHeight();

  /** Returns false while this replica's own work, not the leader, is what delays progress. */
  boolean isReady();

  /** Announces a proposal that will be validated later, so that its data can be fetched early. */
  default void prefetchProposal(Block block, Peer leader) {}

  /** Notes a valid proposal, for {@link #isLeaderCensoring}. */
  default void recordProposal(Block block, long receivedMillis) {}

  /**
   * Validates and stores a proposal whose justify certificate is verified. Throws {@link
   * InvalidDataException} if it is invalid.
   */
  Validity acceptProposal(BlockId id, Block block);

  /**
   * Returns whether the certified block and its ancestors are held and extend the committed tip;
   * fetches them.
   */
  boolean holdBlock(Certificate prepared);

  /**
   * Returns whether a held block's history root is that of its ancestors. A vote for a wrong root
   * is half of a proof of equivocation, so no certificate replaces this check.
   */
  boolean hasValidHistoryRoot(BlockId id);

  /**
   * Builds and stores a block, or returns null if there is nothing to propose yet.
   *
   * @param isDue whether to propose even an empty block
   */
  @Nullable Block buildBlock(BlockSlot slot, boolean isDue);

  /** Commits the block of a commit certificate and its ancestors, fetching them if needed. */
  void commitBlock(VerifiedCertificate committed);

  /** Returns whether correct peers can still be unready, so that no timer should run. */
  default boolean isAwaitingPeers() {
    return false;
  }

  /**
   * Returns whether the leader of the view that began at that time keeps omitting available
   * batches.
   */
  default boolean isLeaderCensoring(long viewStartMillis) {
    return false;
  }

  /** Returns how long this replica's oldest unordered batch has waited, or 0 if it has none. */
  default long getOwnBatchWaitMillis() {
    return 0;
  }
}
