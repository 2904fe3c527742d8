package org.zinnia.ledger.execution;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.ledger.api.LimitFinality;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.payments.PaymentVerdicts;
import org.zinnia.ledger.payments.RecentKeys;
import org.zinnia.ledger.signature.SignatureVerdicts;
import org.zinnia.ledger.state.AccountTable;
import org.zinnia.ledger.state.Allowance;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.ledger.state.UndoLog;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** Executes and undoes the entries of a block, with the rules that all versions share. */
public final class BlockExecutor {
  /**
   * Few enough entries that their accounts are still in the first-level cache when they execute.
   */
  private static final int PREFETCH_ENTRY_COUNT = 64;

  /** Executes the entry at {@code index} of its batch and {@code position} of its block. */
  @FunctionalInterface
  public interface EntryRule {
    Outcome executeEntry(Batch batch, int index, int position);
  }

  private final LedgerState state;
  private final AccountTable accounts;
  private final AdminExecutor adminExecutor;
  private final UndoLog undoLog;
  private final RecentKeys recentKeys;
  private BlockContext block = BlockContext.GENESIS;

  public BlockExecutor(LedgerState state, AdminExecutor adminExecutor, RecentKeys recentKeys) {
    this.recentKeys = recentKeys;
    this.state = state;
    this.adminExecutor = adminExecutor;
    accounts = state.getAccounts();
    undoLog = state.getUndoLog();
  }

  public void beginBlock(BlockContext nextBlock) {
    block = nextBlock;

    adminExecutor.beginBlock(block);
    undoLog.selectBlock(block.height());
    // Only a chain that version 0.1.0 started can have gateways that cannot decode a deadline.
    if (block.height() == 1 && block.rules() != RuleVersion.ORIGINAL) {
      state.enableDeadlines();
    }
    if (block.hasRulesOf(RuleVersion.VERSION_3)) {
      state.enableStartMarkers();
    }
    // Only a chain's first block can be both a replay block and its first of version 4.
    if (!block.rules().isLegacy() && state.getPayments().getUpgradeHeight() == 0) {
      state.getPayments().beginUpgradeBlock(block.height(), state.getBanks().size());
    }
  }

  public BlockContext getBlock() {
    return block;
  }

  public KeyTableLimits getKeyTableLimits() {
    return recentKeys.getLimits();
  }

  public static int countEntries(List<Batch> batches) {
    int count = 0;
    for (Batch batch : batches) {
      count += batch.getEntryCount();
    }
    return count;
  }

  /**
   * Uses the key table only if {@code verdicts} do, and the caller adds the keys otherwise. They
   * also tell which entries need no prefetch.
   */
  public byte[] executeEntries(List<Batch> batches, PaymentVerdicts verdicts, EntryRule rule) {
    byte[] outcomes = new byte[countEntries(batches)];
    boolean usesKeyTable = verdicts.readsKeyTable();
    int position = 0;
    int resultCount = 0;
    for (Batch batch : batches) {
      int entryCount = batch.getEntryCount();
      verdicts.beginBatch(batch);
      for (int start = 0; start < entryCount; start += PREFETCH_ENTRY_COUNT) {
        int end = Math.min(entryCount, start + PREFETCH_ENTRY_COUNT);
        int firstNewIndex =
            Math.max(
                usesKeyTable ? recentKeys.skipRepeatedIds(batch, start, end) : start,
                start + verdicts.skipUsedIds(position) - position);
        if (firstNewIndex < end) {
          accounts.prefetchAccounts(batch, firstNewIndex, end);
          if (usesKeyTable) {
            recentKeys.prefetchKeys(batch, firstNewIndex, end);
          }
        }
        state.prefetchSenders(batch, start, end);
        for (int index = start; index < end; index++, position++) {
          undoLog.selectEntry(resultCount);
          Outcome outcome = rule.executeEntry(batch, index, position);
          outcomes[position] = outcome.getCode();
          if (!outcome.isSkipped()) {
            if (usesKeyTable) {
              recentKeys.addResult(batch, index, outcome, block.height());
            }
            resultCount++;
          }
        }
      }
    }
    undoLog.selectEntry(resultCount);
    state.getPayments().addToEntryCount(resultCount);
    return outcomes;
  }

