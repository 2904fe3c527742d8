package org.zinnia.ledger;

import static org.zinnia.ledger.Fixtures.BANK_COUNT;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_ALREADY_EXISTS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_CURRENCY_MISMATCH;
import static org.zinnia.protocol.entry.Outcome.REJECTED_DUPLICATE_REPAYMENT;
import static org.zinnia.protocol.entry.Outcome.REJECTED_GATEWAY_REVOKED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_INSUFFICIENT_FUNDS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_INVALID_AMOUNT;
import static org.zinnia.protocol.entry.Outcome.REJECTED_NOT_AUTHORIZED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_UNKNOWN_ACCOUNT;
import static org.zinnia.protocol.entry.Outcome.REJECTED_UNKNOWN_GATEWAY;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_INVALID_SIGNATURE;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_SEQUENCE_GAP;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_SEQUENCE_USED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_UNKNOWN_KEY;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_WRONG_EPOCH;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** The rules with plain maps and no optimization. It has no state limits and no undo. */
final class ModelLedger {
  record Result(TestEntry entry, Outcome outcome) {}

  record Authority(
      Map<Integer, PublicKey> keys,
      Set<Integer> revokedGateways,
      Set<List<Object>> adminKeyHistory) {}

  final Map<Long, Account> accounts = new HashMap<>();
  final Map<Integer, PublicKey> keys = new HashMap<>();
  final Set<Integer> revokedGateways = new HashSet<>();
  final Map<Integer, Map<Long, Result>> results = new HashMap<>();

  /** The admins with a wrong proof of possession in this block. The caller clears it. */
  final Set<Integer> failedAdminIds = new HashSet<>();

  private final Set<List<Object>> adminKeyHistory = new HashSet<>();
  private final Map<Operation, Set<Integer>> approvals = new HashMap<>();
  private final Map<List<Object>, Operation> proofParts = new HashMap<>();
  private final boolean isCurrent;
  private final boolean needsProofs;
  private final boolean hasPaymentIds;
  private final boolean repeatsAdminChanges;
  private final Set<List<Object>> paidReferences = new HashSet<>();
  private boolean isReplaying;
  private int epoch;

  ModelLedger(Genesis genesis, RuleVersion rules) {
    isCurrent = rules != RuleVersion.ORIGINAL;
    needsProofs = rules.isAtLeast(RuleVersion.VERSION_3);
    hasPaymentIds = !rules.isLegacy();
    repeatsAdminChanges = rules.isAtLeast(RuleVersion.VERSION_5);
    for (int bank = 0; bank < BANK_COUNT; bank++) {
      installAdminKey(Ids.createAdminId(bank), genesis.members().get(bank).adminKey());
    }
    genesis.gateways().forEach(gateway -> keys.put(gateway.gatewayId(), gateway.key()));
    for (var range : genesis.accounts()) {
      for (long id = range.firstAccountId(); id < range.firstAccountId() + range.count(); id++) {
        accounts.put(id, new Account(id, range.currency(), range.balance(), range.creditLimit()));
      }
    }
  }

  Map<Long, Result> getResults(int gatewayId) {
    return results.computeIfAbsent(gatewayId, _ -> new HashMap<>());
  }

  Authority copyAuthority() {
    return new Authority(
        new HashMap<>(keys), new HashSet<>(revokedGateways), new HashSet<>(adminKeyHistory));
  }

  Outcome executeEntry(TestEntry entry) {
    var content = entry.content();
    if (entry.epoch() != epoch) {
      return SKIPPED_WRONG_EPOCH;
    } else if (!keys.containsKey(content.gatewayId())
        || revokedGateways.contains(content.gatewayId())) {
      return SKIPPED_UNKNOWN_KEY;
    } else if (hasPaymentId(entry) && !isSigned(entry)) {
      return SKIPPED_INVALID_SIGNATURE;
    } else if (content.sequence() < 0 && !hasPaymentId(entry)) {
      return SKIPPED_SEQUENCE_GAP;
    } else if (findResult(entry) != null) {
      return hasPaymentId(entry) ? Outcome.SKIPPED_ID_USED : SKIPPED_SEQUENCE_USED;
    } else if (isDuplicate(entry)) {
      return recordResult(entry, REJECTED_DUPLICATE_REPAYMENT);
    }
    return isSigned(entry)
        ? recordResult(
            entry, lacksFundingRole(content) ? REJECTED_NOT_AUTHORIZED : applyOperation(content))
        : SKIPPED_INVALID_SIGNATURE;
  }

