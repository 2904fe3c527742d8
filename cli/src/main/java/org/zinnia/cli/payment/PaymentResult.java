package org.zinnia.cli.payment;

import org.zinnia.client.SubmissionResult;

/** {@code isRepeated} is true if the journal had the payment before this run. */
public record PaymentResult(
    Payment payment, long sequence, boolean isRepeated, SubmissionResult result) {
  /**
   * The {@code sequence} of a transaction that repeats a UETR. It is rejected without a receipt.
   */
  static final long NOT_SENT = -1;

  /** The ISO 20022 transaction status codes in use. */
  public enum Status {
    /** Applied and final. */
    ACSC,
    /** Applied and saved. */
    ACSP,
    /** Unknown, or not applied under a receipt that a recovery could displace. */
    PDNG,
    /** Rejected or cancelled, and final. */
    RJCT
  }

  public boolean isDuplicate() {
    return sequence == NOT_SENT;
  }

  public SubmissionResult.Kind getOutcome() {
    return isDuplicate() ? SubmissionResult.Kind.REJECTED : result.getOutcome();
  }

  public Status getStatus() {
    boolean isFinal = hasFinality(SubmissionResult.Finality.FINAL);
    if (result.getOutcome() == SubmissionResult.Kind.APPLIED) {
      return isFinal ? Status.ACSC : Status.ACSP;
    }
    return isFinal ? Status.RJCT : Status.PDNG;
  }

  public boolean hasFinality(SubmissionResult.Finality minimum) {
    SubmissionResult.Finality finality =
        isDuplicate() ? SubmissionResult.Finality.FINAL : result.getFinality();
    return finality != null && finality.compareTo(minimum) >= 0;
  }
}
