package org.zinnia.ledger.legacy;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.execution.BlockExecutor;
import org.zinnia.ledger.execution.BlockVerdicts;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.ledger.state.SequenceSet;
import org.zinnia.ledger.state.legacy.ClaimState;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** The rules of versions 1 to 3 outside a replay, where every entry has a sequence number. */
public final class LegacyExecutor {
  private final LedgerState state;
  private final BlockExecutor executor;
  private final int[] claimCountsByBank = new int[Ids.MAXIMUM_BANK_COUNT];

  public LegacyExecutor(LedgerState state, BlockExecutor executor) {
    this.state = state;
    this.executor = executor;
  }

  public byte[] executeBlock(List<Batch> batches, int epoch, BlockVerdicts verdicts) {
    Arrays.fill(claimCountsByBank, 0);
    return executor.executeEntries(
        batches,
        verdicts.payments(),
        (batch, index, position) -> executeEntry(batch, index, position, epoch, verdicts));
  }

  /** Returns whether the entry is a claim with its gateway's next claim number. */
  static boolean isNextClaim(Gateway gateway, Batch batch, int index) {
    return batch.getSequence(index) == gateway.getClaims().nextSequence()
        && batch.getOperationKind(index) == Operation.CLAIM;
  }

  /** Like {@link BlockExecutor#applyOperation}, with the operations of the block's version. */
  Outcome applyOperation(Gateway gateway, Batch batch, int index) {
    if (batch.isTransfer(index)) {
      return executor.applyOperation(gateway, batch, index);
    }
    RuleVersion rules = executor.getBlock().rules();
    if (rules == RuleVersion.ORIGINAL
        && batch.getOperationKind(index) > Operation.LAST_ORIGINAL_CODE) {
      return Outcome.REJECTED_MALFORMED;
    }
    boolean isVersion3 = rules == RuleVersion.VERSION_3;
    return switch (batch.getOperation(index)) {
      case Operation.Claim claim when isClaimSequence(gateway, batch.getSequence(index)) ->
          applyClaim(gateway, claim, null);
      case Operation.Reservation reservation when isVersion3 ->
          applyReservation(gateway, reservation);
      case Operation.Cancel cancel when cancel.keyHash() != null && !isVersion3 ->
          Outcome.REJECTED_MALFORMED;
      case Operation.ProveAdminKey _ when !isVersion3 -> Outcome.REJECTED_MALFORMED;
      case Operation.Import _,
          Operation.CompleteImport _,
          Operation.ApproveRetention _,
          Operation.ApproveAccountLimit _ ->
          Outcome.REJECTED_MALFORMED;
      default -> executor.applyOperation(gateway, batch, index);
    };
  }

  /**
   * Executes the claim with the next claim number. The caller consumes that number.
   *
   * @param copiedSequences used numbers that do not reject the claim; null outside a replay
   */
  Outcome applyClaim(
      Gateway gateway, Operation.Claim claim, @Nullable SequenceSet copiedSequences) {
    if (claim.token() <= 0) {
      return Outcome.REJECTED_MALFORMED;
    }
    ClaimState previous = gateway.getClaims();
    if (claim.previousToken() != previous.token()
        || claim.firstSequence() < 0
        || gateway.hasUsedSequenceFrom(claim.firstSequence(), copiedSequences)) {
      return Outcome.REJECTED_ALREADY_EXISTS;
    }
    long sequence = previous.nextSequence();
    gateway.setClaims(
        new ClaimState(sequence, claim.token(), sequence, executor.getBlock().height()),
        state.getUndoLog());
    return Outcome.APPLIED;
  }

  private Outcome executeEntry(
      Batch batch, int index, int position, int epoch, BlockVerdicts verdicts) {
    Outcome skipReason = findSkipReason(batch, index, epoch);
    if (skipReason != null) {
      return skipReason;
    }
    Gateway gateway = state.getGateway(batch.getGatewayId(index));
    skipReason = executor.checkSignature(gateway, batch, index, position, verdicts.signatures());
    if (skipReason != null) {
      return skipReason;
    }
    long sequence = batch.getSequence(index);
    boolean isClaim = isClaimSequence(gateway, sequence);
    if (isClaim
        && ++claimCountsByBank[Ids.getGatewayBank(gateway.getId())]
            > LedgerLimits.MAXIMUM_CLAIMS_PER_BANK_AND_BLOCK) {
      return Outcome.SKIPPED_DEFERRED;
    }
    Outcome refusal = executor.refuseTransfer(gateway, batch, index, position, verdicts.finality());
    Outcome outcome = refusal != null ? refusal : applyOperation(gateway, batch, index);
    if (outcome.isSkipped()) {
      return outcome;
    }
    if (isClaim) {
      gateway.consumeClaimSequence();
    } else {
      gateway.consumeSequence(sequence);
    }
    return outcome;
  }

  private @Nullable Outcome findSkipReason(Batch batch, int index, int epoch) {
    Gateway gateway = state.findGateway(batch.getGatewayId(index));
    int epochField = batch.getEntryEpoch(index);
    if (epochField != epoch
        && (gateway == null
            || epochField != Claims.computeEpochField(epoch, gateway.getClaims().token()))) {
      return Outcome.SKIPPED_WRONG_EPOCH;
    }
    if (gateway == null || gateway.isRevoked()) {
      return Outcome.SKIPPED_UNKNOWN_KEY;
    }
    long sequence = batch.getSequence(index);
    if (Claims.isClaimSequence(gateway.getId(), sequence) && !gateway.isUsed(sequence)) {
      return isClaimSequence(gateway, sequence) && isNextClaim(gateway, batch, index)
          ? null
          : Outcome.SKIPPED_SEQUENCE_GAP;
    }
    return gateway.checkSequence(sequence);
  }

  private boolean isClaimSequence(Gateway gateway, long sequence) {
    return Claims.isClaimSequence(gateway.getId(), sequence)
        && executor.getBlock().hasRulesOf(RuleVersion.VERSION_3);
  }

  private Outcome applyReservation(Gateway gateway, Operation.Reservation reservation) {
    return gateway.isAdmin() || gateway.isReadOnly()
        ? Outcome.REJECTED_NOT_AUTHORIZED
        : state
            .getReservations(Ids.getGatewayBank(gateway.getId()))
            .applyReservation(gateway.getId(), reservation, state.getUndoLog()::addAction);
  }
}
