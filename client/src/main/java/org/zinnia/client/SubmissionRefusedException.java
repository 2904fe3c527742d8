package org.zinnia.client;

import org.zinnia.client.grpc.Wire;

/**
 * More replicas than may be faulty have refused the submission for a reason that no retry removes.
 * That proves no outcome: remove the cause, and repeat the same key.
 */
public final class SubmissionRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Wire.Refusal.Reason reason;

  public SubmissionRefusedException(String message, Wire.Refusal.Reason reason) {
    super(message);
    this.reason = reason;
  }

  /** Returns {@code REASON_NOT_AUTHORIZED} or {@code REASON_WRONG_IMPORT_PHASE}. */
  public Wire.Refusal.Reason getReason() {
    return reason;
  }
}