  /**
   * Starts the next epoch and replays the results of one displaced branch. {@code attested} is null
   * unless the branch has a commit certificate.
   */
  void replayBranch(List<Result> displaced, Authority branch, Authority attested) {
    epoch++;
    isReplaying = true;
    var paidPayments = new HashSet<List<Object>>();
    List<Result> queue = displaced;
    boolean isFinalPass = false;
    for (int pass = 0; !queue.isEmpty(); pass++) {
      var deferred = new ArrayList<Result>();
      boolean hasProgress = false;
      for (Result result : queue) {
        Outcome outcome =
            pass == 0 || !isCurrent
                ? replayResult(
                    result,
                    pass == 0 ? paidPayments : new HashSet<>(),
                    branch,
                    isCurrent ? attested : null)
                : retryEntry(result.entry);
        if (result.outcome == APPLIED
            && result.entry.content().operation()
                instanceof Operation.RotateAdminKey(PublicKey key)) {
          branch.adminKeyHistory.add(List.of(result.entry.content().gatewayId(), key));
        }
        if (outcome == REJECTED_INSUFFICIENT_FUNDS && result.outcome == APPLIED && !isFinalPass) {
          deferred.add(result);
        } else if (!outcome.isSkipped()) {
          hasProgress |= recordResult(result.entry, outcome) == APPLIED;
        }
      }
      queue = deferred;
      isFinalPass = !hasProgress || pass + 1 == LedgerLimits.MAXIMUM_RETRY_PASSES;
    }
    if (isCurrent) {
      approvals.clear();
    }
    proofParts.clear();
    isReplaying = false;
  }

  private Outcome retryEntry(TestEntry entry) {
    return isDuplicate(entry) ? REJECTED_DUPLICATE_REPAYMENT : applyOperation(entry.content());
  }

  private Outcome replayResult(
      Result displaced, Set<List<Object>> paidPayments, Authority branch, Authority attested) {
    var content = displaced.entry.content();
    Result surviving = findResult(displaced.entry);
    if (surviving != null) {
      var payment = findPayment(surviving.entry);
      if (payment != null
          && !hasPaymentIds
          && surviving.outcome == APPLIED
          && displaced.outcome != APPLIED
          && (content.operation().equals(CANCEL) || payment.equals(findPayment(displaced.entry)))) {
        paidPayments.add(payment);
      }
      return SKIPPED_SEQUENCE_USED;
    } else if (!keys.containsKey(content.gatewayId())) {
      return SKIPPED_UNKNOWN_KEY;
    }
    int sender = content.gatewayId();
    boolean isDemoted = !isSigned(displaced.entry);
    boolean isBackdated =
        attested != null
            && !branch.adminKeyHistory.contains(
                List.of(sender, attested.keys.getOrDefault(sender, keys.get(sender))));
    if (isDemoted
        && (attested == null
            || Ids.getGatewayIndex(sender) != 0
            || content.operation() instanceof Operation.RotateAdminKey
            || (isBackdated && content.operation() instanceof Operation.ApproveFundingAccount))) {
      return SKIPPED_INVALID_SIGNATURE;
    } else if (hasPaymentIds && displaced.outcome == REJECTED_DUPLICATE_REPAYMENT) {
      return isDuplicate(displaced.entry) ? displaced.outcome : Outcome.SKIPPED_REFERENCE_UNPAID;
    } else if (displaced.outcome != APPLIED && !isExecutedAgain(displaced)) {
      return displaced.outcome;
    } else if (isDuplicate(displaced.entry)) {
      return REJECTED_DUPLICATE_REPAYMENT;
    } else if ((attested == null ? revokedGateways : attested.revokedGateways).contains(sender)) {
      return REJECTED_GATEWAY_REVOKED;
    } else if (paidPayments.contains(findPayment(displaced.entry))) {
      return REJECTED_DUPLICATE_REPAYMENT;
    } else if (attested == null && lacksFundingRole(content)) {
      return REJECTED_NOT_AUTHORIZED;
    }
    Outcome outcome = applyOperation(content);
    if (isDemoted
        && outcome == APPLIED
        && content.operation() instanceof Operation.RegisterGateway registration) {
      revokedGateways.add(registration.gatewayId());
      if (isBackdated) {
        attested.revokedGateways.add(registration.gatewayId());
      }
    }
    return outcome;
  }

