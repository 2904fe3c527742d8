package org.zinnia.ledger.execution;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.ledger.state.AccountTable;
import org.zinnia.ledger.state.AccountTerms;
import org.zinnia.ledger.state.Bank;
import org.zinnia.ledger.state.BankRecord.AdminKey;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.GatewayRecord;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.KeyPossession;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Operation.ApproveFundingAccount;
import org.zinnia.protocol.entry.Operation.OpenAccount;
import org.zinnia.protocol.entry.Operation.RegisterGateway;
import org.zinnia.protocol.entry.Operation.RevokeGateway;
import org.zinnia.protocol.entry.Operation.RotateAdminKey;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;

/**
 * Applies and undoes administrative operations. One that would change nothing is rejected, so an
 * applied one can be undone from its own bytes and the {@link UndoLog}. One that fails only because
 * of its position in the log is skipped: anyone can copy it to another branch, where a rejection
 * would consume its sequence number.
 */
public final class AdminExecutor {
  private final LedgerState state;
  private final AccountTable accounts;
  private GatewayKeys keys;
  private final CertificateVerifier verifier;
  private final int[] remainingKeyCounts = new int[Ids.MAXIMUM_BANK_COUNT];
  private final int[] newKeyEntryCounts = new int[Ids.MAXIMUM_BANK_COUNT];
  private final int[] remainingControlCounts = new int[Ids.MAXIMUM_BANK_COUNT];
  private final DecisionExecutor decisions;
  private BlockContext block = BlockContext.GENESIS;

  public AdminExecutor(LedgerState state, GatewayKeys keys, CertificateVerifier verifier) {
    this.state = state;
    this.keys = keys;
    this.verifier = verifier;
    accounts = state.getAccounts();
    decisions = new DecisionExecutor(state);
  }

  public void setKeys(GatewayKeys nextKeys) {
    keys = nextKeys;
  }

  /** A replay block merges many blocks that each kept the limits of a block, so it has none. */
  void beginBlock(BlockContext nextBlock) {
    block = nextBlock;
    boolean isReplay = block.isReplay();
    Arrays.fill(
        remainingControlCounts,
        isReplay ? Integer.MAX_VALUE : LedgerLimits.MAXIMUM_CONTROL_ENTRIES_PER_BANK_AND_BLOCK);
    Arrays.fill(newKeyEntryCounts, 0);
    Arrays.fill(
        remainingKeyCounts,
        isReplay ? Integer.MAX_VALUE : LedgerLimits.MAXIMUM_NEW_KEYS_PER_BANK_AND_BLOCK);
  }

  /** Counts an entry if this block installed its sender's key. Returns false beyond the limit. */
  boolean admitEntry(Gateway sender) {
    return sender.getKeyHeight() < block.height()
        || block.rules() == RuleVersion.ORIGINAL
        || ++newKeyEntryCounts[Ids.getGatewayBank(sender.getId())]
            <= LedgerLimits.MAXIMUM_NEW_KEY_ENTRIES_PER_BANK_AND_BLOCK;
  }

  Outcome applyOperation(Gateway admin, long sequence, Operation operation) {
    return switch (operation) {
      case RegisterGateway(int gatewayId, PublicKey key) -> registerGateway(admin, gatewayId, key);
      case RevokeGateway(int gatewayId) -> applyRevocation(admin, gatewayId);
      case OpenAccount(long accountId, int currency) ->
          openAccount(admin, accountId, new AccountTerms(currency, 0));
      case RotateAdminKey(PublicKey key) -> rotateAdminKey(admin, sequence, key);
      case ApproveFundingAccount approval -> approveFundingAccount(admin.getBank(), approval);
      default ->
          remainingControlCounts[Ids.getGatewayBank(admin.getId())]-- > 0
              ? applyControl(admin, operation)
              : Outcome.SKIPPED_DEFERRED;
    };
  }

