package org.zinnia.consensus.engine;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.signer.Ancestry;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.VerifiedCertificate;

/** The blocks of one consensus instance: what they contain, and what committing them means. */
public interface InstanceChain extends Ancestry {
  enum Validity {
    VALID,
    /** Executed by the outcomes that a certificate covers, without the checks that a vote needs. */
    CERTIFIED,
    /** Data is missing and is being fetched. */
    PENDING,
    /** All data is there, and signatures are being verified in the background. */
    VERIFYING,
    /** The block does not extend the committed tip. */
    OBSOLETE
  }

  BlockId getStartId();

  long getCommittedHeight();

  /** Returns false while this replica's own work, not the leader, is what delays progress. */
  boolean isReady();

  /** Returns false while this replica can only follow blocks that others have prepared. */
  default boolean canPrepare() {
    return true;
  }

  /** Returns whether the leader's blocks have lacked a checkpoint for too long. */
  default boolean isCheckpointOverdue() {
    return false;
  }

  /** Announces a proposal that will be validated later, so that its data can be fetched early. */
  default void prefetchProposal(Block block, int leader) {}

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

  /**
   * Returns since when the leader has owed a commit, or {@code Long.MAX_VALUE} if it owes none. The
   * caller counts no time before the leader's term, or while {@link #isReady} is false.
   */
  long pollWaitStartMillis();

  /** Returns whether a known commit certificate covers blocks that are still to be executed. */
  default boolean isBehindCommit() {
    return false;
  }

  /** Announces that the lead has passed to another seat, or that a timeout has renewed it. */
  default void beginTerm() {}

  /**
   * Returns how long after the last built block the next may follow, at most {@code limitMillis}.
   */
  default long computeBlockIntervalMillis(long limitMillis) {
    return limitMillis;
  }

  /** Returns the height up to which this replica can derive replay blocks, or 0. */
  default long getDerivedHeight() {
    return 0;
  }
}