  /** Returns why the entry does not count as signed by its sender's present key, or null. */
  public @Nullable Outcome checkSignature(
      Gateway gateway, Batch batch, int index, int position, SignatureVerdicts verdicts) {
    if (!adminExecutor.admitEntry(gateway)) {
      return Outcome.SKIPPED_DEFERRED;
    }
    return verdicts.isSigned(batch, index, position, gateway.getKey())
        ? null
        : Outcome.SKIPPED_INVALID_SIGNATURE;
  }

  /** Like {@link #checkTransfer} outside a replay, where only final limits reject a transfer. */
  public @Nullable Outcome refuseTransfer(
      Gateway gateway, Batch batch, int index, int position, LimitFinality finality) {
    Outcome refusal = checkTransfer(gateway, batch, index);
    if (refusal != null
        && refusal.isRejected()
        && block.hasRulesOf(RuleVersion.VERSION_3)
        && !finality.isFinal(position, gateway.getLimitHeight())) {
      return Outcome.SKIPPED_DEFERRED;
    }
    // Not earlier: a content-only block lacks skipped entries, so they must change no state.
    if (refusal == Outcome.REJECTED_LIMIT_EXCEEDED) {
      prepareAllowance(gateway);
    }
    return refusal;
  }

  public boolean isSuspendedTransfer(Gateway gateway, Batch batch, int index) {
    return gateway.getBank().isSuspended() && isTransfer(batch, index);
  }

  /** Returns whether the entry is a well-formed transfer whose reference is not nil. */
  public boolean hasReference(Batch batch, int index) {
    return isTransfer(batch, index) && batch.hasReference(index);
  }

  /**
   * Returns the outcome of a transfer that a suspension, its deadline or its gateway's limits stop,
   * and null for any other entry. The first two skip it, because anyone can copy it to a branch or
   * a time at which they hold, and a rejection would consume its id.
   */
  public @Nullable Outcome checkTransfer(Gateway gateway, Batch batch, int index) {
    if (!isTransfer(batch, index)) {
      return null;
    }
    if (gateway.getBank().isSuspended()) {
      return Outcome.SKIPPED_BANK_SUSPENDED;
    }
    if (batch.hasDeadline(index) && batch.getNotAfterMillis(index) < block.timeMillis()) {
      return Outcome.SKIPPED_DEADLINE_PASSED;
    }
    Allowance allowance = gateway.getAllowance();
    if (allowance.getLimits().version() == 0
        && allowance.getLimits().role() == GatewayLimits.Role.FUNDING) {
      return null;
    }
    Outcome refusal =
        allowance.checkTransfer(batch.getDebitAccount(index), batch.getAmount(index), accounts);
    return refusal != null ? refusal : checkPeriodLimit(gateway, batch, index);
  }

  /** Returns the outcome of a transfer that exceeds its gateway's period limit, or null. */
  public @Nullable Outcome checkPeriodLimit(Gateway gateway, Batch batch, int index) {
    Allowance allowance = gateway.getAllowance();
    // The sum of a later period counts now, as it will after prepareAllowance.
    long timeMillis =
        block.hasRulesOf(RuleVersion.VERSION_3)
            ? Math.max(block.timeMillis(), allowance.getPeriodStartMillis())
            : block.timeMillis();
    return allowance.exceedsPeriodLimit(batch.getAmount(index), timeMillis)
        ? Outcome.REJECTED_LIMIT_EXCEEDED
        : null;
  }

  /**
   * Applies an authenticated entry's operation, without {@link #checkTransfer}. Unless it is
   * skipped, the caller consumes its sequence number, if it has one.
   */
  public Outcome applyOperation(Gateway gateway, Batch batch, int index) {
    if (!isTransfer(batch, index)) {
      return batch.hasDeadline(index)
          ? Outcome.REJECTED_MALFORMED
          : applyDecodedOperation(gateway, batch, index);
    }
    long debitAccount = batch.getDebitAccount(index);
    long amount = batch.getAmount(index);
    if (gateway.isAdmin()
        || Ids.getAccountBank(debitAccount) != Ids.getGatewayBank(gateway.getId())) {
      return Outcome.REJECTED_NOT_AUTHORIZED;
    }
    if (amount <= 0) {
      return Outcome.REJECTED_INVALID_AMOUNT;
    }
    Outcome outcome = accounts.transferFunds(debitAccount, batch.getCreditAccount(index), amount);
    if (outcome == Outcome.APPLIED) {
      prepareAllowance(gateway).addAmount(amount, block.timeMillis(), undoLog);
    }
    return outcome;
  }