  private Outcome applyControl(Gateway admin, Operation operation) {
    Bank bank = admin.getBank();
    return switch (operation) {
      case Operation.LimitGateway(int gatewayId, GatewayLimits limits) ->
          limitGateway(admin, gatewayId, limits);
      case Operation.ApproveSuspension approval ->
          decisions.approveSuspension(bank, approval, block);
      case Operation.ApproveCreditLimit approval ->
          decisions.approveCreditLimit(bank, approval, block);
      case Operation.ApproveDeadlines approval -> decisions.approveDeadlines(bank, approval);
      case Operation.ApproveAccountLimit approval -> decisions.approveAccountLimit(bank, approval);
      case Operation.ApproveRetention approval -> decisions.approveRetention(bank, approval, block);
      case Operation.CompleteImport _ -> completeImport(Ids.getGatewayBank(admin.getId()));
      case Operation.ProveAdminKey part -> {
        bank.setKeyProofPart(part, state.getUndoLog());
        yield Outcome.APPLIED;
      }
      default -> throw new IllegalArgumentException(operation + " is not administrative");
    };
  }

  /** {@code operation} must be the last one applied. */
  void undoOperation(Gateway admin, Operation operation) {
    Bank bank = admin.getBank();
    switch (operation) {
      case RegisterGateway registration -> {
        bank.removeGateway(registration.gatewayId());
        keys.removeKey(registration.gatewayId());
      }
      case RevokeGateway(int gatewayId) -> restoreGateway(state.getGateway(gatewayId));
      case OpenAccount opening -> accounts.removeAccount(opening.accountId());
      case RotateAdminKey _ -> {
        bank.removeLastAdminKey();
        installCurrentKey(admin);
      }
      case ApproveFundingAccount approval -> {
        if (countApprovals(approval) == getQuorum()) {
          accounts.removeAccount(approval.accountId());
        }
        bank.getApprovals().remove(approval);
      }
      default -> {
        // The undo log has the others.
      }
    }
  }

  private Outcome completeImport(int bank) {
    if (!state.getPayments().isImporting(bank)) {
      return Outcome.REJECTED_ALREADY_EXISTS;
    }
    state.getPayments().completeImport(bank);
    state.removeLegacyState(bank);
    return Outcome.APPLIED;
  }

  private Outcome registerGateway(Gateway admin, int gatewayId, PublicKey key) {
    Bank bank = admin.getBank();
    if (!isOwnGateway(admin, gatewayId)) {
      return Outcome.REJECTED_NOT_AUTHORIZED;
    }
    if (bank.findGateway(gatewayId) != null) {
      return Outcome.REJECTED_ALREADY_EXISTS;
    }
    Outcome outcome =
        bank.hasGatewayCapacity()
            ? admitKey(gatewayId, key, () -> true)
            : Outcome.REJECTED_LIMIT_EXCEEDED;
    if (outcome == Outcome.APPLIED) {
      bank.addGateway(GatewayRecord.createUnused(gatewayId, key, block.height()));
      keys.putKey(gatewayId, key);
      if (block.rules() != RuleVersion.ORIGINAL) {
        state
            .getGateway(gatewayId)
            .getAllowance()
            .setLimits(GatewayLimits.INITIAL, 0, state.getUndoLog());
      }
    }
    return outcome;
  }

  private Outcome limitGateway(Gateway admin, int gatewayId, GatewayLimits limits) {
    if (!isOwnGateway(admin, gatewayId)) {
      return Outcome.REJECTED_NOT_AUTHORIZED;
    }
    if (!limits.isValid()) {
      return Outcome.REJECTED_MALFORMED;
    }
    Gateway gateway = state.findGateway(gatewayId);
    if (gateway == null) {
      return Outcome.SKIPPED_UNKNOWN_KEY;
    }
    if (limits.version() <= gateway.getAllowance().getLimits().version()) {
      return Outcome.REJECTED_ALREADY_EXISTS;
    }
    if (block.hasRulesOf(RuleVersion.VERSION_3)) {
      gateway.getAllowance().carryIntoLongerPeriod(limits, block.timeMillis(), state.getUndoLog());
    }
    gateway.getAllowance().setLimits(limits, block.height(), state.getUndoLog());
    return Outcome.APPLIED;
  }

