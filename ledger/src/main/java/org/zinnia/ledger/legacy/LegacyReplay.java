package org.zinnia.ledger.legacy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.execution.BlockExecutor;
import org.zinnia.ledger.execution.BlockVerdicts;
import org.zinnia.ledger.replay.Replay;
import org.zinnia.ledger.replay.ReplayAuthority;
import org.zinnia.ledger.replay.ReplayBatchBuilder;
import org.zinnia.ledger.replay.ReplayBlock;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.ledger.state.SequenceSet;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** A replay of versions 1 to 3. */
final class LegacyReplay extends Replay {
  private final LegacyReplayIndex replayIndex;
  private final RuleVersion rules;
  private final LedgerState state;
  private final LegacyExecutor executor;
  private final RepaymentIndex repaymentIndex;

  /** The payments that must not be repeated. */
  private final BitSet paidPayments = new BitSet();

  /** By executed block, the payments that it added to {@link #paidPayments}. */
  private final List<IntArrayList> paidByBlock = new ArrayList<>();

  /**
   * Null under {@link RuleVersion#ORIGINAL}, which checks every entry against the present state.
   */
  private final @Nullable ReplayAuthority authority;

  /** Null under the rule versions that have no claims. */
  private final @Nullable ReplayFence fence;

  /** The fences of the replays that follow this one in the queue. */
  private final List<ReplayFence> laterFences = new ArrayList<>();

  /** {@code state} must be that of the winner. */
  LegacyReplay(LegacyReplayIndex replayIndex, LedgerState state, BlockExecutor blockExecutor) {
    super(replayIndex, blockExecutor);
    this.replayIndex = replayIndex;
    this.state = state;
    rules = replayIndex.getBlocks().getRules();
    executor = new LegacyExecutor(state, blockExecutor);
    repaymentIndex = replayIndex.getRepayments();
    authority =
        rules != RuleVersion.ORIGINAL
            ? new ReplayAuthority(replayIndex, state, blockExecutor)
            : null;
    fence = rules == RuleVersion.VERSION_3 ? new ReplayFence(replayIndex, state) : null;
  }

  /** {@code later} must know the claims that this replay applies. */
  @Override
  protected void addSuccessor(Replay later) {
    if (later instanceof LegacyReplay legacy && legacy.fence != null) {
      laterFences.add(legacy.fence);
    }
  }

  @Override
  protected boolean isPrepared() {
    return isAuthorityPrepared() && (fence == null || fence.isComplete());
  }

  @Override
  protected @Nullable FullBlock indexNextBlock() {
    if (fence != null && isAuthorityPrepared()) {
      return fence.indexNextBlock();
    }
    return authority == null ? replayIndex.indexNextBlock() : authority.indexNextBlock();
  }

  @Override
  protected ReplayBatchBuilder createBatchBuilder(int epoch) {
    return rules == RuleVersion.ORIGINAL
        ? new SignedReplayBatchBuilder(epoch)
        : super.createBatchBuilder(epoch);
  }

  /** A duplicate that was rejected or cancelled stays in, as the trigger of the repayment rule. */
  @Override
  protected boolean isReplayed(Batch batch, int index, Outcome original) {
    return original != Outcome.APPLIED
        || !state.isUsed(batch.getGatewayId(index), batch.getSequence(index));
  }

  @Override
  protected @Nullable PublicKey selectKey(ReplayBlock block, Batch batch, int index) {
    Gateway gateway = state.findGateway(batch.getGatewayId(index));
    int position = block.getBatches().indexOf(batch) * Batch.MAXIMUM_ENTRY_COUNT + index;
    return gateway != null && needsSignatureCheck(gateway, block.getAddress(position))
        ? gateway.getKey()
        : null;
  }

  @Override
  protected byte[] executeBlock(ReplayBlock block, BlockVerdicts verdicts) {
    paidByBlock.add(new IntArrayList());
    return super.executeBlock(block, verdicts);
  }

  @Override
  protected void rewindCursor() {
    super.rewindCursor();
    paidByBlock.removeLast().intStream().forEach(paidPayments::clear);
  }

