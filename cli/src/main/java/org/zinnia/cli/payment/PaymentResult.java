package org.zinnia.cli.payment;

import org.jspecify.annotations.Nullable;
import org.zinnia.client.SubmissionResult;

/**
 * What is known about one payment of a file.
 *
 * @param isRepeated whether the log had a result before this run
 * @param result has no receipt if there is a {@code failure}
 */
public record PaymentResult(
    Payment payment, boolean isRepeated, SubmissionResult result, @Nullable Failure failure) {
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

  /** Why a payment will get no receipt. */
  public enum Failure {
    /** A concurrent order with other values has finally used the key, so this one is not paid. */
    KEY_CONFLICT,
    /** The ledger may have forgotten the key, so the outcome stays unknown. */
    TOO_OLD,
    /** An equal return is paid under a key without MsgId, which may be this one or another. */
    AMBIGUOUS_RETURN,
    /** No cancel was sent, because another spelling of an identifier may be paid. */
    AMBIGUOUS_IDENTIFIER
  }

  public static PaymentResult createUnknown(Payment payment) {
    return new PaymentResult(payment, false, SubmissionResult.UNKNOWN, null);
  }

  public SubmissionResult.Kind getOutcome() {
    return failure == Failure.KEY_CONFLICT ? SubmissionResult.Kind.REJECTED : result.getOutcome();
  }

  public @Nullable String getReason() {
    return failure == null ? result.getReason() : failure.name();
  }

  public boolean isFinal() {
    return failure == Failure.KEY_CONFLICT
        || result.getFinality() == SubmissionResult.Finality.FINAL;
  }

  public Status getStatus() {
    if (getOutcome() == SubmissionResult.Kind.APPLIED) {
      return isFinal() ? Status.ACSC : Status.ACSP;
    }
    return isFinal() ? Status.RJCT : Status.PDNG;
  }
}
