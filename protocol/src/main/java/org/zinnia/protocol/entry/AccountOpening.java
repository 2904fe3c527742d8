package org.zinnia.protocol.entry;

import org.jspecify.annotations.Nullable;

/**
 * An applied opening of an account, or an applied approval of one. An open account admits only
 * approvals of its own currency, so the last of these before a transfer has the transfer's.
 */
public record AccountOpening(long accountId, int currency) {
  /** Returns null for any other result. */
  public static @Nullable AccountOpening fromResult(Operation operation, Outcome outcome) {
    if (outcome != Outcome.APPLIED) {
      return null;
    }
    return switch (operation) {
      case Operation.OpenAccount opening ->
          new AccountOpening(opening.accountId(), opening.currency());
      case Operation.ApproveFundingAccount approval ->
          new AccountOpening(approval.accountId(), approval.currency());
      default -> null;
    };
  }

  /** Returns whether the result is an opening of an account of {@code bank}. */
  public static boolean isOfBank(Operation operation, Outcome outcome, int bank) {
    AccountOpening opening = fromResult(operation, outcome);
    return opening != null && Ids.getAccountBank(opening.accountId) == bank;
  }
}
