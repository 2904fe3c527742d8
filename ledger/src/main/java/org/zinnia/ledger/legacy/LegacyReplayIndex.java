package org.zinnia.ledger.legacy;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.execution.BlockExecutor;
import org.zinnia.ledger.replay.DisplacedBlocks;
import org.zinnia.ledger.replay.Replay;
import org.zinnia.ledger.replay.ReplayIndex;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** Adds the claims and the repayments, which a replay of versions 1 to 3 must know. */
public final class LegacyReplayIndex extends ReplayIndex {
  /** An applied claim, at its {@link ReplayBlock} address. */
  record DisplacedClaim(long address, int gatewayId, long sequence, Operation.Claim claim) {}

  private final RepaymentIndex repayments;
  private final List<DisplacedClaim> claims = new ArrayList<>();

  /** By gateway, the highest ordinary sequence number of a displaced entry. */
  private final Int2LongOpenHashMap highestSequences = new Int2LongOpenHashMap();

  /**
   * If a displaced entry was rejected, the index reads every block of the winner above the lowest
   * fork. With {@code winnerState}, it reads only those that used a rejected number.
   */
  public LegacyReplayIndex(DisplacedBlocks blocks, @Nullable LedgerState winnerState) {
    super(blocks);
    repayments = new RepaymentIndex(blocks, winnerState);
    highestSequences.defaultReturnValue(-1);
  }

  @Override
  public boolean isComplete() {
    return repayments.isComplete();
  }

  @Override
  public boolean hasWork(Predicate<BlockId> isStored) {
    if (!super.isComplete()) {
      return super.hasWork(isStored);
    }
    long height = repayments.getNextWinnerHeight();
    BlockId id = height == 0 ? null : getBlocks().findCommittedId(height);
    return !isComplete() && (id == null || isStored.test(id));
  }

  @Override
  public Replay createReplay(LedgerState state, BlockExecutor executor) {
    return new LegacyReplay(this, state, executor);
  }

  @Override
  protected @Nullable FullBlock indexNextBlock() {
    if (super.isComplete()) {
      return repayments.indexNextBlock();
    }
    FullBlock block = Objects.requireNonNull(super.indexNextBlock());
    repayments.indexDisplacedBlock(block);
    return block;
  }

  @Override
  protected void indexEntry(Batch batch, int index, Outcome outcome, long address) {
    int gatewayId = batch.getGatewayId(index);
    long sequence = batch.getSequence(index);
    if (sequence < Claims.FIRST_SEQUENCE) {
      highestSequences.mergeLong(createKey(gatewayId), sequence, Math::max);
    }
    if (outcome != Outcome.APPLIED) {
      return;
    }
    if (Claims.isClaimSequence(gatewayId, sequence)
        && getBlocks().getRules() == RuleVersion.VERSION_3
        && batch.getOperation(index) instanceof Operation.Claim claim) {
      claims.add(new DisplacedClaim(address, gatewayId, sequence, claim));
    } else {
      super.indexEntry(batch, index, outcome, address);
    }
  }

  RepaymentIndex getRepayments() {
    return repayments;
  }

  /** Returns them by ascending address. */
  List<DisplacedClaim> getClaims() {
    return claims;
  }

  /** Returns -1 if the gateway has no displaced entry with an ordinary number. */
  long findHighestSequence(int gatewayId) {
    return highestSequences.get(createKey(gatewayId));
  }
}
