package org.zinnia.testbed.check;

import java.util.Locale;

/** The named checks. */
public enum Promise {
  SAVED_TRANSFER_IS_NEVER_REVERTED(
      "While at most f replicas are faulty, every receipt names a block of the history, with the same outcome. A final receipt always does."),
  REVERSAL_HAS_PROOF(
      "Every reverted saved transfer comes with verified proof against more than f replicas."),
  EXCLUSION_HAS_PROOF(
      "No replica is accused or excluded without signed proof of its own misbehavior."),
  CONFLICT_REFUSES_WRITES(
      "While a conflict is unresolved, writes are refused with a visible status."),
  CONFLICT_READS_ARE_STALE(
      "While a conflict is unresolved, reads come from the last certified checkpoint and are marked stale."),
  HISTORY_IS_IDENTICAL("All running honest replicas expose one identical, gap-free history."),
  LEDGER_IS_CORRECT(
      "Each executed transfer was sent, executes once, and has the outcome of an independent replay. Reads return that replay's balances."),
  ORDER_HAS_ONE_RESULT(
      "A gateway that repeats, cancels or looks up an order gets the result that the history has for it."),
  FEED_MATCHES_HISTORY(
      "A bank's event feed, less its reversals, is exactly the bank's applied transfers, and is current at the end."),
  REFUSALS_ARE_RETRYABLE("An honest replica refuses a valid transfer only as retryable."),
  STALL_IS_VISIBLE("A replica that commits nothing for 15 s does not report ACTIVE."),
  EVERY_TRANSFER_IS_SAVED("After the drain, no transfer is pending."),
  HONEST_REPLICAS_RECOVER("After the drain, every running honest member accepts writes and signs."),
  AUDIT_PASSES(
      "The signatures are backfilled, and the log and each incident's bundle verify offline."),
  ATTACKS_HAPPENED("Every attack of the scenario really happened."),
  RECORDS_ARE_COMPLETE("Every load shard and every replica ran and left its records.");

  private final String description;

  Promise(String description) {
    this.description = description;
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getDescription() {
    return description;
  }
}
