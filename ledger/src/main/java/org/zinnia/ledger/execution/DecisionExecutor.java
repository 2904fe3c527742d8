package org.zinnia.ledger.execution;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.state.AccountTable;
import org.zinnia.ledger.state.Bank;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.ledger.state.PaymentState;
import org.zinnia.ledger.state.UndoLog;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Operation.ApproveCreditLimit;
import org.zinnia.protocol.entry.Operation.ApproveSuspension;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.receipt.BankControls.Suspension;

/**
 * Counts the banks' approvals of suspensions, limits, deadlines and retentions, and applies each at
 * its quorum. The highest version holds in any order of execution. The {@link UndoLog} undoes all
 * of it.
 */
final class DecisionExecutor {
  private record CreditChange(long height, long accountId, long oldLimit) {}

  private record RetentionChange(long height, Retention oldRetention) {}

  /** Those that this ledger has executed, oldest first. Each took an admin quorum. */
  private final List<CreditChange> creditChanges = new ArrayList<>();

  private final List<RetentionChange> retentionChanges = new ArrayList<>();

  private final LedgerState state;
  private final AccountTable accounts;
  private final UndoLog undoLog;

  DecisionExecutor(LedgerState state) {
    this.state = state;
    accounts = state.getAccounts();
    undoLog = state.getUndoLog();
  }

  Outcome approveSuspension(Bank approver, ApproveSuspension approval, BlockContext block) {
    if (approval.bank() >= state.getBanks().size()
        || !isValidVersion(approval.versionMillis(), block)) {
      return Outcome.REJECTED_MALFORMED;
    }
    Bank bank = state.getBanks().get(approval.bank());
    Suspension last = bank.findSuspension(block.height());
    Suspension next =
        new Suspension(block.height(), approval.versionMillis(), approval.isSuspended());
    boolean isNewer = last == null || last.versionMillis() < next.versionMillis();
    return addApproval(approver, approval, isNewer, () -> bank.addSuspension(next, undoLog));
  }

  Outcome approveCreditLimit(Bank approver, ApproveCreditLimit approval, BlockContext block) {
    if (approval.creditLimit() < 0 || !isValidVersion(approval.versionMillis(), block)) {
      return Outcome.REJECTED_MALFORMED;
    }
    long accountId = approval.accountId();
    Account account = accounts.getAccount(accountId);
    if (account == null) {
      return Outcome.SKIPPED_UNKNOWN_KEY;
    }
    Map<Long, Long> versions =
        state.getBanks().get(Ids.getAccountBank(accountId)).getCreditVersions();
    Long oldVersion = versions.get(accountId);
    return addApproval(
        approver,
        approval,
        oldVersion == null || oldVersion < approval.versionMillis(),
        () -> {
          versions.put(accountId, approval.versionMillis());
          accounts.setCreditLimit(accountId, approval.creditLimit());
          creditChanges.add(new CreditChange(block.height(), accountId, account.creditLimit()));
          undoLog.addAction(
              () -> {
                creditChanges.removeLast();
                versions.compute(accountId, (_, _) -> oldVersion);
                accounts.setCreditLimit(accountId, account.creditLimit());
              });
        });
  }

  /**
   * Returns the credit limit that {@code account}, as it is now, had after the block at {@code
   * height}.
   */
  long findCreditLimit(Account account, long height) {
    return creditChanges.reversed().stream()
        .takeWhile(change -> change.height > height)
        .filter(change -> change.accountId == account.accountId())
        .mapToLong(CreditChange::oldLimit)
        .reduce(account.creditLimit(), (_, older) -> older);
  }

  Outcome approveRetention(Bank approver, Operation.ApproveRetention approval, BlockContext block) {
    if (!approval.retention().isValid() || !isValidVersion(approval.versionMillis(), block)) {
      return Outcome.REJECTED_MALFORMED;
    }
    PaymentState payments = state.getPayments();
    return addApproval(
        approver,
        approval,
        payments.getRetentionVersion() < approval.versionMillis(),
        () -> {
          if (block.rules().isAtLeast(RuleVersion.VERSION_5)
              && approval.retention().equals(payments.getRetention())) {
            payments.releaseMarks(block.timeMillis());
          }
          retentionChanges.add(new RetentionChange(block.height(), payments.getRetention()));
          undoLog.addAction(retentionChanges::removeLast);
          payments.setRetention(approval.retention(), approval.versionMillis());
        });
  }

  /** Returns the retention after the block at {@code height}. */
  Retention findRetention(long height) {
    return retentionChanges.stream()
        .filter(change -> change.height > height)
        .map(RetentionChange::oldRetention)
        .findFirst()
        .orElse(state.getPayments().getRetention());
  }

  Outcome approveAccountLimit(Bank approver, Operation.ApproveAccountLimit approval) {
    if (approval.bank() >= state.getBanks().size()
        || !Operation.ApproveAccountLimit.isValidPageCount(approval.pageCount())) {
      return Outcome.REJECTED_MALFORMED;
    }
    PaymentState payments = state.getPayments();
    return addApproval(
        approver,
        approval,
        payments.getPageLimit(approval.bank()) < approval.pageCount(),
        () -> payments.setPageLimit(approval.bank(), approval.pageCount()));
  }

  Outcome approveDeadlines(Bank approver, Operation.ApproveDeadlines approval) {
    return addApproval(approver, approval, /* isNewer= */ true, state::enableDeadlines);
  }

  /**
   * An approval beyond the quorum is applied without effect, so that its outcome does not depend on
   * a race. A quorum of applied approvals therefore proves that the decision took effect.
   */
  private Outcome addApproval(Bank approver, Operation approval, boolean isNewer, Runnable effect) {
    ByteBuffer key = ByteBuffer.wrap(approval.encode());
    Map<ByteBuffer, Operation> approvals = approver.getDecisionApprovals();
    int approvalCount = countApprovals(key) + 1;
    if (approvals.containsKey(key) || (!isNewer && approvalCount <= state.getAdminQuorum())) {
      return Outcome.REJECTED_ALREADY_EXISTS;
    }
    if (approvals.size() >= LedgerLimits.MAXIMUM_APPROVALS_PER_BANK) {
      return Outcome.REJECTED_LIMIT_EXCEEDED;
    }
    approvals.put(key, approval);
    undoLog.addAction(() -> approvals.remove(key));
    if (approvalCount == state.getAdminQuorum()) {
      effect.run();
    }
    return Outcome.APPLIED;
  }

  private int countApprovals(ByteBuffer key) {
    return (int)
        state.getBanks().stream()
            .filter(bank -> bank.getDecisionApprovals().containsKey(key))
            .count();
  }

  /** A replayed approval has passed this check on its own branch, whose time may be later. */
  private static boolean isValidVersion(long versionMillis, BlockContext block) {
    return block.isReplay()
        || versionMillis <= block.timeMillis() + LedgerLimits.MAXIMUM_VERSION_LEAD_MILLIS;
  }
}
