package org.zinnia.client;

import java.time.Instant;
import org.zinnia.protocol.entry.Operation;

/** A row of an {@link OrderTable}. */
public record Order(
    String idempotencyKey,
    int gatewayId,
    Operation operation,
    Instant createdAt,
    boolean isCancelRequested,
    State state) {

  /** Every state but {@link #OPEN} and {@link #TOO_OLD} has a final receipt. */
  public enum State {
    /** The order may have executed, or may still execute. */
    OPEN,
    APPLIED,
    REJECTED,
    CANCELLED,
    /**
     * Another operation has the key or has paid the reference; see {@link
     * PaymentConflictException}.
     */
    CONFLICT,
    /**
     * The order <b>may be paid</b>; see {@link OrderTooOldException}. This is also the state of a
     * duplicate if the ledger has forgotten the payment of its reference.
     */
    TOO_OLD
  }
}
