package org.zinnia.ledger.execution;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.signature.SignatureVerdicts;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.ledger.state.PaymentState;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** The rules of versions 4 and 5 outside a replay. */
public final class PaymentExecutor {
  private final LedgerState state;
  private final PaymentState payments;
  private final BlockExecutor executor;

  /** By bank, the entries that this block has executed during the bank's suspension. */
  private final int[] suspendedEntryCounts = new int[Ids.MAXIMUM_BANK_COUNT];

  public PaymentExecutor(LedgerState state, BlockExecutor executor) {
    this.state = state;
    this.executor = executor;
    payments = state.getPayments();
  }

  public byte[] executeBlock(List<Batch> batches, int epoch, BlockVerdicts verdicts) {
    BlockContext block = executor.getBlock();
    Arrays.fill(suspendedEntryCounts, 0);
    boolean isUpgradeBlock = block.height() > 1 && block.height() == payments.getUpgradeHeight();
    byte[] outcomes =
        executor.executeEntries(
            batches,
            verdicts.payments(),
            (batch, index, position) ->
                isUpgradeBlock
                    ? Outcome.SKIPPED_DEFERRED
                    : executeEntry(batch, index, position, epoch, verdicts));
    payments.advanceHorizon(block.height(), block.timeMillis(), block.rules());
    return outcomes;
  }

  /**
   * Returns why a block with only this entry would skip it, or null. It ignores what depends on the
   * time of that block.
   *
   * @param isImporting the import phase of the sender's bank in that block
   */
  public @Nullable Outcome checkAdmission(
      Batch batch,
      int index,
      int epoch,
      SignatureVerdicts signatures,
      boolean isIdUsed,
      boolean isImporting) {
    Gateway gateway = state.findGateway(batch.getGatewayId(index));
    Outcome skipReason = checkSender(gateway, batch, index, epoch);
    if (skipReason != null) {
      return skipReason;
    }
    Objects.requireNonNull(gateway);
    if (!gateway.isAdmin() && !payments.isValidHorizon(batch.getHorizon(index))) {
      return Outcome.SKIPPED_WRONG_HORIZON;
    }
    if (!signatures.isSigned(batch, index, index, gateway.getKey())) {
      return Outcome.SKIPPED_INVALID_SIGNATURE;
    }
    skipReason =
        gateway.isAdmin()
            ? null
            : checkPayment(batch, index, gateway.isReadOnly(), isIdUsed, isImporting);
    return skipReason == null && executor.isSuspendedTransfer(gateway, batch, index)
        ? Outcome.SKIPPED_BANK_SUSPENDED
        : skipReason;
  }

  /** Returns why an authenticated entry with a payment id must not consume it, or null. */
  public static @Nullable Outcome checkPayment(
      Batch batch, int index, boolean isReadOnly, boolean isIdUsed, boolean isImporting) {
    if (isReadOnly) {
      return Outcome.SKIPPED_NOT_AUTHORIZED;
    }
    if (isIdUsed) {
      return Outcome.SKIPPED_ID_USED;
    }
    // Any other operation would take the id of a key that is still to be imported.
    return isImporting == (batch.getOperationKind(index) == Operation.IMPORT)
        ? null
        : Outcome.SKIPPED_WRONG_IMPORT_PHASE;
  }

  private Outcome executeEntry(
      Batch batch, int index, int position, int epoch, BlockVerdicts verdicts) {
    Gateway gateway = state.findGateway(batch.getGatewayId(index));
    Outcome skipReason = checkSender(gateway, batch, index, epoch);
    if (skipReason != null) {
      return skipReason;
    }
    Objects.requireNonNull(gateway);
    if (!gateway.isAdmin() && !verdicts.horizons().isValid(batch, index, position)) {
      return Outcome.SKIPPED_WRONG_HORIZON;
    }
    skipReason = executor.checkSignature(gateway, batch, index, position, verdicts.signatures());
    if (skipReason != null) {
      return skipReason;
    }
    if (!gateway.isAdmin()) {
      return executePayment(gateway, batch, index, position, verdicts);
    }
    Outcome outcome = executeOperation(gateway, batch, index, position, verdicts);
    if (!outcome.isSkipped()) {
      gateway.consumeSequence(batch.getSequence(index));
    }
    return outcome;
  }

  private static @Nullable Outcome checkSender(
      @Nullable Gateway gateway, Batch batch, int index, int epoch) {
    if (batch.getEntryEpoch(index) != epoch) {
      return Outcome.SKIPPED_WRONG_EPOCH;
    }
    if (gateway == null || gateway.isRevoked()) {
      return Outcome.SKIPPED_UNKNOWN_KEY;
    }
    if (gateway.isAdmin() != batch.hasSequence(index)) {
      return Outcome.SKIPPED_NOT_AUTHORIZED;
    }
    return gateway.isAdmin() ? gateway.checkSequence(batch.getSequence(index)) : null;
  }

  private Outcome executePayment(
      Gateway gateway, Batch batch, int index, int position, BlockVerdicts verdicts) {
    int bank = Ids.getGatewayBank(gateway.getId());
    Outcome skipReason =
        checkPayment(
            batch,
            index,
            gateway.isReadOnly(),
            verdicts.payments().isIdUsed(batch, index, position),
            payments.isImporting(bank));
    if (skipReason != null) {
      return skipReason;
    }
    if (executor.isSuspendedTransfer(gateway, batch, index)) {
      return Outcome.SKIPPED_BANK_SUSPENDED;
    }
    if (gateway.getBank().isSuspended()
        && ++suspendedEntryCounts[bank]
            > LedgerLimits.MAXIMUM_SUSPENDED_ENTRIES_PER_BANK_AND_BLOCK) {
      return Outcome.SKIPPED_DEFERRED;
    }
    return executor.hasReference(batch, index)
            && verdicts.payments().isReferencePaid(batch, index, position)
        ? Outcome.REJECTED_DUPLICATE_REPAYMENT
        : executeOperation(gateway, batch, index, position, verdicts);
  }

  private Outcome executeOperation(
      Gateway gateway, Batch batch, int index, int position, BlockVerdicts verdicts) {
    Outcome refusal = executor.refuseTransfer(gateway, batch, index, position, verdicts.finality());
    return refusal != null ? refusal : executor.applyOperation(gateway, batch, index);
  }
}
