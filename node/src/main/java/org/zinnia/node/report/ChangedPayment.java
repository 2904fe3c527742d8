package org.zinnia.node.report;

import java.time.Instant;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.history.incident.Reversal;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * An entry whose saved receipt no longer holds.
 *
 * @param content the displaced entry, or the transfer that applied in place of a displaced cancel
 * @param currentOutcome a result of {@link Reversal#describeCurrentOutcome}, NO_RECEIPT or
 *     FORGOTTEN
 * @param currency 0 if no money is affected or the account does not exist any more
 * @param currentTime the time of the surviving receipt's block
 * @param hasHashedReference see {@link CamtWriter.Booking}. It is false for a block of rule version
 *     2 or earlier, whose reversals version 0.2.0 may have exported.
 * @param useQualifier see {@link CamtWriter.Booking}
 */
public record ChangedPayment(
    Kind kind,
    int incident,
    EntryContent content,
    Outcome previousOutcome,
    String currentOutcome,
    int currency,
    @Nullable Instant currentTime,
    String proofFileName,
    boolean hasHashedReference,
    long useQualifier) {

  /** In the order of urgency. */
  public enum Kind {
    /** Was rejected or cancelled, and is applied. The payer may have paid it again. */
    NOW_APPLIED(1),
    /** Was applied, and is now finally cancelled, or rejected other than as a duplicate. */
    REVERSED(-1),
    /** Was applied, and is not applied now. Its order may still be paid, or be paid already. */
    NOT_EXECUTED(-1),
    /** Its block is displaced, and the ledger may have forgotten a later result of its order. */
    UNCERTAIN(0),
    /** Is not a transfer, a cancel or an abort. */
    ADMINISTRATIVE(0),
    /** Moved no money before, and moves none now. */
    NO_EFFECT(0);

    private final int direction;

    Kind(int direction) {
      this.direction = direction;
    }

    int getDirection() {
      return direction;
    }

    boolean hasBooking() {
      return direction != 0;
    }
  }

  /**
   * {@code findCurrency} is called for a transfer that moves money on one of the branches.
   *
   * @param horizon that of the committed chain, from no earlier than the proof
   * @param displacedQualifier distinguishes the displaced use of the id from earlier displaced ones
   */
  static ChangedPayment of(
      ReversalProof proof,
      Horizon horizon,
      long displacedQualifier,
      ToIntFunction<Operation.Transfer> findCurrency) {
    Receipt previous = proof.displacedReceipt();
    BlockHeader previousHeader = previous.blockProof().header();
    // A result from after the order's expiry can be that of another order with the same id.
    boolean isUncertain =
        proof.current() == null
            ? !previous.content().id().isSequence()
                && horizon.isExpired(previousHeader.timestampMillis())
            : isLaterUse(previousHeader.timestampMillis(), proof.current());
    Receipt current = isUncertain ? null : proof.current();
    EntryContent content =
        current == null
            ? previous.content()
            : Reversal.selectContent(previous.content(), current.content(), current.outcome());
    Kind kind = isUncertain ? Kind.UNCERTAIN : classifyChange(content, previous.outcome(), current);
    return new ChangedPayment(
        kind,
        previous.getEpoch(),
        content,
        previous.outcome(),
        isUncertain ? "FORGOTTEN" : describeOutcome(content, current),
        kind.hasBooking() ? findCurrency.applyAsInt((Operation.Transfer) content.operation()) : 0,
        current == null
            ? null
            : Instant.ofEpochMilli(current.blockProof().header().timestampMillis()),
        formatProofFileName(previous),
        kind.direction < 0 && previousHeader.hasFlag(BlockHeader.RULES_V3),
        current != null && kind == Kind.NOW_APPLIED
            ? CamtWriter.getUseQualifier(current.blockProof().header())
            : displacedQualifier);
  }

  /**
   * Returns whether {@code later} executed after the orders of {@code earlierMillis} had expired.
   */
  static boolean isLaterUse(long earlierMillis, Receipt later) {
    return !later.content().id().isSequence()
        && later.blockProof().header().isAfterExpiry(earlierMillis);
  }

  ChangedPayment withCurrency(int newCurrency) {
    return new ChangedPayment(
        kind,
        incident,
        content,
        previousOutcome,
        currentOutcome,
        newCurrency,
        currentTime,
        proofFileName,
        hasHashedReference,
        useQualifier);
  }

  /** An entry can be displaced on several branches, so the name has the block's hash. */
  public static String formatProofFileName(Receipt displaced) {
    return "reversal-%s-%s.json"
        .formatted(
            displaced.content().getKey().toString().replaceAll("[:/]", "-"),
            displaced.blockProof().header().computeId().hash());
  }

  /** Returns the change of the balances of {@code bank}, in minor units. */
  public long computeNetChange(int bank) {
    return Reversal.computeNetChange(content, kind.direction, bank);
  }

  private static Kind classifyChange(
      EntryContent content, Outcome previousOutcome, @Nullable Receipt current) {
    if (!(content.operation() instanceof Operation.Transfer)) {
      return isCancelOrAbort(content)
              || content.operation() instanceof Operation.Claim
              || content.operation() instanceof Operation.Reservation
          ? Kind.NO_EFFECT
          : Kind.ADMINISTRATIVE;
    }
    if (previousOutcome == Outcome.APPLIED) {
      return isFinalFailure(content, current) ? Kind.REVERSED : Kind.NOT_EXECUTED;
    }
    return current != null
            && current.content().isSamePayment(content)
            && current.outcome() == Outcome.APPLIED
        ? Kind.NOW_APPLIED
        : Kind.NO_EFFECT;
  }

  /** After a duplicate's rejection, or other content under its key, the order can be paid. */
  private static boolean isFinalFailure(EntryContent content, @Nullable Receipt current) {
    if (current == null || !current.blockProof().isFinal()) {
      return false;
    }
    return current.content().isSamePayment(content)
        ? current.outcome() != Outcome.REJECTED_DUPLICATE_REPAYMENT
        : Reversal.isCancelledId(current.content(), current.outcome());
  }

  private static boolean isCancelOrAbort(EntryContent content) {
    return content.operation() instanceof Operation.Cancel
        || Abort.fromOperation(content.operation()) != null;
  }

  private static String describeOutcome(EntryContent content, @Nullable Receipt current) {
    return current == null
        ? "NO_RECEIPT"
        : Reversal.describeCurrentOutcome(content, current.content(), current.outcome());
  }
}
