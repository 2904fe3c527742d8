package org.zinnia.history.feed;

import org.zinnia.history.branch.DisplacedEntry;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.protocol.entry.AccountOpening;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;

/**
 * Which entries a feed shows to {@code bank}.
 *
 * @param includesSaved whether blocks are delivered when they are saved, instead of final
 * @param includesOpenings whether every displaced {@link AccountOpening} of the bank is reported,
 *     whatever its sender and disposition, under the certificate of each branch that has it
 * @param includesRejected whether the bank's own transfers are events whatever their outcome
 */
public record FeedFilter(
    int bank, boolean includesSaved, boolean includesOpenings, boolean includesRejected) {
  public FeedFilter(int bank, boolean includesSaved) {
    this(bank, includesSaved, false, false);
  }

  boolean isEvent(Batch batch, int index, Outcome outcome) {
    return outcome == Outcome.APPLIED
        ? isTransferOfBank(batch, index)
        : includesRejected && batch.isTransfer(index) && isSentByBank(batch, index);
  }

  private boolean isSentByBank(Batch batch, int index) {
    return Ids.getGatewayBank(batch.getGatewayId(index)) == bank;
  }

  private boolean isTransferOfBank(Batch batch, int index) {
    return batch.isTransfer(index)
        && (Ids.getAccountBank(batch.getDebitAccount(index)) == bank
            || Ids.getAccountBank(batch.getCreditAccount(index)) == bank);
  }

  /** Returns whether {@link #isReported} can hold for the entry. */
  boolean isCandidate(Batch batch, int index) {
    return isTransferOfBank(batch, index)
        || isSentByBank(batch, index)
        || isOpeningCandidate(batch, index);
  }

  /** Returns whether {@link #isReportedOpening} can hold for the entry. */
  boolean isOpeningCandidate(Batch batch, int index) {
    return includesOpenings
        && !batch.isTransfer(index)
        && AccountOpening.isOfBank(batch.getOperation(index), Outcome.APPLIED, bank);
  }

  boolean isReportedOpening(DisplacedEntry entry) {
    return includesOpenings
        && AccountOpening.isOfBank(
            entry.previous().getContent().operation(), entry.previous().getOutcome(), bank);
  }

  /** A payee learns nothing of a transfer that applied on neither branch. */
  boolean isReported(DisplacedEntry entry, boolean wasDelivered) {
    ResultReader.Result previous = entry.previous();
    boolean wasApplied = previous.getOutcome() == Outcome.APPLIED;
    boolean isSentByBank = Ids.getGatewayBank(previous.getGatewayId()) == bank;
    if (isReportedOpening(entry)) {
      return true;
    }
    if (!previous.isTransfer() && !isSentByBank) {
      return false;
    }
    if (entry.getDisposition() != Disposition.REVERTED) {
      return wasApplied && previous.isTransfer() && (includesSaved || wasDelivered);
    }
    ResultReader.Result current = entry.current();
    return wasApplied
        || isSentByBank
        || (current != null
            && current.getOutcome() == Outcome.APPLIED
            && current.getContent().isSamePayment(previous.getContent()));
  }
}
