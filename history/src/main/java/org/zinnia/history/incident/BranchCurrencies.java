package org.zinnia.history.incident;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** The currency of an account, which a displaced branch may have opened differently or alone. */
final class BranchCurrencies {
  private final LedgerSnapshot survivingState;

  /**
   * By the last applied opening or approval. Once an account is open, only an approval of its own
   * currency applies.
   */
  private final Long2IntMap openedAccounts = new Long2IntOpenHashMap();

  BranchCurrencies(LedgerSnapshot survivingState) {
    this.survivingState = survivingState;
  }

  /** Takes the displaced blocks of one branch, in order. */
  void recordOpenings(FullBlock block) {
    block.visitResults(
        (batch, index, outcome, _) -> {
          if (outcome == Outcome.APPLIED && !batch.isTransfer(index)) {
            switch (batch.getEntry(index).content().operation()) {
              case Operation.OpenAccount opening ->
                  openedAccounts.put(opening.accountId(), opening.currency());
              case Operation.ApproveFundingAccount approval ->
                  openedAccounts.put(approval.accountId(), approval.currency());
              default -> {}
            }
          }
        });
  }

  int findDisplacedCurrency(long accountId) {
    return openedAccounts.containsKey(accountId)
        ? openedAccounts.get(accountId)
        : findSurvivingCurrency(accountId);
  }

  int findSurvivingCurrency(long accountId) {
    Account account = survivingState.getAccount(accountId);
    if (account == null) {
      throw new IllegalStateException(
          "the checkpoint at height %d lacks account %s; a later checkpoint is required"
              .formatted(survivingState.getHeight(), Ids.formatAccountId(accountId)));
    }
    return account.currency();
  }
}
