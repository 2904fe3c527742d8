package org.zinnia.ledger.replay;

import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.execution.BlockExecutor;
import org.zinnia.ledger.execution.BlockVerdicts;
import org.zinnia.ledger.execution.PaymentExecutor;
import org.zinnia.ledger.payments.PaymentVerdicts;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.ledger.state.SequenceSet;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * A replay of version 4 or 5. Its blocks have every displaced result of those versions, so their
 * entries depend on the recorded outcomes and not on the payment index.
 */
final class PaymentReplay extends Replay {
  private final LedgerState state;
  private final BlockExecutor executor;
  private final ReplayAuthority authority;

  PaymentReplay(ReplayIndex index, LedgerState state, BlockExecutor executor) {
    super(index, executor);
    this.state = state;
    this.executor = executor;
    authority = new ReplayAuthority(index, state, executor);
  }

  @Override
  protected boolean isPrepared() {
    return authority.isComplete();
  }

  @Override
  protected @Nullable FullBlock indexNextBlock() {
    return authority.indexNextBlock();
  }

  /** A bank may have imported its old keys without the entries of an older block. */
  @Override
  protected boolean isReplayed(Batch batch, int index, Outcome original) {
    return !batch.isLegacy();
  }

  @Override
  protected Outcome replayEntry(
      ReplayBlock block, Batch batch, int index, int position, BlockVerdicts verdicts) {
    Gateway gateway = state.findGateway(batch.getGatewayId(index));
    if (gateway == null) {
      return Outcome.SKIPPED_UNKNOWN_KEY;
    }
    if (gateway.isAdmin() != batch.hasSequence(index)) {
      return Outcome.SKIPPED_NOT_AUTHORIZED;
    }
    return gateway.isAdmin()
        ? replayAdminEntry(gateway, block, batch, index, position)
        : replayPayment(gateway, block, batch, index, position, verdicts.payments());
  }

  private Outcome replayAdminEntry(
      Gateway admin, ReplayBlock block, Batch batch, int index, int position) {
    long sequence = batch.getSequence(index);
    if (!SequenceSet.isInRange(sequence)) {
      return Outcome.SKIPPED_SEQUENCE_GAP;
    }
    if (admin.isUsed(sequence)) {
      return Outcome.SKIPPED_SEQUENCE_USED;
    }
    long address = block.getAddress(position);
    if (!authority.isAuthorized(admin, batch, index, address)) {
      return Outcome.SKIPPED_INVALID_SIGNATURE;
    }
    Outcome outcome = block.getOriginalOutcome(position);
    if (outcome == Outcome.APPLIED || isRejectedAsDone(batch, index, outcome)) {
      outcome = executor.applyOperation(admin, batch, index);
      authority.restrictGrant(admin, batch, index, outcome, address);
    }
    if (!outcome.isSkipped()) {
      admin.consumeSequence(sequence);
    }
    return outcome;
  }

  /**
   * Such a rejection tells the admin that the change is in force, which the replay may have undone.
   * A rejected rotation has not proven its key.
   */
  private boolean isRejectedAsDone(Batch batch, int index, Outcome original) {
    return getBlocks().getRules().isAtLeast(RuleVersion.VERSION_5)
        && (original == Outcome.REJECTED_ALREADY_EXISTS
            || original == Outcome.REJECTED_UNKNOWN_GATEWAY)
        && batch.getOperationKind(index) != Operation.ROTATE_ADMIN_KEY;
  }

  private Outcome replayPayment(
      Gateway gateway,
      ReplayBlock block,
      Batch batch,
      int index,
      int position,
      PaymentVerdicts verdicts) {
    long address = block.getAddress(position);
    if (!authority.isAuthorized(gateway, batch, index, address)) {
      return Outcome.SKIPPED_INVALID_SIGNATURE;
    }
    // A deferred transfer preceded the roles and revocations that the first pass replayed after it.
    boolean isFirstPass = isFirstPass();
    boolean isReadOnly = isFirstPass && authority.isReadOnly(gateway, address);
    Outcome skipReason =
        PaymentExecutor.checkPayment(
            batch,
            index,
            isReadOnly && !getBlocks().getRules().isAtLeast(RuleVersion.VERSION_5),
            verdicts.isIdUsed(batch, index, position),
            state.getPayments().isImporting(Ids.getGatewayBank(gateway.getId())));
    if (skipReason != null) {
      return skipReason;
    }
    Outcome original = block.getOriginalOutcome(position);
    if (original != Outcome.APPLIED && original != Outcome.REJECTED_DUPLICATE_REPAYMENT) {
      // Its sender may have paid again.
      return original;
    }
    if (executor.hasReference(batch, index) && verdicts.isReferencePaid(batch, index, position)) {
      return Outcome.REJECTED_DUPLICATE_REPAYMENT;
    }
    if (original != Outcome.APPLIED) {
      return Outcome.SKIPPED_REFERENCE_UNPAID;
    }
    if (isFirstPass && authority.isRevoked(gateway, address)) {
      // A rejected import would prove that its key paid nothing, although the old entry did.
      return batch.isTransfer(index)
          ? Outcome.REJECTED_GATEWAY_REVOKED
          : Outcome.SKIPPED_UNKNOWN_KEY;
    }
    if (isReadOnly) {
      return batch.isTransfer(index)
          ? Outcome.REJECTED_NOT_AUTHORIZED
          : Outcome.SKIPPED_NOT_AUTHORIZED;
    }
    Outcome refusal = authority.checkTransfer(gateway, batch, index, address, isFirstPass);
    return deferIfUnfunded(
        refusal != null ? refusal : executor.applyOperation(gateway, batch, index));
  }
}
