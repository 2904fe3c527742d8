package org.zinnia.client;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * What is proven about a submission.
 *
 * @param receipt verified; null if the outcome is unknown
 * @param disposition set if a recovery displaced an earlier receipt
 * @param previousOutcome the outcome on that earlier receipt
 * @param payingReceipt for the reason DUPLICATE_REPAYMENT, the verified receipt that paid the
 *     reference; null if it was not found. See {@link #getComparison}.
 */
public record SubmissionResult(
    @Nullable Receipt receipt,
    @Nullable Disposition disposition,
    @Nullable Outcome previousOutcome,
    @Nullable Receipt payingReceipt) {
  public static final SubmissionResult UNKNOWN = new SubmissionResult(null, null, null);

  public enum Kind {
    /** The entry may have executed, or may still execute. */
    UNKNOWN,
    APPLIED,
    REJECTED,
    CANCELLED
  }

  public enum Finality {
    SAVED,
    FINAL
  }

  /** How the accounts and the amount of a duplicate compare with the payment of its reference. */
  public enum Comparison {
    /** The order is paid under another key. */
    SAME_VALUES,
    /** The reference is paid, but not with this order's values. */
    OTHER_VALUES,
    /** The payment was not found, as after the retention. It may have other values. */
    NOT_COMPARED
  }

  public SubmissionResult(
      @Nullable Receipt receipt,
      @Nullable Disposition disposition,
      @Nullable Outcome previousOutcome) {
    this(receipt, disposition, previousOutcome, null);
  }

  public Kind getOutcome() {
    if (receipt == null) {
      return Kind.UNKNOWN;
    }
    return switch (receipt.outcome()) {
      case APPLIED -> Kind.APPLIED;
      case CANCELLED -> Kind.CANCELLED;
      default -> Kind.REJECTED;
    };
  }

  /**
   * Returns the reason for a rejection, such as "INSUFFICIENT_FUNDS", or null for other outcomes.
   */
  public @Nullable String getReason() {
    return receipt != null && receipt.outcome().isRejected()
        ? receipt.outcome().name().replace("REJECTED_", "")
        : null;
  }

  /** Returns null unless the reason is DUPLICATE_REPAYMENT. */
  public @Nullable Comparison getComparison() {
    if (receipt == null || !receipt.isDuplicateTransfer()) {
      return null;
    }
    if (payingReceipt == null) {
      return Comparison.NOT_COMPARED;
    }
    return ((Operation.Transfer) receipt.content().operation())
            .movesSameFunds((Operation.Transfer) payingReceipt.content().operation())
        ? Comparison.SAME_VALUES
        : Comparison.OTHER_VALUES;
  }

  /** Returns null if the outcome is unknown. */
  public @Nullable Finality getFinality() {
    if (receipt == null) {
      return null;
    }
    return receipt.blockProof().isFinal() ? Finality.FINAL : Finality.SAVED;
  }
}