  @Override
  protected Outcome replayEntry(
      ReplayBlock block, Batch batch, int index, int position, BlockVerdicts verdicts) {
    Gateway gateway = state.findGateway(batch.getGatewayId(index));
    if (gateway == null) {
      return Outcome.SKIPPED_UNKNOWN_KEY;
    }
    long sequence = batch.getSequence(index);
    if (!SequenceSet.isInRange(sequence) && rules == RuleVersion.VERSION_3) {
      return Outcome.SKIPPED_SEQUENCE_GAP;
    }
    Outcome original = block.getOriginalOutcome(position);
    if (gateway.isUsed(sequence)) {
      if (original != Outcome.APPLIED) {
        recordPaidPayment(batch, index);
      }
      return Outcome.SKIPPED_SEQUENCE_USED;
    }
    long address = block.getAddress(position);
    boolean isAuthorized =
        authority != null
            ? authority.isAuthorized(gateway, batch, index, address)
            : !needsSignatureCheck(gateway, address)
                || verdicts.signatures().isSigned(batch, index, position, gateway.getKey());
    if (!isAuthorized) {
      return Outcome.SKIPPED_INVALID_SIGNATURE;
    }
    if (fence != null && Claims.isClaimSequence(gateway.getId(), sequence)) {
      return replayClaim(fence, gateway, batch, index, original, address);
    }
    if (fence != null && fence.isFenced(gateway.getId(), sequence, address)) {
      return Outcome.SKIPPED_WRONG_EPOCH;
    }
    // A rejected or cancelled entry keeps its outcome, because its sender may have paid again.
    Outcome outcome =
        original == Outcome.APPLIED ? reapplyEntry(gateway, batch, index, address) : original;
    if (!outcome.isSkipped()) {
      gateway.consumeSequence(sequence);
    }
    return outcome;
  }

  private boolean isAuthorityPrepared() {
    return authority == null ? replayIndex.isComplete() : authority.isComplete();
  }

  /**
   * Only {@link RuleVersion#ORIGINAL} checks signatures. A gateway registered at or below the fork
   * has the same key on both branches, and the displaced block is certified. An admin key may have
   * been rotated on either branch.
   */
  private boolean needsSignatureCheck(Gateway gateway, long address) {
    long forkHeight =
        replayIndex.getBlocks().getSegment(ReplayBlock.getBlockIndex(address)).forkHeight();
    return gateway.isAdmin() || gateway.getRegistrationHeight() > forkHeight;
  }

  /**
   * A revocation does not stop a claim, which moves no money. Each later entry has its own check.
   */
  private Outcome replayClaim(
      ReplayFence ownFence,
      Gateway gateway,
      Batch batch,
      int index,
      Outcome original,
      long address) {
    if (!LegacyExecutor.isNextClaim(gateway, batch, index)) {
      return Outcome.SKIPPED_SEQUENCE_GAP;
    }
    if (!(batch.getOperation(index) instanceof Operation.Claim claim)) {
      gateway.consumeClaimSequence();
      return original == Outcome.APPLIED ? Outcome.REJECTED_MALFORMED : original;
    }
    Outcome outcome =
        original == Outcome.APPLIED
            ? executor.applyClaim(
                gateway, claim, ownFence.findCopiedSequences(gateway.getId(), address))
            : original;
    gateway.consumeClaimSequence();
    if (outcome == Outcome.APPLIED) {
      ownFence.addClaim(gateway.getId(), claim);
      laterFences.forEach(later -> later.addEarlierClaim(gateway.getId(), claim));
    }
    return outcome;
  }

  private Outcome reapplyEntry(Gateway gateway, Batch batch, int index, long address) {
    // A deferred transfer preceded the revocations that the first pass replayed after it.
    if (authority == null
        ? gateway.isRevoked()
        : isFirstPass() && authority.isRevoked(gateway, address)) {
      return Outcome.REJECTED_GATEWAY_REVOKED;
    }
    // The rule concerns transfers after the rejection, and a deferred one has already passed it.
    if (isFirstPass() && isPaid(repaymentIndex.findPayment(batch, index))) {
      return Outcome.REJECTED_DUPLICATE_REPAYMENT;
    }
    Outcome refusal =
        authority == null
            ? null
            : authority.checkTransfer(gateway, batch, index, address, isFirstPass());
    Outcome outcome = refusal != null ? refusal : executor.applyOperation(gateway, batch, index);
    if (authority != null && gateway.isAdmin()) {
      authority.restrictGrant(gateway, batch, index, outcome, address);
    }
    return deferIfUnfunded(outcome);
  }

  private void recordPaidPayment(Batch batch, int index) {
    int payment = repaymentIndex.findAppliedPayment(batch, index);
    if (payment != PaymentTable.ABSENT && !isPaid(payment)) {
      paidPayments.set(payment);
      paidByBlock.getLast().add(payment);
    }
  }

  private boolean isPaid(int payment) {
    return payment != PaymentTable.ABSENT && paidPayments.get(payment);
  }
}
