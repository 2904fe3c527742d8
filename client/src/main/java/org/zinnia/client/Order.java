package org.zinnia.client;

import java.time.InstantSource;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/** A row of an {@link OrderTable}. Its operation can execute only under {@code sequence}. */
public record Order(
    String idempotencyKey,
    int gatewayId,
    long sequence,
    Operation operation,
    boolean isCancelRequested,
    State state) {

  /** Every state but {@link #OPEN} has a final receipt. */
  public enum State {
    /** The order may have executed, or may still execute. */
    OPEN,
    APPLIED,
    REJECTED,
    CANCELLED,
    /** Another entry has used the number; see {@link OrderTable#skipSequences}. */
    SUPERSEDED
  }

  Operation.Cancel createCancel() {
    return ClientJournal.createCancel(idempotencyKey);
  }

  /** Returns {@link Long#MAX_VALUE} for an order without a deadline. */
  long getNotAfterMillis() {
    return DeadlineQueue.getNotAfterMillis(operation);
  }

  Order withCancelRequest() {
    return new Order(idempotencyKey, gatewayId, sequence, operation, true, state);
  }

  Order withState(State newState) {
    return new Order(idempotencyKey, gatewayId, sequence, operation, isCancelRequested, newState);
  }

  boolean isLate(InstantSource clock) {
    return getNotAfterMillis() < clock.millis();
  }

  /**
   * A relay's cancel names its order. One of version 0.2.0 does not, and counts only if the order
   * would be cancelled anyway.
   */
  boolean isOwnReceipt(Receipt receipt, InstantSource clock) {
    Operation executed = receipt.content().operation();
    if (executed.equals(new Operation.Cancel()) && (isCancelRequested || isLate(clock))) {
      return true;
    }
    return executed.equals(operation) || executed.equals(createCancel());
  }
}
