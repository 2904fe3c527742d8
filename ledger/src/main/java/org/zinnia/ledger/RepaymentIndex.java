package org.zinnia.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.FullBlock;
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

  /** A payment as its sender identifies it. */
  record Payment(int gatewayId, UUID reference) {
    /** Returns null unless the entry is a transfer. */
    static @Nullable Payment fromEntry(Batch batch, int index) {
      return batch.getOperationKind(index) == Operation.TRANSFER
          ? new Payment(batch.getGatewayId(index), batch.getReference(index))
          : null;
    }
  }

  private record Identity(int gatewayId, long sequence) {}

  private final Map<Identity, Payment> appliedPayments = new HashMap<>();
  private final Int2ObjectMap<LongSet> unresolvedSequences = new Int2ObjectOpenHashMap<>();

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
        isComplete = true;
      } else {
        remainingCount -= BLOCK_COST + block.getOutcomes().length;
      }
    }
  }

  /**
   * Returns the payment that a rejected or cancelled displaced entry wrongly reported as unpaid.
   */
  @Nullable Payment findAppliedPayment(Batch batch, int index) {
    Payment applied =
        appliedPayments.get(new Identity(batch.getGatewayId(index), batch.getSequence(index)));
    boolean isSamePayment =
        applied != null
            && (batch.getOperationKind(index) == Operation.CANCEL
                || applied.equals(Payment.fromEntry(batch, index)));
    return isSamePayment ? applied : null;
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
    LongSet sequences = unresolvedSequences.get(gatewayId);
    if (sequences == null) {
      sequences = new LongOpenHashSet();
      unresolvedSequences.put(gatewayId, sequences);
    }
    if (sequences.add(sequence) && state.isUsed(gatewayId, sequence)) {
      usedUnresolvedCount++;
    }
  }

  private void resolveSequences(FullBlock block) {
    block.visitResults(
        (batch, index, outcome, _) -> {
          LongSet sequences = unresolvedSequences.get(batch.getGatewayId(index));
          if (sequences == null || !sequences.remove(batch.getSequence(index))) {
            return;
          }
          usedUnresolvedCount--;
          Payment payment = outcome == Outcome.APPLIED ? Payment.fromEntry(batch, index) : null;
          if (payment != null) {
            appliedPayments.put(new Identity(payment.gatewayId, batch.getSequence(index)), payment);
          }
        });
  }
}
