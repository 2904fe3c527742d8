package org.zinnia.consensus.api;

/**
 * A step of a recovery that this replica has reached.
 *
 * @param elapsedMillis the time since the first step
 * @param fetchedBytes the bytes of blocks and state that were fetched since the first step
 * @param leader the leader of the running consensus instance
 */
public record RecoveryStep(
    Kind kind, long elapsedMillis, long height, int leader, long fetchedBytes) {
  /** A replica can skip steps, for instance if it receives the epoch record from a peer. */
  public enum Kind {
    FROZEN,
    REPORT_SIGNED,
    REPORTS_SUFFICIENT,
    FIRST_BLOCK_FETCHED,
    BRANCHES_STORED,
    DECISION_PREPARED,
    EPOCH_RECORD_ADOPTED,
    WINNER_COMMITTED,
    REPLAY_PREPARED,
    REPLAY_STARTED,
    REPLAY_EXECUTED,
    REPLAY_COMMITTED
  }
}
