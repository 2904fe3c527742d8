package org.zinnia.consensus.batch;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.FlowMetric;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.signature.PartialCheck;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/** A batch that this replica holds, and its progress towards a commit. */
final class PooledBatch {
  final Batch batch;

  /** See {@link BatchWeight}. */
  final int cost;

  /** The order of arrival. */
  final long sequence;

  final long arrivalMillis;
  long expiryMillis;

  /** Since when a quorum has acknowledged it. */
  long dueMillis = Acknowledgements.NOT_DUE;

  /** When the wait for it starts, which may be in the future. */
  long owedMillis = Acknowledgements.NOT_DUE;

  /** Whether it came on its origin's link. The origin field itself is not signed. */
  boolean isFromOrigin;

  /** Whether its origin is known to have sent it, so that it may be acknowledged and proposed. */
  boolean isAuthentic;

  /** Whether an executed block contains it. */
  boolean isOrdered;

  /**
   * Whether it needs no signature check or lookup any more before it is acknowledged and proposed.
   */
  boolean isChecked;

  /** Whether a task is checking its signatures, or their last part. */
  boolean isInCheck;

  /** The number of tasks that check its signatures. */
  int partCount = 1;

  /** Null until the first of several parts has started. */
  @Nullable PartialCheck partialCheck;

  /** What the payment index has of its ids and references, or null if it was not looked up. */
  @Nullable BatchLookup lookup;

  /** The cost of that lookup's hits, once its origin is charged for them. */
  int hitCost;

  boolean isResent;

  /** The batch that its origin formed before it, or null if that is committed or was not named. */
  @Nullable Digest predecessor;

  /** When it arrived, or when this replica began to request it. */
  long knownMillis;

  /** The seats that have acknowledged it. Unlike the tally, this outlives the commit. */
  BankSet holders = BankSet.EMPTY;

  /** The seats that hold it for a proposal, and could not acknowledge it. */
  BankSet copyHolders = BankSet.EMPTY;

  /** The seats that have requested it since it was ordered. */
  BankSet requesters = BankSet.EMPTY;

  /** The seats whose copy or request has been charged to the origin. */
  BankSet copySeats = BankSet.EMPTY;

  BatchQuotas.@Nullable Account account;

  PooledBatch(Batch batch, long sequence, long arrivalMillis, long expiryMillis) {
    this.batch = batch;
    cost = BatchWeight.computeCost(batch);
    this.sequence = sequence;
    this.arrivalMillis = arrivalMillis;
    knownMillis = arrivalMillis;
    this.expiryMillis = expiryMillis;
  }

  Digest getDigest() {
    return batch.getDigest();
  }

  int getPartCost() {
    return cost / partCount;
  }

  /** Returns the batch's length in the leader's fair queueing. No block's limit uses it. */
  int getChargedWeight() {
    return BatchWeight.of(batch) + hitCost;
  }

  BatchMessage createMessage(boolean isRequested) {
    return new BatchMessage(batch, isRequested, predecessor);
  }

  boolean isHeldBy(int bank) {
    return holders.contains(bank) || copyHolders.contains(bank);
  }

  /** Returns the metric that counts its entries now. */
  FlowMetric getStageMetric() {
    if (isOrdered) {
      return FlowMetric.ORDERED_ENTRIES;
    }
    if (!isChecked) {
      return FlowMetric.UNCHECKED_ENTRIES;
    }
    return isDue() ? FlowMetric.DUE_ENTRIES : FlowMetric.NOT_DUE_ENTRIES;
  }

  boolean isOwed() {
    return owedMillis != Acknowledgements.NOT_DUE;
  }

  boolean isDue() {
    return dueMillis != Acknowledgements.NOT_DUE;
  }
}
