package org.zinnia.cli.payment;

import org.zinnia.client.SubmissionResult;

/** {@code isRepeated} is true if the journal had the payment before this run. */
public record PaymentResult(
    Payment payment, long sequence, boolean isRepeated, SubmissionResult result) {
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

  public Status getStatus() {
    boolean isFinal = hasFinality(SubmissionResult.Finality.FINAL);
    if (result.getOutcome() == SubmissionResult.Kind.APPLIED) {
      return isFinal ? Status.ACSC : Status.ACSP;
    }
    return isFinal ? Status.RJCT : Status.PDNG;
  }

  public boolean hasFinality(SubmissionResult.Finality minimum) {
    SubmissionResult.Finality finality = result.getFinality();
    return finality != null && finality.compareTo(minimum) >= 0;
  }
}
