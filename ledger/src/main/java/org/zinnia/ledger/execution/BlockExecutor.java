package org.zinnia.ledger.execution;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.LimitFinality;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.signature.SignatureVerdicts;
import org.zinnia.ledger.state.AccountTable;
import org.zinnia.ledger.state.Allowance;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.ledger.state.SequenceSet;
import org.zinnia.ledger.state.UndoLog;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.GatewayLimits;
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
  private final UndoLog undoLog;
  private final int[] claimCountsByBank = new int[Ids.MAXIMUM_BANK_COUNT];
  private BlockContext block = BlockContext.GENESIS;

  public BlockExecutor(LedgerState state, AdminExecutor adminExecutor) {
    this.state = state;
    this.adminExecutor = adminExecutor;
    accounts = state.getAccounts();
    undoLog = state.getUndoLog();
  }

  public void beginBlock(BlockContext nextBlock) {
    block = nextBlock;
    Arrays.fill(claimCountsByBank, 0);
    adminExecutor.beginBlock(block);
    undoLog.selectBlock(block.height());
    // Only a chain that version 0.1.0 started can have gateways that cannot decode a deadline.
    if (block.height() == 1 && block.rules() != RuleVersion.ORIGINAL) {
      state.enableDeadlines();
    }
    if (block.rules() == RuleVersion.CURRENT) {
      state.enableStartMarkers();
    }
  }

  public static int countEntries(List<Batch> batches) {
    int count = 0;
    for (Batch batch : batches) {
      count += batch.getEntryCount();
    }
    return count;
  }

  /** Executes a block outside a replay. */
  public byte[] executeBlock(
      List<Batch> batches, int epoch, LimitFinality finality, SignatureVerdicts verdicts) {
    return executeEntries(
        batches,
        (batch, index, position) -> {
          Outcome skipReason = findSkipReason(batch, index, epoch, block.rules());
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
          if (isClaimSequence(gateway, batch.getSequence(index))
              && ++claimCountsByBank[Ids.getGatewayBank(gateway.getId())]
                  > LedgerLimits.MAXIMUM_CLAIMS_PER_BANK_AND_BLOCK) {
            return Outcome.SKIPPED_DEFERRED;
          }
          Outcome refusal = checkTransfer(gateway, batch, index);
          if (refusal != null
              && refusal.isRejected()
              && block.rules() == RuleVersion.CURRENT
              && !finality.isFinal(position, gateway.getLimitHeight())) {
            return Outcome.SKIPPED_DEFERRED;
          }
          // Not earlier: a content-only block lacks skipped entries, so they must change no state.
          if (refusal == Outcome.REJECTED_LIMIT_EXCEEDED) {
            prepareAllowance(gateway);
          }
          Outcome outcome = refusal != null ? refusal : applyOperation(gateway, batch, index);
          if (!outcome.isSkipped()) {
            consumeSequence(gateway, batch.getSequence(index));
          }
          return outcome;
        });
  }

  public byte[] executeEntries(List<Batch> batches, EntryRule rule) {
    byte[] outcomes = new byte[countEntries(batches)];
    int position = 0;
    int resultCount = 0;
    for (Batch batch : batches) {
      int entryCount = batch.getEntryCount();
      for (int start = 0; start < entryCount; start += PREFETCH_ENTRY_COUNT) {
        int end = Math.min(entryCount, start + PREFETCH_ENTRY_COUNT);
        accounts.prefetchAccounts(batch, start, end);
        for (int index = start; index < end; index++, position++) {
          undoLog.selectEntry(resultCount);
          Outcome outcome = rule.executeEntry(batch, index, position);
          outcomes[position] = outcome.getCode();
          resultCount += outcome.isSkipped() ? 0 : 1;
        }
      }
    }
    return outcomes;
  }

  /** Returns why a block with only this entry would skip it, or null. It ignores a deadline. */
  public @Nullable Outcome checkAdmission(
      Batch batch, int index, int epoch, SignatureVerdicts verdicts) {
    Outcome skipReason = findSkipReason(batch, index, epoch, RuleVersion.CURRENT);
    if (skipReason == Outcome.SKIPPED_WRONG_EPOCH && isFencedInSuspension(batch, index)) {
      return Outcome.SKIPPED_BANK_SUSPENDED;
    }
    if (skipReason != null) {
      return skipReason;
    }
    Gateway gateway = state.getGateway(batch.getGatewayId(index));
    if (!verdicts.isSigned(batch, index, index, gateway.getKey())) {
      return Outcome.SKIPPED_INVALID_SIGNATURE;
    }
    return gateway.getBank().isSuspended() && isTransfer(batch, index)
        ? Outcome.SKIPPED_BANK_SUSPENDED
        : null;
  }

  /**
   * A new claim would not let such a transfer execute. If admission reported the fence, two hosts
   * would replace each other's claims until the suspension ends.
   */
  private boolean isFencedInSuspension(Batch batch, int index) {
    Gateway gateway = state.findGateway(batch.getGatewayId(index));
    return batch.getEntryEpoch(index) < 0
        && gateway != null
        && gateway.getBank().isSuspended()
        && isTransfer(batch, index)
        && !gateway.isUsed(batch.getSequence(index));
  }

  public void consumeSequence(Gateway gateway, long sequence) {
    if (isClaimSequence(gateway, sequence)) {
      gateway.consumeClaimSequence();
    } else {
      gateway.consumeSequence(sequence);
    }
  }

  /** Returns whether the entry is a claim with its gateway's next claim number. */
  public static boolean isNextClaim(Gateway gateway, Batch batch, int index) {
    return batch.getSequence(index) == gateway.getClaims().nextSequence()
        && batch.getOperationKind(index) == Operation.CLAIM;
  }

  private boolean isClaimSequence(Gateway gateway, long sequence) {
    return Claims.isClaimSequence(gateway.getId(), sequence)
        && block.rules() == RuleVersion.CURRENT;
  }

  private @Nullable Outcome findSkipReason(Batch batch, int index, int epoch, RuleVersion rules) {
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
      return rules == RuleVersion.CURRENT && isNextClaim(gateway, batch, index)
          ? null
          : Outcome.SKIPPED_SEQUENCE_GAP;
    }
    return gateway.checkSequence(sequence);
  }

  /**
   * Returns the outcome of a transfer that a suspension, its deadline or its gateway's limits stop,
   * and null for any other entry. The first two skip it, because anyone can copy it to a branch or
   * a time at which they hold, and a rejection would consume its number.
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
        block.rules() == RuleVersion.CURRENT
            ? Math.max(block.timeMillis(), allowance.getPeriodStartMillis())
            : block.timeMillis();
    return allowance.exceedsPeriodLimit(batch.getAmount(index), timeMillis)
        ? Outcome.REJECTED_LIMIT_EXCEEDED
        : null;
  }

  /**
   * Applies an authenticated entry's operation, without {@link #checkTransfer}. Unless it is
   * skipped, the caller consumes the sequence number.
   */
  public Outcome applyOperation(Gateway gateway, Batch batch, int index) {
    if (!isTransfer(batch, index)) {
      boolean isUnknown =
          batch.hasDeadline(index)
              || (batch.getOperationKind(index) == Operation.CLAIM
                  && !isClaimSequence(gateway, batch.getSequence(index)))
              || (batch.getOperationKind(index) == Operation.PROVE_ADMIN_KEY
                  && block.rules() != RuleVersion.CURRENT)
              || (block.rules() == RuleVersion.ORIGINAL
                  && batch.getOperationKind(index) > Operation.LAST_ORIGINAL_CODE);
      return isUnknown
          ? Outcome.REJECTED_MALFORMED
          : applyDecodedOperation(gateway, batch.getSequence(index), batch.getOperation(index));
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

  /** See {@link Gateway#applyClaim}. */
  public Outcome applyClaim(
      Gateway gateway, Operation.Claim claim, @Nullable SequenceSet copiedSequences) {
    return gateway.applyClaim(claim, copiedSequences, block.height(), undoLog);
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
    if (block.rules() == RuleVersion.CURRENT) {
      allowance.carryIntoEarlierPeriod(block.timeMillis(), undoLog);
    }
    return allowance;
  }

  private boolean isTransfer(Batch batch, int index) {
    return batch.getOperationKind(index) == Operation.TRANSFER
        || (batch.hasDeadline(index) && state.hasDeadlines());
  }

  private Outcome applyDecodedOperation(Gateway gateway, long sequence, Operation operation) {
    return switch (operation) {
      case Operation.Cancel cancel ->
          cancel.keyHash() == null || block.rules() == RuleVersion.CURRENT
              ? Outcome.CANCELLED
              : Outcome.REJECTED_MALFORMED;
      case Operation.Claim claim -> applyClaim(gateway, claim, null);
      case Operation.Reservation reservation -> applyReservation(gateway, reservation);
      case Operation.Malformed _,
          Operation.Import _,
          Operation.CompleteImport _,
          Operation.ApproveRetention _ ->
          Outcome.REJECTED_MALFORMED;
      default ->
          gateway.isAdmin()
              ? adminExecutor.applyOperation(gateway, sequence, operation)
              : Outcome.REJECTED_NOT_AUTHORIZED;
    };
  }

  private Outcome applyReservation(Gateway gateway, Operation.Reservation reservation) {
    if (block.rules() != RuleVersion.CURRENT) {
      return Outcome.REJECTED_MALFORMED;
    }
    return gateway.isAdmin()
            || gateway.getAllowance().getLimits().role() == GatewayLimits.Role.READ_ONLY
        ? Outcome.REJECTED_NOT_AUTHORIZED
        : state
            .getReservations(Ids.getGatewayBank(gateway.getId()))
            .applyReservation(gateway.getId(), reservation, undoLog);
  }

  private void undoEntry(Batch batch, int index, int resultIndex, Outcome outcome) {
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
    if (batch.isTransfer(index)) {
      gateway.getAllowance().subtractAmount(batch.getAmount(index));
      accounts.moveFunds(
          batch.getCreditAccount(index), batch.getDebitAccount(index), batch.getAmount(index));
    } else if (batch.getOperationKind(index) != Operation.CLAIM
        && batch.getOperationKind(index) != Operation.RESERVATION) {
      // The actions can refer to a gateway that the entry registered.
      undoLog.runActions(resultIndex);
      adminExecutor.undoOperation(gateway, batch.getOperation(index));
    }
  }
}
