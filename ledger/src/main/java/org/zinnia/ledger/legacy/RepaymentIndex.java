package org.zinnia.ledger.legacy;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.replay.DisplacedBlocks;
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

  /** Senders choose both parts. A hash table uses the order if their hash codes collide. */
  private record EntryId(int gatewayId, long sequence) implements Comparable<EntryId> {
    @Override
    public int compareTo(EntryId other) {
      int order = Integer.compare(gatewayId, other.gatewayId);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final PaymentTable appliedPayments;

  /**
   * The numbers that a displaced block rejected or cancelled, and whose first result is not known
   * yet.
   */
  private final EntryIdSet unresolvedIds;

  /** Those of them that are used, and so may be in the winner. */
  private final SequencedSet<EntryId> usedIds = new LinkedHashSet<>();

  private boolean isEntryIndexUsable = true;

  private final DisplacedBlocks blocks;

  /** Null if the winner is not executed yet, so that any number may be used. */
  private final @Nullable LedgerState state;

  private long resolvedWinnerHeight;
  private int resolvedBlockCount;
  private boolean isComplete;

  RepaymentIndex(DisplacedBlocks blocks, @Nullable LedgerState state) {
    this.blocks = blocks;
    this.state = state;
    appliedPayments = new PaymentTable(blocks.getHashSeed());
    unresolvedIds = new EntryIdSet(blocks.getHashSeed());
    resolvedWinnerHeight = blocks.getLowestForkHeight();
    // One chain uses a number once, so none of its blocks resolves a number that another rejected.
    resolvedBlockCount = blocks.isSingleChain() ? blocks.getBlockCount() : 0;
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Returns the height that a scan of the winner reads next, or 0 if none is needed. */
  long getNextWinnerHeight() {
    return needsWinner() ? resolvedWinnerHeight + 1 : 0;
  }

  /** Takes each displaced block once, before the first {@link #indexNextBlock}. */
  void indexDisplacedBlock(FullBlock block) {
    block.visitResults(
        (batch, index, outcome, _) -> {
          if (outcome != Outcome.APPLIED) {
            EntryId id = new EntryId(batch.getGatewayId(index), batch.getSequence(index));
            unresolvedIds.addEntry(id.gatewayId, id.sequence);
            if (state != null && state.isUsed(id.gatewayId, id.sequence)) {
              usedIds.add(id);
            }
          }
        });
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
    // The original rules know no deadline, so such an entry was malformed.
    boolean isTransfer =
        blocks.getRules() != RuleVersion.ORIGINAL
            ? batch.isTransfer(index)
            : batch.getOperationKind(index) == Operation.TRANSFER;
    return isTransfer
        ? appliedPayments.findPayment(batch.getGatewayId(index), batch.getReference(index))
        : PaymentTable.ABSENT;
  }

  /**
   * Returns the block that it read, or null. After a {@link MissingBlockException}, the next call
   * continues at that block.
   */
  @Nullable FullBlock indexNextBlock() {
    long unreadCount = blocks.getWinnerHeight() - resolvedWinnerHeight;
    if (needsWinner()) {
      // One report can cite a block that forked at the start of the epoch.
      if (state != null && isEntryIndexUsable && usedIds.size() < unreadCount) {
        return resolveByEntryIndex(usedIds.getFirst());
      }
      FullBlock block = blocks.scanCommittedBlock(resolvedWinnerHeight + 1);
      resolvedWinnerHeight++;
      return resolveIds(block);
    }
    if (resolvedBlockCount < blocks.getBlockCount() && !unresolvedIds.isEmpty()) {
      FullBlock block = blocks.scanBlock(resolvedBlockCount);
      resolvedBlockCount++;
      return resolveIds(block);
    }
    unresolvedIds.clear();
    usedIds.clear();
    appliedPayments.buildIndexes();
    isComplete = true;
    return null;
  }

  private boolean needsWinner() {
    return !(state == null ? unresolvedIds.isEmpty() : usedIds.isEmpty())
        && resolvedWinnerHeight < blocks.getWinnerHeight();
  }

  /** If the store's index does not lead to {@code id}, the winner is scanned instead. */
  private @Nullable FullBlock resolveByEntryIndex(EntryId id) {
    long height = blocks.findEntryHeight(id.gatewayId, id.sequence);
    FullBlock block =
        height < 0 || height > blocks.getWinnerHeight()
            ? null
            : resolveIds(blocks.readCommittedBlock(height));
    isEntryIndexUsable = !usedIds.contains(id);
    return block;
  }

  private FullBlock resolveIds(FullBlock block) {
    block.visitResults(
        (batch, index, outcome, _) -> {
          if (unresolvedIds.removeEntry(batch.getGatewayId(index), batch.getSequence(index))) {
            usedIds.remove(new EntryId(batch.getGatewayId(index), batch.getSequence(index)));
            if (outcome == Outcome.APPLIED && batch.isTransfer(index)) {
              appliedPayments.addTransfer(batch, index);
            }
          }
        });
    return block;
  }
}
