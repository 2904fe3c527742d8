package org.zinnia.consensus.api;

/** A block's progress at one replica, in its usual order. Any step can be omitted or repeated. */
public enum BlockStep {
  /** The leader began to select the block's batches. */
  SELECTED,
  /** Another replica received the proposal. */
  RECEIVED,
  /** The proposal is first in the queue, and its parent or a batch is missing. */
  AWAITING_DATA,
  /** The proposal waits for signature checks or index lookups. */
  AWAITING_CHECKS,
  EXECUTING,
  EXECUTED,
  /** The block is durable, and the PREPARE vote or the leader's proposal was sent. */
  PREPARE_SENT,
  /** The replica has the PREPARE certificate. */
  PREPARED,
  COMMIT_SENT,
  COMMITTED
}
