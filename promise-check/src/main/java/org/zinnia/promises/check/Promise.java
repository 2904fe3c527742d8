package org.zinnia.promises.check;

import java.util.Locale;

/** The checks. docs/promise-check.md names the promise behind each. */
public enum Promise {
  SAVED_IS_NOT_REVERTED,
  REVERSAL_HAS_PROOF,
  RECOVERY_FINDS_SAVED_TRANSFERS,
  NO_FALSE_BLAME,
  CONFLICT_IS_VISIBLE,
  HISTORY_IS_IDENTICAL,
  FINAL_IS_IN_HISTORY,
  ORDER_IS_PAID_ONCE,
  RESULT_MATCHES_REQUEST,
  OUTCOME_FOLLOWS_RULES,
  TOO_OLD_ONLY_BEYOND_RETENTION,
  LOOKUP_IS_CURRENT,
  BALANCE_IS_CORRECT,
  FEED_EQUALS_HISTORY,
  REFUSAL_IS_RETRYABLE,
  RUN_COMPLETES;

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
