package org.zinnia.consensus.chain;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.Account;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** Reads committed balances from a ledger that has also executed speculative blocks. */
public final class AccountReader {
  private AccountReader() {}

  /** Returns the account at the committed tip, by taking the speculative transfers back out. */
  public static @Nullable Account readCommitted(Executor executor, long accountId) {
    Account account = executor.getLedger().getAccount(accountId);
    List<Operation> applied = new ArrayList<>();
    executor
        .streamSpeculativeBlocks()
        .forEach(
            block ->
                block.visitResults(
                    (batch, index, outcome, _) -> {
                      // An operation that opens an account has its id where a transfer has the
                      // debit account.
                      if (outcome == Outcome.APPLIED
                          && (batch.getDebitAccount(index) == accountId
                              || batch.getCreditAccount(index) == accountId)) {
                        applied.add(batch.getOperation(index));
                      }
                    }));
    for (Operation operation : applied) {
      // Approvals beyond the quorum are applied too, but do not open the account.
      if (operation instanceof Operation.ApproveFundingAccount approval
          && approval.accountId() == accountId
          && Collections.frequency(applied, approval)
              > executor.getLedger().countSurplusApprovals(approval)) {
        return null;
      }
      account = account == null ? null : undoOperation(account, operation);
    }
    return account == null
        ? null
        : new Account(
            accountId,
            account.currency(),
            account.balance(),
            executor.getLedger().findCreditLimit(account, executor.getCommittedId().height()));
  }

  private static @Nullable Account undoOperation(Account account, Operation operation) {
    long id = account.accountId();
    return switch (operation) {
      case Operation.Transfer transfer -> {
        long change =
            (transfer.creditAccount() == id ? transfer.amount() : 0)
                - (transfer.debitAccount() == id ? transfer.amount() : 0);
        yield new Account(
            id, account.currency(), account.balance() - change, account.creditLimit());
      }
      case Operation.OpenAccount opening when opening.accountId() == id -> null;
      default -> account;
    };
  }
}