  private Outcome applyRevocation(Gateway admin, int gatewayId) {
    if (!isOwnGateway(admin, gatewayId)) {
      return Outcome.REJECTED_NOT_AUTHORIZED;
    }
    Gateway gateway = state.findGateway(gatewayId);
    if (gateway == null && block.rules() != RuleVersion.ORIGINAL) {
      return Outcome.SKIPPED_UNKNOWN_KEY;
    }
    if (gateway == null || gateway.isRevoked()) {
      return Outcome.REJECTED_UNKNOWN_GATEWAY;
    }
    revokeGateway(gateway);
    return Outcome.APPLIED;
  }

  void restoreGateway(Gateway gateway) {
    gateway.clearRevocation();
    keys.putKey(gateway.getId(), gateway.getKey());
  }

  void revokeGateway(Gateway gateway) {
    gateway.setRevoked(block.height());
    keys.removeKey(gateway.getId());
  }

  private Outcome openAccount(Gateway admin, long accountId, AccountTerms terms) {
    if (Ids.getAccountBank(accountId) != Ids.getGatewayBank(admin.getId())) {
      return Outcome.REJECTED_NOT_AUTHORIZED;
    }
    Outcome outcome = checkNewAccount(accountId, terms);
    if (outcome == Outcome.APPLIED) {
      accounts.openAccount(accountId, terms);
    }
    return outcome;
  }

  private Outcome rotateAdminKey(Gateway admin, long sequence, PublicKey key) {
    Bank bank = admin.getBank();
    // A returning key would make its old signatures valid again, and documents identify a bank by
    // its key.
    boolean isUsed =
        block.rules() == RuleVersion.ORIGINAL
            ? bank.hasUsedAdminKey(key)
            : state.getBanks().stream().anyMatch(other -> other.hasUsedAdminKey(key));
    if (isUsed) {
      return Outcome.REJECTED_ALREADY_EXISTS;
    }
    if (!bank.hasAdminKeyCapacity()) {
      return Outcome.REJECTED_LIMIT_EXCEEDED;
    }
    // A replayed rotation has passed the check of possession on its own branch.
    Outcome outcome =
        block.hasRulesOf(RuleVersion.VERSION_3) && !block.isReplay()
            ? admitProvenKey(admin, sequence, key)
            : admitKey(admin.getId(), key, () -> true);
    if (outcome == Outcome.APPLIED) {
      bank.removeKeyProofPart(false, state.getUndoLog());
      bank.removeKeyProofPart(true, state.getUndoLog());
      bank.addAdminKey(new AdminKey(block.height(), key));
      installCurrentKey(admin);
    }
    return outcome;
  }

  /**
   * The parts have the two preceding numbers. While one of those is unused, the rotation can be a
   * copy that has arrived without its proof.
   */
  private Outcome admitProvenKey(Gateway admin, long sequence, PublicKey key) {
    Operation.ProveAdminKey first = admin.getBank().findKeyProofPart(false);
    Operation.ProveAdminKey second = admin.getBank().findKeyProofPart(true);
    byte[] message =
        KeyPossession.createSignedBytes(verifier.chainId(), Ids.getGatewayBank(admin.getId()));
    Outcome outcome =
        first == null || second == null
            ? Outcome.REJECTED_NOT_AUTHORIZED
            : admitKey(
                admin.getId(),
                key,
                () ->
                    verifier
                        .signatureVerifier()
                        .verify(key, message, KeyPossession.joinParts(first, second)));
    boolean isProofPending =
        sequence >= KeyPossession.PART_COUNT
            && !(admin.isUsed(sequence - 1) && admin.isUsed(sequence - 2));
    return outcome == Outcome.REJECTED_NOT_AUTHORIZED && isProofPending
        ? Outcome.SKIPPED_UNKNOWN_KEY
        : outcome;
  }

