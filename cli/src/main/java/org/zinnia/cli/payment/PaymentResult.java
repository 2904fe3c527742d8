package org.zinnia.cli.payment;

import org.jspecify.annotations.Nullable;
import org.zinnia.client.SubmissionResult;

/** What a run did with one payment of a file. */
public sealed interface PaymentResult {
  /** The ISO 20022 transaction status codes in use. */
  enum Status {
    /** Applied and final. */
    ACSC,
    /** Applied and saved. */
    ACSP,
    /** Unknown, or not applied under a receipt that a recovery could displace. */
    PDNG,
    /** Rejected or cancelled, and final. */
    RJCT
  }

  /** {@code isRepeated} is true if the journal had the payment before this run. */
  record Submitted(Payment payment, long sequence, boolean isRepeated, SubmissionResult result)
      implements PaymentResult {
    @Override
    public SubmissionResult.Kind getOutcome() {
      return result.getOutcome();
    }

    @Override
    public @Nullable String getReason() {
      return result.getReason();
    }

    @Override
    public boolean isFinal() {
      return result.getFinality() == SubmissionResult.Finality.FINAL;
    }
  }

  /** A payment that was not sent, and so has no sequence number and no receipt. */
  record Unsent(Payment payment, Cause cause) implements PaymentResult {
    @Override
    public boolean isRepeated() {
      return false;
    }

    @Override
    public SubmissionResult.Kind getOutcome() {
      return isFinal() ? SubmissionResult.Kind.REJECTED : SubmissionResult.Kind.UNKNOWN;
    }

    @Override
    public @Nullable String getReason() {
      return isFinal() ? cause.name() : null;
    }

    @Override
    public boolean isFinal() {
      return cause != Cause.UNCHECKED_UETR;
    }
  }

  enum Cause {
    /** Another transaction has the UETR. */
    DUPLICATE_UETR,
    /** Another transaction has reserved the UETR, and may not have paid it. */
    RESERVED_UETR,
    /** It is unknown whether another host has sent the UETR or reference, or for which order. */
    UNCHECKED_UETR
  }

  Payment payment();

  boolean isRepeated();

  SubmissionResult.Kind getOutcome();

  /** Returns null unless the payment is rejected. */
  @Nullable String getReason();

  boolean isFinal();

  default Status getStatus() {
    if (getOutcome() == SubmissionResult.Kind.APPLIED) {
      return isFinal() ? Status.ACSC : Status.ACSP;
    }
    return isFinal() ? Status.RJCT : Status.PDNG;
  }
}
