package org.zinnia.ledger.replay;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.execution.BlockExecutor;
import org.zinnia.ledger.signature.SignatureVerdicts;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * The replay of one decision: a pass over its displaced blocks, then passes over deferred entries.
 */
final class Replay {
  /**
   * @param offset see {@link ReplayBlock#getNextOffset}
   * @param hasProgress whether this pass has applied an entry
   * @param isFinalPass whether this pass rejects instead of deferring
   * @param deferredCount how many entries this pass has deferred
   */
  private record Cursor(
      int pass,
      long offset,
      boolean hasProgress,
      boolean isFinalPass,
      int deferredCount,
      boolean isFinished) {}

  private final ReplayIndex replayIndex;
  private final DisplacedBlocks blocks;
  private final LedgerState state;
  private final BlockExecutor executor;

  /** The initial cursor and the cursor after each executed block. */
  private final List<Cursor> cursors =
      new ArrayList<>(List.of(new Cursor(0, 0, false, false, 0, false)));

  /** The addresses that each pass deferred. */
  private final List<LongArrayList> deferredByPass = new ArrayList<>();

  /** The payments that must not be repeated, as a set and in the order of their discovery. */
  private final BitSet paidPayments = new BitSet();

  private final IntArrayList paidOrder = new IntArrayList();

  /** The size of {@link #paidOrder} before each executed block. */
  private final IntArrayList paidCounts = new IntArrayList();

  private final DeferredEntryCache deferredEntries = new DeferredEntryCache();
  private final RepaymentIndex repaymentIndex;

  /**
   * Null under {@link RuleVersion#ORIGINAL}, which checks every entry against the present state.
   */
  private final @Nullable ReplayAuthority authority;

  /** Null under the rule versions that have no claims. */
  private final @Nullable ReplayFence fence;

  /** The fences of the replays that follow this one in the queue. */
  private final List<ReplayFence> laterFences = new ArrayList<>();

  private boolean isIndexApplied;

  /** {@code state} must be that of the winner. */
  Replay(ReplayIndex replayIndex, LedgerState state, BlockExecutor executor) {
    this.replayIndex = replayIndex;
    blocks = replayIndex.getBlocks();
    this.state = state;
    this.executor = executor;
    repaymentIndex = replayIndex.getRepayments();
    authority =
        blocks.getRules() != RuleVersion.ORIGINAL
            ? new ReplayAuthority(blocks, state, executor)
            : null;
    fence = blocks.getRules() == RuleVersion.CURRENT ? new ReplayFence(replayIndex, state) : null;
    for (int pass = 0; pass <= LedgerLimits.MAXIMUM_RETRY_PASSES; pass++) {
      deferredByPass.add(new LongArrayList());
    }
  }

  /** {@code later} starts after this replay, so it must know the claims that this one applies. */
  void addSuccessor(Replay later) {
    if (later.fence != null) {
      laterFences.add(later.fence);
    }
  }

  ReplayPlan getPlan() {
    return replayIndex.getPlan();
  }

  boolean isPrepared() {
    return isAuthorityPrepared() && (fence == null || fence.isComplete());
  }

  private boolean isAuthorityPrepared() {
    return replayIndex.isComplete()
        && (authority == null || (isIndexApplied && authority.isComplete()));
  }

  /**
   * Reads blocks until {@link #isPrepared} or they cost {@code entryCount} entries. After a {@link
   * MissingBlockException}, the next call continues at that block.
   */
  void indexBlocks(long entryCount) {
    for (long remainingCount = entryCount; remainingCount > 0 && !isPrepared(); ) {
      FullBlock block = indexNextBlock();
      remainingCount -= ReplayIndex.BLOCK_COST + (block == null ? 0 : block.getOutcomes().length);
    }
  }

  boolean isFinished() {
    return cursors.getLast().isFinished;
  }

  /** Returns the displaced blocks that the first pass has not finished, and 1 in a retry pass. */
  long getBlocksRemaining() {
    Cursor cursor = cursors.getLast();
    if (cursor.isFinished) {
      return 0;
    }
    return cursor.pass == 0 ? blocks.getBlockCount() - ReplayBlock.getBlockIndex(cursor.offset) : 1;
  }

  /** Reads every stored block that the result needs, so that its execution cannot fail halfway. */
  ReplayBlock createNextBlock(int epoch) {
    indexBlocks(Long.MAX_VALUE);
    Cursor cursor = cursors.getLast();
    return cursor.pass == 0
        ? ReplayBlock.createForFirstPass(epoch, blocks, state, cursor.offset)
        : ReplayBlock.createForRetryPass(
            epoch,
            blocks,
            state,
            deferredByPass.get(cursor.pass - 1),
            deferredEntries,
            (int) cursor.offset);
  }

