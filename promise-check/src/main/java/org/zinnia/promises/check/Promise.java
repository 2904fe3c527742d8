package org.zinnia.promises.check;

import java.util.Locale;

/** The checks, each with the promise that it tests. */
public enum Promise {
  /** Without a fork, a saved transfer keeps its block and outcome. */
  SAVED_IS_NOT_REVERTED,
  /** A displaced receipt gets a proof against more than {@code f} seats. */
  REVERSAL_HAS_PROOF,
  /** A recovery keeps, replays or reverts every saved transfer, and a failure stays one. */
  RECOVERY_FINDS_SAVED_TRANSFERS,
  /** No honest replica is named or excluded. */
  NO_FALSE_BLAME,
  /** In a conflict, a replica is not writable, and its reads are stale. */
  CONFLICT_IS_VISIBLE,
  /** A replica that cannot confirm its state with a quorum refuses a read, or marks it stale. */
  UNCONFIRMED_READ_IS_STALE,
  /** All honest replicas list the same transfers from the first block on. */
  HISTORY_IS_IDENTICAL,
  /**
   * A final result never changes, and every host gets the same one. A finally cancelled key is
   * never paid.
   */
  FINAL_IS_IN_HISTORY,
  /** A key executes once, a reference is paid once, and nothing executes that was not submitted. */
  ORDER_IS_PAID_ONCE,
  /** A result belongs to its request, other values give a conflict, and a cancel has a cause. */
  RESULT_MATCHES_REQUEST,
  /**
   * Outcomes follow the balances and paid references, and no transfer executes after its deadline.
   */
  OUTCOME_FOLLOWS_RULES,
  /**
   * Outside a replay, no transfer executes beyond its gateway's limits, after the gateway's
   * revocation, or while its bank is suspended. A change that is not final reverts no transfer.
   */
  CONTROLS_ARE_ENFORCED,
  /** Only an order beyond the retention is too old. */
  TOO_OLD_ONLY_BEYOND_RETENTION,
  /**
   * A lookup finds what was saved before the call. {@code watchReceipt} never reports a paid key as
   * dropped.
   */
  LOOKUP_IS_CURRENT,
  /**
   * A balance is that of the history at its height, and includes every saved transfer unless it is
   * stale or from a checkpoint.
   */
  BALANCE_IS_CORRECT,
  /**
   * A feed, less its reversals, is exactly the bank's applied transfers, across restarts and
   * failovers. It has delivered everything up to its {@code completeHeight}.
   */
  FEED_EQUALS_HISTORY,
  /**
   * Once the replicas are healthy, a feed's {@code completeHeight} reaches the highest saved height
   * within a minute, also under load and with a slow consumer.
   */
  FEED_BECOMES_COMPLETE,
  /** Refusals are retryable, except that of a revoked key. */
  REFUSAL_IS_RETRYABLE,
  /**
   * Every order is decided, every replica recovers, and every feed catches up, each within three
   * minutes. Nothing crashes, and errors and exit codes are the documented ones.
   */
  RUN_COMPLETES;

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