  /** Returns whether a replay executes the admin entry although {@code displaced} rejected it. */
  private boolean isExecutedAgain(Result displaced) {
    var content = displaced.entry.content();
    return repeatsAdminChanges
        && Ids.getGatewayIndex(content.gatewayId()) == 0
        && !(content.operation() instanceof Operation.RotateAdminKey)
        && Set.of(REJECTED_ALREADY_EXISTS, REJECTED_UNKNOWN_GATEWAY).contains(displaced.outcome);
  }

  private Outcome applyOperation(EntryContent content) {
    int sender = content.gatewayId();
    int bank = Ids.getGatewayBank(sender);
    boolean isAdmin = Ids.getGatewayIndex(sender) == 0;
    return switch (content.operation()) {
      case Operation.Cancel _ -> CANCELLED;
      case Operation.Transfer transfer
          when !isAdmin && Ids.getAccountBank(transfer.debitAccount()) == bank ->
          applyTransfer(transfer);
      case Operation.RegisterGateway(int id, PublicKey key)
          when isAdmin && id != sender && Ids.getGatewayBank(id) == bank ->
          !keys.containsKey(id) && failedAdminIds.contains(sender)
              ? Outcome.SKIPPED_DEFERRED
              : keys.putIfAbsent(id, key) == null ? APPLIED : REJECTED_ALREADY_EXISTS;
      case Operation.RevokeGateway(int id)
          when isAdmin && id != sender && Ids.getGatewayBank(id) == bank ->
          applyRevocation(id);
      case Operation.OpenAccount(long id, int currency)
          when isAdmin && Ids.getAccountBank(id) == bank ->
          accounts.putIfAbsent(id, new Account(id, currency, 0, 0)) == null
              ? APPLIED
              : REJECTED_ALREADY_EXISTS;
      case Operation.RotateAdminKey(PublicKey key) when isAdmin -> applyRotation(content, key);
      case Operation.ProveAdminKey _ when !needsProofs -> Outcome.REJECTED_MALFORMED;
      case Operation.ProveAdminKey part when isAdmin -> {
        proofParts.put(List.of(sender, part.isSecondPart()), part);
        yield APPLIED;
      }
      case Operation.ApproveFundingAccount approval when isAdmin -> applyApproval(bank, approval);
      default -> REJECTED_NOT_AUTHORIZED;
    };
  }

  /** The genesis has gateway 1 of each bank. */
  private boolean lacksFundingRole(EntryContent content) {
    return isCurrent
        && Ids.getGatewayIndex(content.gatewayId()) > 1
        && content.operation() instanceof Operation.Transfer transfer
        && accounts.containsKey(transfer.debitAccount())
        && accounts.get(transfer.debitAccount()).creditLimit() > 0;
  }

  private Outcome applyRevocation(int gatewayId) {
    if (!keys.containsKey(gatewayId)) {
      return isCurrent ? SKIPPED_UNKNOWN_KEY : REJECTED_UNKNOWN_GATEWAY;
    }
    return revokedGateways.add(gatewayId) ? APPLIED : REJECTED_UNKNOWN_GATEWAY;
  }

  private Outcome applyTransfer(Operation.Transfer transfer) {
    Account debit = accounts.get(transfer.debitAccount());
    Account credit = accounts.get(transfer.creditAccount());
    if (transfer.amount() <= 0) {
      return REJECTED_INVALID_AMOUNT;
    } else if (debit == null || credit == null) {
      return REJECTED_UNKNOWN_ACCOUNT;
    } else if (debit.currency() != credit.currency()) {
      return REJECTED_CURRENCY_MISMATCH;
    } else if (debit.balance() + debit.creditLimit() < transfer.amount()) {
      return REJECTED_INSUFFICIENT_FUNDS;
    }
    addToBalance(debit.accountId(), -transfer.amount());
    addToBalance(credit.accountId(), transfer.amount());
    return APPLIED;
  }

