package org.zinnia.history.incident;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.AccountOpening;
import org.zinnia.protocol.entry.Ids;

/** The currency of an account, which a displaced branch may have opened differently or alone. */
final class BranchCurrencies {
  private final LedgerSnapshot survivingState;

  /** By the last {@link AccountOpening}. */
  private final Long2IntMap openedAccounts = new Long2IntOpenHashMap();

  BranchCurrencies(LedgerSnapshot survivingState) {
    this.survivingState = survivingState;
  }

  /** Takes the displaced blocks of one branch, in order. */
  void recordOpenings(FullBlock block) {
    block.visitResults(
        (batch, index, outcome, _) -> {
          AccountOpening opening =
              batch.isTransfer(index)
                  ? null
                  : AccountOpening.fromResult(batch.getOperation(index), outcome);
          if (opening != null) {
            openedAccounts.put(opening.accountId(), opening.currency());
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