  /** The block may be whole or content-only, whichever form was executed. */
  public void undoBlock(long height, List<Batch> batches, byte[] outcomes) {
    undoLog.selectBlock(height);
    int position = outcomes.length;
    int resultCount = 0;
    for (byte code : outcomes) {
      resultCount += Outcome.fromCode(code).isSkipped() ? 0 : 1;
    }
    undoLog.runActions(resultCount);
    state.getPayments().addToEntryCount(-resultCount);
    for (Batch batch : batches.reversed()) {
      for (int end = batch.getEntryCount(); end > 0; end -= PREFETCH_ENTRY_COUNT) {
        int start = Math.max(0, end - PREFETCH_ENTRY_COUNT);
        accounts.prefetchAccounts(batch, start, end);
        for (int index = end - 1; index >= start; index--) {
          Outcome outcome = Outcome.fromCode(outcomes[--position]);
          if (!outcome.isSkipped()) {
            undoEntry(batch, index, --resultCount, outcome);
          }
          undoLog.runActions(resultCount);
        }
      }
    }
    undoLog.runActions(-1);
  }

  /** Revokes a gateway as a side effect of the present entry. */
  public void revokeGateway(Gateway gateway) {
    if (!gateway.isRevoked()) {
      adminExecutor.revokeGateway(gateway);
      undoLog.addAction(() -> adminExecutor.restoreGateway(gateway));
    }
  }

  private Allowance prepareAllowance(Gateway gateway) {
    Allowance allowance = gateway.getAllowance();
    if (block.hasRulesOf(RuleVersion.VERSION_3)) {
      allowance.carryIntoEarlierPeriod(block.timeMillis(), undoLog);
    }
    return allowance;
  }

  private boolean isTransfer(Batch batch, int index) {
    return batch.getOperationKind(index) == Operation.TRANSFER
        || (batch.hasDeadline(index) && state.hasDeadlines());
  }

  private Outcome applyDecodedOperation(Gateway gateway, Batch batch, int index) {
    Operation operation = batch.getOperation(index);
    return switch (operation) {
      case Operation.Cancel _ -> Outcome.CANCELLED;
      case Operation.Malformed _, Operation.Claim _, Operation.Reservation _ ->
          Outcome.REJECTED_MALFORMED;
      case Operation.Import entry ->
          gateway.isAdmin() ? Outcome.REJECTED_NOT_AUTHORIZED : applyImport(gateway, entry);
      default ->
          gateway.isAdmin()
              ? adminExecutor.applyOperation(gateway, batch.getSequence(index), operation)
              : Outcome.REJECTED_NOT_AUTHORIZED;
    };
  }

  private Outcome applyImport(Gateway sender, Operation.Import entry) {
    Gateway old = state.findGateway(entry.oldGatewayId());
    boolean isOldEntry =
        old != null
            && old.getId() == entry.oldGatewayId()
            && Ids.getGatewayBank(old.getId()) == Ids.getGatewayBank(sender.getId())
            && !old.isAdmin()
            && old.hasUsedOrdinarySequence(entry.oldSequence());
    return isOldEntry ? Outcome.APPLIED : Outcome.CANCELLED;
  }

  private void undoEntry(Batch batch, int index, int resultIndex, Outcome outcome) {
    Gateway gateway = state.getGateway(batch.getGatewayId(index));
    if (batch.hasSequence(index)) {
      releaseSequence(gateway, batch.getSequence(index));
    }
    if (outcome != Outcome.APPLIED) {
      return;
    }
    if (batch.isTransfer(index)) {
      gateway.getAllowance().subtractAmount(batch.getAmount(index));
      accounts.moveFunds(
          batch.getCreditAccount(index), batch.getDebitAccount(index), batch.getAmount(index));
    } else if (gateway.isAdmin()) {
      // The actions can refer to a gateway that the entry registered.
      undoLog.runActions(resultIndex);
      adminExecutor.undoOperation(gateway, batch.getOperation(index));
    }
  }

  private static void releaseSequence(Gateway gateway, long sequence) {
    if (!gateway.isUsed(sequence)) {
      throw new IllegalStateException(
          "cannot undo unused sequence="
              + sequence
              + " of gateway "
              + Ids.formatGatewayId(gateway.getId()));
    }
    gateway.releaseSequence(sequence);
  }
}
