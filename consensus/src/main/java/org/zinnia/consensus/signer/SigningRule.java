package org.zinnia.consensus.signer;

/** The conditions of a signature. A refusal names the first that does not hold. */
public enum SigningRule {
  /** The statement is of the signer's epoch. */
  CURRENT_EPOCH,
  /** The epoch began with the decision that the signer state names. */
  ONE_SUCCESSOR,
  /** The signer state is not lost, or a lock has been adopted since. */
  STATE_IS_KNOWN,
  /** The signer has a key for the consensus instance. */
  KEY_IS_SET,
  /** Nothing is signed on the main chain after the epoch's report. */
  BEFORE_REPORT,
  /** A block vote is of the highest view entered. */
  CURRENT_VIEW,
  /** The block votes of one view are on one chain. */
  ONE_CHAIN_IN_VIEW,
  /** A block's justify rank is at least the lock of all earlier views. */
  JUSTIFY_AT_LEAST_LOCK,
  /** A commit vote raises the lock. */
  LOCK_RISES,
  /** A commit vote abandons the lock only if the report can still cite it. */
  REPORT_CITES_EVERY_BRANCH,
  /**
   * The last branch that a report can cite gets commit votes only for blocks that a quorum locked.
   */
  LAST_BRANCH_IS_QUORUM_LOCKED,
  /** A commit certificate of the attestation's epoch covers the attested block. */
  ATTESTED_BLOCK_IS_COMMITTED,
  /** The commit certificates of all attestations in an epoch are on one chain. */
  ONE_CHAIN_OF_ATTESTATIONS
}
