package org.zinnia.history.incident;

import org.zinnia.history.branch.DisplacedEntry;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * A reverted entry.
 *
 * @param direction -1 if the displaced transfer was applied and no longer is, 1 for the opposite,
 *     and 0 if no money is affected
 * @param currency the transfer's currency, or 0 if {@code direction} is 0
 */
public record Reversal(DisplacedEntry entry, int direction, int currency) {

  /**
   * Returns the displaced entry, or the transfer that applied in place of a displaced cancel or
   * abort.
   */
  public static EntryContent selectContent(
      EntryContent displaced, EntryContent current, Outcome currentOutcome) {
    return (displaced.operation() instanceof Operation.Cancel || Abort.isGap(displaced))
            && currentOutcome == Outcome.APPLIED
            && current.operation() instanceof Operation.Transfer
        ? current
        : displaced;
  }

  /** Returns the outcome of {@code content} if {@code current} has used its key. */
  public static String describeCurrentOutcome(
      EntryContent content, EntryContent current, Outcome currentOutcome) {
    if (current.isSamePayment(content) || isCancelledId(current, currentOutcome)) {
      return currentOutcome.name();
    }
    return content.id().isSequence()
        ? "SEQUENCE_USED_BY_OTHER_CONTENT"
        : "ID_USED_BY_OTHER_CONTENT";
  }

  /**
   * Returns whether the result cancels an order. That of a sequence number does not, since the
   * order could get another number.
   */
  public static boolean isCancelledId(EntryContent content, Outcome outcome) {
    return !content.id().isSequence() && outcome == Outcome.CANCELLED;
  }

  /** Returns the same value for all contents that are {@link EntryContent#isSamePayment}. */
  public static EntryContent omitGateway(EntryContent content) {
    return content.id().isSequence()
        ? content
        : new EntryContent(
            Ids.createAdminId(content.getKey().getBank()), content.id(), content.operation());
  }

  static EntryContent selectContent(DisplacedEntry entry) {
    ResultReader.Result current = entry.current();
    return current == null
        ? entry.previous().getContent()
        : selectContent(entry.previous().getContent(), current.getContent(), current.getOutcome());
  }

  /** Returns the entry whose effect has changed. */
  public EntryContent getContent() {
    return selectContent(entry);
  }

  /** Returns the change of the balances of {@code bank}, in minor units. */
  public long computeNetChange(int bank) {
    return computeNetChange(getContent(), direction, bank);
  }

  public static long computeNetChange(EntryContent content, int direction, int bank) {
    if (!(content.operation() instanceof Operation.Transfer transfer)) {
      return 0;
    }
    int creditSign = Ids.getAccountBank(transfer.creditAccount()) == bank ? 1 : 0;
    int debitSign = Ids.getAccountBank(transfer.debitAccount()) == bank ? 1 : 0;
    return transfer.amount() * direction * (creditSign - debitSign);
  }
}
