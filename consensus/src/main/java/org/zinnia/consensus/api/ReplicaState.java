package org.zinnia.consensus.api;

/** The state that operators and gateways see. Only {@code ACTIVE} accepts writes. */
public enum ReplicaState {
  /** Starting or catching up. Reads are refused. */
  SYNCING,
  ACTIVE,
  /** Too few replicas are reachable or voting. Nobody is accused. */
  NO_QUORUM,
  /** Frozen by a conflict or by proofs; reports are being collected. */
  CONFLICT,
  /** The epoch change is deciding, reconciling or replaying. */
  RECOVERING,
  /** Frozen by a committee change. */
  RECONFIGURING,
  /** This replica's key is proven culpable. */
  EXCLUDED
}
