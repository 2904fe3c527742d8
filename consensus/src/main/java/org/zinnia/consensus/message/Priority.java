package org.zinnia.consensus.message;

/** The order in which a link sends messages. Only {@link #CONTROL} messages arrive in order. */
public enum Priority {
  /** Votes, acknowledgements, proposals, requests and gossip. */
  CONTROL,

  /** Data that a proposal, a decision or a replay lacks. */
  REQUIRED,

  /** New batches. */
  BATCH,

  /** Other data, which keeps a tenth of the link. */
  BULK
}
