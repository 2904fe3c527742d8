package org.zinnia.consensus.api;

/** Why a replica timed out a view. None of these is evidence against the leader. */
public enum TimeoutReason {
  /**
   * A batch, a replay block, a decision or the first commit after a loss of the quorum has waited
   * beyond the deadline.
   */
  DEADLINE,
  PROVEN_FAULTY,
  /** The leader is silent, disconnected or ignored. */
  SILENT,
  DECLINED,
  /** The leader has not ended its view. */
  VIEW_LIMIT,
  LATE_BLOCK_TIME,
  /** The leader has marked no checkpoint for twice the checkpoint interval. */
  OVERDUE_CHECKPOINT,
  /** The backoff has stayed raised under this leader. */
  RAISED_BACKOFF,
  /** More seats than the fault bound have timed out this leader. */
  OTHER_SEATS,
  INVALID_PROPOSAL,
  /** This replica leads, and had signed another block of the view before a restart. */
  SIGNER_REFUSED
}
