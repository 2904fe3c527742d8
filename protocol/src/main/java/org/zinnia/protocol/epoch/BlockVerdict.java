package org.zinnia.protocol.epoch;

/** What a valid block proof shows, relative to the newest epoch that the verifier knows. */
public enum BlockVerdict {
  /** The newest epoch confirmed the block, or the winner of a closed epoch descends from it. */
  FINAL,

  /** The newest epoch committed the block. A recovery can displace it. */
  SAVED,

  /**
   * The keys of a closed epoch signed the certificate, possibly after that epoch ended. It counts
   * as evidence, and does not show that the block is in the history.
   */
  CERTIFIED_IN_CLOSED_EPOCH
}
