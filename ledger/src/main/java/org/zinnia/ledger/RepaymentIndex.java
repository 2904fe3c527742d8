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
  /** A payment as its sender identifies it. */
  record Payment(int gatewayId, UUID reference) {
    /** Returns null unless the entry is a transfer. */
    static @Nullable Payment fromEntry(Batch batch, int index) {
      return batch.getEntry(index).content().operation() instanceof Operation.Transfer transfer
          ? new Payment(batch.getGatewayId(index), transfer.reference())
          : null;
    }
  }

  record Identity(int gatewayId, long sequence) {}

  private final Map<Identity, Payment> appliedPayments = new HashMap<>();
  private final Int2ObjectMap<LongSet> unresolvedSequences = new Int2ObjectOpenHashMap<>();

  /** The unresolved numbers that are used, and so may be in the winner. */
  private long usedUnresolvedCount;

  RepaymentIndex(DisplacedBlocks blocks, LedgerState state) {
    for (int blockIndex = 0; blockIndex < blocks.getBlockCount(); blockIndex++) {
      blocks
          .readBlock(blockIndex)
          .visitResults(
              (batch, index, outcome, _) -> {
                if (outcome != Outcome.APPLIED) {
                  addUnresolved(batch.getGatewayId(index), batch.getSequence(index), state);
                }
              });
    }
    long height = blocks.getLowestForkHeight();
    while (usedUnresolvedCount > 0 && height < blocks.getWinnerHeight()) {
      resolveSequences(blocks.readCommittedBlock(++height));
    }
    for (int blockIndex = 0;
        blocks.hasSeveralSegments() && blockIndex < blocks.getBlockCount();
        blockIndex++) {
      resolveSequences(blocks.readBlock(blockIndex));
    }
    unresolvedSequences.clear();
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

  private void addUnresolved(int gatewayId, long sequence, LedgerState state) {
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
