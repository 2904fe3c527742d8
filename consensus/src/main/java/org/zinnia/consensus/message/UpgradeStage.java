package org.zinnia.consensus.message;

/** What a replica claims about an approved upgrade. Each stage includes the earlier ones. */
public enum UpgradeStage {
  /** It only passes the approval on. */
  RECEIVED,

  /** It holds no committee change that would revoke the approval. */
  ACCEPTED,

  /** It has stored that a quorum accepted the approval. No revocation undoes this. */
  COMMITTED,

  /** It runs the approved version. */
  SWITCHED
}