  /**
   * An approval beyond the quorum is applied too, so that its outcome does not depend on a race.
   */
  private Outcome approveFundingAccount(Bank bank, ApproveFundingAccount approval) {
    if (bank.getApprovals().contains(approval)) {
      return Outcome.REJECTED_ALREADY_EXISTS;
    }
    if (bank.getApprovals().size() >= LedgerLimits.MAXIMUM_APPROVALS_PER_BANK) {
      return Outcome.REJECTED_LIMIT_EXCEEDED;
    }
    AccountTerms terms = new AccountTerms(approval.currency(), approval.creditLimit());
    int approvalCount = countApprovals(approval) + 1;
    Outcome outcome =
        approvalCount > getQuorum()
            ? Outcome.APPLIED
            : checkNewAccount(approval.accountId(), terms);
    if (outcome == Outcome.APPLIED) {
      bank.getApprovals().add(approval);
      if (approvalCount == getQuorum()) {
        accounts.openAccount(approval.accountId(), terms);
      }
    }
    return outcome;
  }

  private Outcome checkNewAccount(long accountId, AccountTerms terms) {
    if (!accounts.hasBank(accountId) || !terms.isValid()) {
      return Outcome.REJECTED_MALFORMED;
    }
    if (accounts.getAccount(accountId) != null) {
      return Outcome.REJECTED_ALREADY_EXISTS;
    }
    int pageLimit = state.getPayments().getPageLimit(Ids.getAccountBank(accountId));
    return accounts.hasCapacity(accountId, pageLimit)
        ? Outcome.APPLIED
        : Outcome.REJECTED_LIMIT_EXCEEDED;
  }

  private Outcome admitKey(int gatewayId, PublicKey key, BooleanSupplier isPossessed) {
    int bank = Ids.getGatewayBank(gatewayId);
    if (remainingKeyCounts[bank]-- <= 0) {
      return block.rules() != RuleVersion.ORIGINAL
          ? Outcome.SKIPPED_DEFERRED
          : Outcome.REJECTED_LIMIT_EXCEEDED;
    }
    boolean isValid = verifier.signatureVerifier().isValidKey(key);
    if (!isValid || !isPossessed.getAsBoolean()) {
      // A bank has a bounded number of valid keys over all time, but any number of invalid ones.
      if (block.rules() != RuleVersion.ORIGINAL) {
        remainingKeyCounts[bank] = 0;
      }
      return isValid ? Outcome.REJECTED_NOT_AUTHORIZED : Outcome.REJECTED_MALFORMED;
    }
    keys.registerKey(gatewayId, key);
    return Outcome.APPLIED;
  }

  private void installCurrentKey(Gateway admin) {
    admin.setKey(admin.getBank().getAdminKey());
    keys.putKey(admin.getId(), admin.getKey());
  }

  public long findCreditLimit(Account account, long height) {
    return decisions.findCreditLimit(account, height);
  }

  public Retention findRetention(long height) {
    return decisions.findRetention(height);
  }

  public int countSurplusApprovals(ApproveFundingAccount approval) {
    return countApprovals(approval) - getQuorum();
  }

  private int countApprovals(ApproveFundingAccount approval) {
    return (int)
        state.getBanks().stream().filter(bank -> bank.getApprovals().contains(approval)).count();
  }

  private int getQuorum() {
    return state.getAdminQuorum();
  }

  private static boolean isOwnGateway(Gateway admin, int gatewayId) {
    return gatewayId != admin.getId()
        && Ids.getGatewayBank(gatewayId) == Ids.getGatewayBank(admin.getId());
  }
}
