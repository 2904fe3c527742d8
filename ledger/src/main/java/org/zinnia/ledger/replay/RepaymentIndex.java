package org.zinnia.ledger.replay;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * The applied transfers whose number a displaced branch rejected or cancelled. The first result
 * under a number decides: the winner's, or else that of the first displaced block, which the replay
 * executes first. The content depends only on stored blocks, not on when the index is built.
 */
final class RepaymentIndex {
  /** A block costs as much as this many entries. */
  private static final int BLOCK_COST = 64;

  private final PaymentTable appliedPayments;

  /** For each gateway, a bit mask for each 64 consecutive numbers. */
  private final Int2ObjectMap<Long2LongMap> unresolvedSequences = new Int2ObjectOpenHashMap<>();

  /** The unresolved numbers that are used, and so may be in the winner. */
  private long usedUnresolvedCount;

  private final DisplacedBlocks blocks;
  private final LedgerState state;
  private int collectedBlockCount;
  private long resolvedWinnerHeight;
  private int resolvedBlockCount;
  private boolean isComplete;

  RepaymentIndex(DisplacedBlocks blocks, LedgerState state) {
    this.blocks = blocks;
    this.state = state;
    appliedPayments = new PaymentTable(blocks.getHashSeed());
    resolvedWinnerHeight = blocks.getLowestForkHeight();
    // One chain uses a number once, so none of its blocks resolves a number that another rejected.
    resolvedBlockCount = blocks.isSingleChain() ? blocks.getBlockCount() : 0;
  }

  boolean isComplete() {
    return isComplete;
  }

  /**
   * Reads blocks until the index is complete or they cost {@code entryCount} entries. After a
   * {@link MissingBlockException}, the next call continues at that block.
   */
  void indexBlocks(long entryCount) {
    for (long remainingCount = entryCount; remainingCount > 0 && !isComplete; ) {
      FullBlock block = indexNextBlock();
      if (block == null) {
        unresolvedSequences.clear();
        appliedPayments.buildIndexes();
        isComplete = true;
      } else {
        remainingCount -= BLOCK_COST + block.getOutcomes().length;
      }
    }
  }

  /**
   * Returns the payment that a rejected or cancelled displaced entry wrongly reported as unpaid, or
   * {@link PaymentTable#ABSENT}.
   */
  int findAppliedPayment(Batch batch, int index) {
    int applied = appliedPayments.findPayment(batch.getGatewayId(index), batch.getSequence(index));
    boolean isSamePayment =
        applied != PaymentTable.ABSENT
            && (batch.getOperationKind(index) == Operation.CANCEL
                || applied == findPayment(batch, index));
    return isSamePayment ? applied : PaymentTable.ABSENT;
  }

  /** Returns the entry's payment if it is a transfer and the index has that payment. */
  int findPayment(Batch batch, int index) {
    return batch.getOperationKind(index) == Operation.TRANSFER
        ? appliedPayments.findPayment(batch.getGatewayId(index), batch.getReference(index))
        : PaymentTable.ABSENT;
  }

  /** Returns the block that it read, or null if none remains. */
  private @Nullable FullBlock indexNextBlock() {
    FullBlock block = null;
    if (collectedBlockCount < blocks.getBlockCount()) {
      block = blocks.scanBlock(collectedBlockCount);
      collectedBlockCount++;
      block.visitResults(
          (batch, index, outcome, _) -> {
            if (outcome != Outcome.APPLIED) {
              addUnresolved(batch.getGatewayId(index), batch.getSequence(index));
            }
          });
    } else if (usedUnresolvedCount > 0 && resolvedWinnerHeight < blocks.getWinnerHeight()) {
      block = blocks.scanCommittedBlock(resolvedWinnerHeight + 1);
      resolvedWinnerHeight++;
      resolveSequences(block);
    } else if (resolvedBlockCount < blocks.getBlockCount()) {
      block = blocks.scanBlock(resolvedBlockCount);
      resolvedBlockCount++;
      resolveSequences(block);
    }
    return block;
  }

  private void addUnresolved(int gatewayId, long sequence) {
    Long2LongMap masks =
        unresolvedSequences.computeIfAbsent(gatewayId, (int _) -> new Long2LongOpenHashMap());
    long mask = masks.get(sequence / Long.SIZE);
    masks.put(sequence / Long.SIZE, mask | (1L << sequence));
    if ((mask & (1L << sequence)) == 0 && state.isUsed(gatewayId, sequence)) {
      usedUnresolvedCount++;
    }
  }

  private void resolveSequences(FullBlock block) {
    block.visitResults(
        (batch, index, outcome, _) -> {
          long sequence = batch.getSequence(index);
          Long2LongMap masks = unresolvedSequences.get(batch.getGatewayId(index));
          long mask = masks == null ? 0 : masks.get(sequence / Long.SIZE);
          if (masks == null || (mask & (1L << sequence)) == 0) {
            return;
          }
          masks.put(sequence / Long.SIZE, mask & ~(1L << sequence));
          usedUnresolvedCount--;
          if (outcome == Outcome.APPLIED && batch.getOperationKind(index) == Operation.TRANSFER) {
            appliedPayments.addTransfer(batch, index);
          }
        });
  }
}
