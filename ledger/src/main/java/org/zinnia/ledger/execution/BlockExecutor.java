package org.zinnia.ledger.execution;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.signature.SignatureVerdicts;
import org.zinnia.ledger.state.AccountTable;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** Executes and undoes the entries of a block. */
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

  public BlockExecutor(LedgerState state, AdminExecutor adminExecutor) {
    this.state = state;
    this.adminExecutor = adminExecutor;
    accounts = state.getAccounts();
  }

  public static int countEntries(List<Batch> batches) {
    int count = 0;
    for (Batch batch : batches) {
      count += batch.getEntryCount();
    }
    return count;
  }

  /** Executes a block outside a replay. */
  public byte[] executeBlock(List<Batch> batches, int epoch, SignatureVerdicts verdicts) {
    return executeEntries(
        batches,
        (batch, index, position) -> {
          Outcome skipReason = findSkipReason(batch, index, epoch);
          if (skipReason != null) {
            return skipReason;
          }
          Gateway gateway = state.getGateway(batch.getGatewayId(index));
          if (!adminExecutor.admitEntry(gateway)) {
            return Outcome.SKIPPED_DEFERRED;
          }
          if (!verdicts.isSigned(batch, index, position, gateway.getKey())) {
            return Outcome.SKIPPED_INVALID_SIGNATURE;
          }
          Outcome outcome = applyOperation(gateway, batch, index);
          if (!outcome.isSkipped()) {
            gateway.consumeSequence(batch.getSequence(index));
          }
          return outcome;
        });
  }

  public byte[] executeEntries(List<Batch> batches, EntryRule rule) {
    byte[] outcomes = new byte[countEntries(batches)];
    int position = 0;
    for (Batch batch : batches) {
      int entryCount = batch.getEntryCount();
      for (int start = 0; start < entryCount; start += PREFETCH_ENTRY_COUNT) {
        int end = Math.min(entryCount, start + PREFETCH_ENTRY_COUNT);
        accounts.prefetchAccounts(batch, start, end);
        for (int index = start; index < end; index++, position++) {
          outcomes[position] = rule.executeEntry(batch, index, position).getCode();
        }
      }
    }
    return outcomes;
  }

  /** Returns why a block with only this entry would skip it, or null. */
  public @Nullable Outcome checkAdmission(
      Batch batch, int index, int epoch, SignatureVerdicts verdicts) {
    Outcome skipReason = findSkipReason(batch, index, epoch);
    if (skipReason != null) {
      return skipReason;
    }
    return verdicts.isSigned(
            batch, index, index, state.getGateway(batch.getGatewayId(index)).getKey())
        ? null
        : Outcome.SKIPPED_INVALID_SIGNATURE;
  }

  private @Nullable Outcome findSkipReason(Batch batch, int index, int epoch) {
    if (batch.getEntryEpoch(index) != epoch) {
      return Outcome.SKIPPED_WRONG_EPOCH;
    }
    Gateway gateway = state.findGateway(batch.getGatewayId(index));
    if (gateway == null || gateway.isRevoked()) {
      return Outcome.SKIPPED_UNKNOWN_KEY;
    }
    return gateway.checkSequence(batch.getSequence(index));
  }

  /**
   * Applies an authenticated entry's operation. Unless it is skipped, the caller consumes the
   * sequence number.
   */
  public Outcome applyOperation(Gateway gateway, Batch batch, int index) {
    if (batch.getOperationKind(index) != Operation.TRANSFER) {
      return applyDecodedOperation(gateway, batch.getEntry(index).content().operation());
    }
    long debitAccount = batch.getDebitAccount(index);
    long amount = batch.getAmount(index);
    if (gateway.isAdmin()
        || Ids.getAccountBank(debitAccount) != Ids.getGatewayBank(gateway.getId())) {
      return Outcome.REJECTED_NOT_AUTHORIZED;
    }
    return amount > 0
        ? accounts.transferFunds(debitAccount, batch.getCreditAccount(index), amount)
        : Outcome.REJECTED_INVALID_AMOUNT;
  }

  public void undoBlock(List<Batch> batches, byte[] outcomes) {
    int position = outcomes.length;
    for (Batch batch : batches.reversed()) {
      for (int end = batch.getEntryCount(); end > 0; end -= PREFETCH_ENTRY_COUNT) {
        int start = Math.max(0, end - PREFETCH_ENTRY_COUNT);
        accounts.prefetchAccounts(batch, start, end);
        for (int index = end - 1; index >= start; index--) {
          undoEntry(batch, index, Outcome.fromCode(outcomes[--position]));
        }
      }
    }
  }

  /** Revokes a gateway without an entry. Undoing its registration undoes this too. */
  public void revokeGateway(Gateway gateway) {
    adminExecutor.revokeGateway(gateway);
  }

  private Outcome applyDecodedOperation(Gateway gateway, Operation operation) {
    return switch (operation) {
      case Operation.Cancel _ -> Outcome.CANCELLED;
      case Operation.Malformed _ -> Outcome.REJECTED_MALFORMED;
      default ->
          gateway.isAdmin()
              ? adminExecutor.applyOperation(gateway, operation)
              : Outcome.REJECTED_NOT_AUTHORIZED;
    };
  }

  private void undoEntry(Batch batch, int index, Outcome outcome) {
    if (outcome.isSkipped()) {
      return;
    }
    Gateway gateway = state.getGateway(batch.getGatewayId(index));
    long sequence = batch.getSequence(index);
    if (!gateway.isUsed(sequence)) {
      throw new IllegalStateException(
          "cannot undo unused sequence="
              + sequence
              + " of gateway "
              + Ids.formatGatewayId(gateway.getId()));
    }
    gateway.releaseSequence(sequence);
    if (outcome != Outcome.APPLIED) {
      return;
    }
    if (batch.getOperationKind(index) == Operation.TRANSFER) {
      accounts.moveFunds(
          batch.getCreditAccount(index), batch.getDebitAccount(index), batch.getAmount(index));
    } else {
      adminExecutor.undoOperation(gateway, batch.getEntry(index).content().operation());
    }
  }
}
