package org.zinnia.cli.operations;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;

/** A backup's accounts, with the effects of later entries. Some of those entries can be unknown. */
final class LaterAccounts {
  /** The currency of an account that no known entry ties to one. */
  static final int UNKNOWN_CURRENCY = 0;

  /** Approvals expire when the replay after their epoch ends. */
  private record Approval(int epoch, Operation operation) {}

  private final LedgerSnapshot state;
  private final EpochHistory history;
  private final Map<Approval, BankSet> approvers = new HashMap<>();
  private final Set<Approval> laterApprovals = new HashSet<>();
  private final Map<Long, Long> balanceChanges = new TreeMap<>();
  private final Map<Long, Set<Long>> counterparties = new HashMap<>();
  private final Map<Long, Account> openedAccounts = new TreeMap<>();
  private final Map<Long, Operation.ApproveCreditLimit> decidedLimits = new HashMap<>();
  private final Map<Long, Long> confirmedDebits = new HashMap<>();
  private final Set<Long> uncertainAccounts = new TreeSet<>();

  /** The highest that any bank has approved since the backup. It bounds a debt. */
  private final Map<Long, Long> highestLimits = new HashMap<>();

  LaterAccounts(LedgerSnapshot state, EpochHistory history) {
    this.state = state;
    this.history = history;
    List<List<Operation>> approvals = state.listApprovals();
    for (int bank = 0; bank < approvals.size(); bank++) {
      BankSet approver = BankSet.of(bank);
      approvals
          .get(bank)
          .forEach(
              operation ->
                  approvers.merge(
                      new Approval(state.getEpoch(), operation), approver, BankSet::union));
    }
  }

  /** Takes each applied entry once, in any order. A confirmed debit may exceed the credit limit. */
  void applyEntry(Receipt receipt, boolean isConfirmed) {
    Operation operation = receipt.content().operation();
    switch (operation) {
      case Operation.Transfer transfer -> {
        addMovement(transfer.debitAccount(), -transfer.amount(), transfer.creditAccount());
        addMovement(transfer.creditAccount(), transfer.amount(), transfer.debitAccount());
        if (isConfirmed) {
          confirmedDebits.merge(transfer.debitAccount(), transfer.amount(), Math::addExact);
        }
      }
      case Operation.OpenAccount(long accountId, int currency) ->
          openAccount(accountId, currency, 0);
      case Operation.ApproveFundingAccount _, Operation.ApproveCreditLimit _ -> {
        BlockHeader header = receipt.blockProof().header();
        Approval approval =
            new Approval(header.epoch() - (header.hasFlag(BlockHeader.REPLAY) ? 1 : 0), operation);
        laterApprovals.add(approval);
        approvers.merge(
            approval,
            BankSet.of(Ids.getGatewayBank(receipt.content().gatewayId())),
            BankSet::union);
      }
      default -> {}
    }
  }

  /** Call this after the last entry. Throws if a debit exceeds what the known entries cover. */
  void resolveAccounts(boolean hasMissingEntries) {
    laterApprovals.stream().filter(this::hasQuorum).forEach(this::applyDecision);
    for (Approval approval : laterApprovals) {
      if (approval.operation instanceof Operation.ApproveCreditLimit limit) {
        highestLimits.merge(limit.accountId(), limit.creditLimit(), Math::max);
        if (hasMissingEntries && !hasQuorum(approval)) {
          uncertainAccounts.add(limit.accountId());
        }
      }
    }
    inferAccounts(new ArrayDeque<>(listChangedAccounts()));
    listChangedAccounts().forEach(this::requireCoveredBalance);
  }

  Stream<Account> streamAccounts() {
    return Stream.concat(state.streamAccounts(), openedAccounts.values().stream())
        .map(this::applyChanges);
  }

  /** Returns the accounts whose credit limit depends on an entry without a receipt. */
  Set<Long> getUncertainAccounts() {
    return uncertainAccounts;
  }

  /** Omits those that neither the backup nor the entries have opened yet. */
  private List<Account> listChangedAccounts() {
    return balanceChanges.keySet().stream()
        .flatMap(id -> Stream.ofNullable(findAccount(id)))
        .toList();
  }

  private void addMovement(long accountId, long amount, long counterparty) {
    balanceChanges.merge(accountId, amount, Math::addExact);
    if (state.getAccount(counterparty) == null) {
      counterparties.computeIfAbsent(accountId, _ -> new HashSet<>()).add(counterparty);
    }
  }

  private boolean hasQuorum(Approval approval) {
    int bankCount = history.getCommittee(approval.epoch).getAdminKeys().size();
    return approvers.getOrDefault(approval, BankSet.EMPTY).size()
        >= Thresholds.getQuorum(bankCount);
  }

  private void applyDecision(Approval approval) {
    if (approval.operation instanceof Operation.ApproveFundingAccount funding) {
      openAccount(funding.accountId(), funding.currency(), funding.creditLimit());
    } else if (approval.operation instanceof Operation.ApproveCreditLimit limit) {
      decidedLimits.merge(
          limit.accountId(),
          limit,
          (first, second) -> first.versionMillis() >= second.versionMillis() ? first : second);
    }
  }

  /** An applied transfer proves that both its accounts are open, and have the same currency. */
  private void inferAccounts(ArrayDeque<Account> knownAccounts) {
    balanceChanges.keySet().stream()
        .filter(id -> findAccount(id) == null)
        .forEach(uncertainAccounts::add);
    while (!knownAccounts.isEmpty()) {
      Account known = knownAccounts.remove();
      for (long accountId : counterparties.getOrDefault(known.accountId(), Set.of())) {
        if (findAccount(accountId) == null) {
          openAccount(accountId, known.currency(), 0);
          knownAccounts.add(Objects.requireNonNull(findAccount(accountId)));
        }
      }
    }
    balanceChanges.keySet().forEach(id -> openAccount(id, UNKNOWN_CURRENCY, 0));
  }

  private void openAccount(long accountId, int currency, long creditLimit) {
    if (findAccount(accountId) == null) {
      openedAccounts.put(accountId, new Account(accountId, currency, 0, creditLimit));
    }
  }

  private @Nullable Account findAccount(long accountId) {
    Account opened = openedAccounts.get(accountId);
    return opened != null ? opened : state.getAccount(accountId);
  }

  private void requireCoveredBalance(Account account) {
    long accountId = account.accountId();
    long balance = applyChanges(account).balance();
    long creditLimit = Math.max(account.creditLimit(), highestLimits.getOrDefault(accountId, 0L));
    // A lowered credit limit can have left the backup's balance below it.
    InvalidDataException.require(
        Math.addExact(balance, confirmedDebits.getOrDefault(accountId, 0L))
            >= Math.min(account.balance(), -creditLimit),
        "account %s would have the balance %d, below its credit limit; the receipt of a credit to it is missing, or those of the approvals of its limit. If its bank accepts the debt, name its debits with --confirmed-receipts",
        Ids.formatAccountId(accountId),
        balance);
  }

  private Account applyChanges(Account account) {
    Operation.ApproveCreditLimit decided = decidedLimits.get(account.accountId());
    return new Account(
        account.accountId(),
        account.currency(),
        Math.addExact(account.balance(), balanceChanges.getOrDefault(account.accountId(), 0L)),
        decided == null ? account.creditLimit() : decided.creditLimit());
  }
}