  byte[] executeBlock(ReplayBlock block, SignatureVerdicts verdicts) {
    paidCounts.add(paidOrder.size());
    byte[] outcomes =
        executor.executeEntries(
            block.getBatches(),
            (batch, index, position) -> replayEntry(block, batch, index, position, verdicts));
    advanceCursor(block, outcomes);
    return outcomes;
  }

  /** Restores the cursor from before the last executed block. */
  void rewindCursor() {
    cursors.removeLast();
    Cursor cursor = cursors.getLast();
    deferredByPass.get(cursor.pass).size(cursor.deferredCount);
    for (int count = paidCounts.popInt(); paidOrder.size() > count; ) {
      paidPayments.clear(paidOrder.popInt());
    }
  }

  private @Nullable FullBlock indexNextBlock() {
    if (fence != null && isAuthorityPrepared()) {
      return fence.indexNextBlock();
    }
    if (authority == null || !replayIndex.isComplete()) {
      return replayIndex.indexNextBlock();
    }
    if (isIndexApplied) {
      return authority.indexWinnerBlock();
    }
    authority.applyIndex(replayIndex);
    isIndexApplied = true;
    return null;
  }

  private Outcome replayEntry(
      ReplayBlock block, Batch batch, int index, int position, SignatureVerdicts verdicts) {
    Gateway gateway = state.findGateway(batch.getGatewayId(index));
    if (gateway == null) {
      return Outcome.SKIPPED_UNKNOWN_KEY;
    }
    long sequence = batch.getSequence(index);
    // Only a faulty quorum certifies such a number, and no snapshot can hold it.
    if ((sequence < 0 || sequence == Long.MAX_VALUE) && blocks.getRules() == RuleVersion.CURRENT) {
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
            : !block.needsSignatureCheck(gateway, position)
                || verdicts.isSigned(batch, index, position, gateway.getKey());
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
    if (outcome == Outcome.SKIPPED_DEFERRED) {
      deferredEntries.addEntry(address, batch, index);
    } else if (!outcome.isSkipped()) {
      gateway.consumeSequence(sequence);
    }
    return outcome;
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
    if (!BlockExecutor.isNextClaim(gateway, batch, index)) {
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
    Cursor cursor = cursors.getLast();
    // A deferred transfer preceded the revocations that the first pass replayed after it.
    if (authority == null
        ? gateway.isRevoked()
        : cursor.pass == 0 && authority.isRevoked(gateway, address)) {
      return Outcome.REJECTED_GATEWAY_REVOKED;
    }
    // The rule concerns transfers after the rejection, and a deferred one has already passed it.
    if (cursor.pass == 0 && isPaid(repaymentIndex.findPayment(batch, index))) {
      return Outcome.REJECTED_DUPLICATE_REPAYMENT;
    }
    Outcome refusal =
        authority == null
            ? null
            : authority.checkTransfer(gateway, batch, index, address, cursor.pass == 0);
    Outcome outcome = refusal != null ? refusal : executor.applyOperation(gateway, batch, index);
    if (authority != null && gateway.isAdmin() && !outcome.isSkipped()) {
      authority.restrictGrant(gateway, batch.getOperation(index), outcome, address);
    }
    return outcome == Outcome.REJECTED_INSUFFICIENT_FUNDS && !cursor.isFinalPass
        ? Outcome.SKIPPED_DEFERRED
        : outcome;
  }

  private void recordPaidPayment(Batch batch, int index) {
    int payment = repaymentIndex.findAppliedPayment(batch, index);
    if (payment != PaymentTable.ABSENT && !isPaid(payment)) {
      paidPayments.set(payment);
      paidOrder.add(payment);
    }
  }

  private boolean isPaid(int payment) {
    return payment != PaymentTable.ABSENT && paidPayments.get(payment);
  }

  private void advanceCursor(ReplayBlock block, byte[] outcomes) {
    Cursor cursor = cursors.getLast();
    LongArrayList deferred = deferredByPass.get(cursor.pass);
    boolean hasProgress = cursor.hasProgress;
    for (int position = 0; position < outcomes.length; position++) {
      hasProgress |= outcomes[position] == Outcome.APPLIED.getCode();
      if (outcomes[position] == Outcome.SKIPPED_DEFERRED.getCode()) {
        deferred.add(block.getAddress(position));
      } else if (cursor.pass > 0) {
        deferredEntries.removeEntry(block.getAddress(position));
      }
    }
    if (block.isEndOfPass()) {
      int nextPass = cursor.pass + 1;
      boolean isFinalPass = !hasProgress || nextPass == LedgerLimits.MAXIMUM_RETRY_PASSES;
      cursors.add(new Cursor(nextPass, 0, false, isFinalPass, 0, deferred.isEmpty()));
      if (deferred.isEmpty()) {
        deferredEntries.clear();
      }
    } else {
      cursors.add(
          new Cursor(
              cursor.pass,
              block.getNextOffset(),
              hasProgress,
              cursor.isFinalPass,
              deferred.size(),
              false));
    }
  }
}
