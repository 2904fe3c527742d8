package org.zinnia.consensus.api;

/** What the oldest received proposal, and so every later one, waits for before the vote. */
public enum VoteDelayCause {
  /** A batch or an ancestor has not arrived. */
  DATA,
  /** Signatures are being checked, or ids looked up. */
  CHECKS,
  EXECUTION
}
