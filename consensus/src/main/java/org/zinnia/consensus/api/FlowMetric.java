package org.zinnia.consensus.api;

/** The state of the limits between a gateway's entry and its block. */
public enum FlowMetric {
  /** The limit on own entries that a quorum has not acknowledged. */
  WINDOW_ENTRIES,
  IN_FLIGHT_ENTRIES,
  /** From the submission of the last finished batch to a quorum's acknowledgement. */
  ACKNOWLEDGEMENT_MILLIS,
  /** The least time between blocks that an overload calls for. */
  PACING_MILLIS,
  /** The limit that a full uplink sets, or 0. */
  UPLINK_ENTRIES_PER_SECOND,
  /** The unit of the timeouts, without a leader's backoff. */
  UNIT_MILLIS,
  /** Held entries of all origins whose signatures are not checked. */
  UNCHECKED_ENTRIES,
  /** Checked entries that are neither acknowledged by a quorum nor in a block. */
  NOT_DUE_ENTRIES,
  /** Checked entries that a quorum has acknowledged, and that are in no block. */
  DUE_ENTRIES,
  /** Entries of executed blocks that are not committed. */
  ORDERED_ENTRIES,
  MISSING_BATCHES,
  HEAVY_ORIGINS,
  /** Committed blocks that this replica has yet to execute. */
  LAG_BLOCKS,
  /** 1 while the replica reports that its machine is slow. */
  SLOW
}