  private Outcome applyApproval(int bank, Operation.ApproveFundingAccount approval) {
    var approvers = approvals.computeIfAbsent(approval, _ -> new HashSet<>());
    int quorum = Thresholds.getQuorum(BANK_COUNT);
    long id = approval.accountId();
    if ((approvers.size() < quorum && accounts.containsKey(id)) || !approvers.add(bank)) {
      return REJECTED_ALREADY_EXISTS;
    }
    if (approvers.size() == quorum) {
      accounts.put(id, new Account(id, approval.currency(), 0, approval.creditLimit()));
    }
    return APPLIED;
  }

  private Outcome applyRotation(EntryContent content, PublicKey key) {
    int adminId = content.gatewayId();
    if (needsProofs
        && !isReplaying
        && adminKeyHistory.stream().noneMatch(used -> used.contains(key))) {
      var parts =
          Stream.of(false, true)
              .map(isSecondPart -> proofParts.get(List.<Object>of(adminId, isSecondPart)))
              .filter(Objects::nonNull)
              .toList();
      long sequence = content.sequence();
      boolean isProofPending =
          sequence >= 2
              && !getResults(adminId).keySet().containsAll(List.of(sequence - 1, sequence - 2));
      if (parts.size() == 2 && failedAdminIds.contains(adminId)) {
        return Outcome.SKIPPED_DEFERRED;
      } else if (!parts.equals(
          Fixtures.createProvenRotation(Ids.getGatewayBank(adminId), key).subList(0, 2))) {
        if (parts.size() == 2) {
          failedAdminIds.add(adminId);
        }
        return isProofPending ? SKIPPED_UNKNOWN_KEY : REJECTED_NOT_AUTHORIZED;
      }
    }
    Outcome outcome = installAdminKey(adminId, key);
    if (outcome == APPLIED) {
      proofParts.keySet().removeIf(id -> id.getFirst().equals(adminId));
    }
    return outcome;
  }

  private Outcome installAdminKey(int adminId, PublicKey key) {
    if ((isCurrent && adminKeyHistory.stream().anyMatch(used -> used.contains(key)))
        || !adminKeyHistory.add(List.of(adminId, key))) {
      return REJECTED_ALREADY_EXISTS;
    }
    keys.put(adminId, key);
    return APPLIED;
  }

  private void addToBalance(long id, long amount) {
    accounts.compute(
        id, (_, old) -> new Account(id, old.currency(), old.balance() + amount, old.creditLimit()));
  }

  private Outcome recordResult(TestEntry entry, Outcome outcome) {
    if (outcome == APPLIED && findReference(entry) != null) {
      paidReferences.add(findReference(entry));
    }
    if (!outcome.isSkipped()) {
      getResults(entry.content().gatewayId())
          .put(entry.content().sequence(), new Result(entry, outcome));
    }
    return outcome;
  }

  private Result findResult(TestEntry entry) {
    return getResults(entry.content().gatewayId()).get(entry.content().sequence());
  }

  private boolean isSigned(TestEntry entry) {
    return entry.key().equals(keys.get(entry.content().gatewayId()));
  }

  boolean hasPaymentId(TestEntry entry) {
    return hasPaymentIds && Ids.getGatewayIndex(entry.content().gatewayId()) != 0;
  }

  private boolean isDuplicate(TestEntry entry) {
    return hasPaymentId(entry) && paidReferences.contains(findReference(entry));
  }

  private static List<Object> findReference(TestEntry entry) {
    return entry.content().operation() instanceof Operation.Transfer transfer
            && !transfer.reference().equals(new UUID(0, 0))
        ? List.of(Ids.getGatewayBank(entry.content().gatewayId()), transfer.reference())
        : null;
  }

  private static List<Object> findPayment(TestEntry entry) {
    return entry.content().operation() instanceof Operation.Transfer transfer
        ? List.of(entry.content().gatewayId(), transfer.reference())
        : null;
  }
}
