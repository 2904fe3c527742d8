package org.zinnia.ledger.payments;

import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;

/**
 * Decides rules 1 and 2 for the entries of one block, in their order. {@code position} is an
 * entry's index within the whole block.
 */
public interface PaymentVerdicts {
  /** Returns whether the sender's bank has used the entry's payment id. */
  boolean isIdUsed(Batch batch, int index, int position);

  /** Returns whether the sender's bank has paid the transfer's reference, which is not nil. */
  boolean isReferencePaid(Batch batch, int index, int position);

  /**
   * Returns whether they search {@link RecentKeys}, which then needs each result's keys at once.
   */
  default boolean readsKeyTable() {
    return true;
  }

  /** An entry that reaches one of the checks has that check's outcome exactly if it holds. */
  static PaymentVerdicts fromOutcomes(byte[] certifiedOutcomes) {
    return new PaymentVerdicts() {
      @Override
      public boolean isIdUsed(Batch batch, int index, int position) {
        return certifiedOutcomes[position] == Outcome.SKIPPED_ID_USED.getCode();
      }

      @Override
      public boolean isReferencePaid(Batch batch, int index, int position) {
        return certifiedOutcomes[position] == Outcome.REJECTED_DUPLICATE_REPAYMENT.getCode();
      }

      @Override
      public boolean readsKeyTable() {
        return false;
      }
    };
  }

  /** Call this before the first use of the table for a batch. */
  default void beginBatch(Batch batch) {}

  /** Returns the first position from {@code position} on whose id is not known to be used yet. */
  default int skipUsedIds(int position) {
    return position;
  }
}
