package org.zinnia.simulator.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.Submission;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/** One payment that a {@link Payer} owes, and what the library has told it about the attempts. */
public final class PaymentOrder {
  /** What the payer believes. */
  public enum State {
    OPEN,
    PAID,
    UNPAID
  }

  final Operation.Transfer transfer;
  final List<Receipt> finalReceipts = new ArrayList<>();
  State state = State.OPEN;
  int attemptCount = 1;
  int gatewayId;
  long sequence;
  @Nullable Submission submission;

  PaymentOrder(Operation.Transfer transfer, int gatewayId) {
    this.transfer = transfer;
    this.gatewayId = gatewayId;
  }

  public Operation.Transfer getTransfer() {
    return transfer;
  }

  public State getState() {
    return state;
  }

  public List<Receipt> getFinalReceipts() {
    return Collections.unmodifiableList(finalReceipts);
  }

  /** Returns the idempotency key of the current attempt. */
  @Override
  public String toString() {
    return "order-" + transfer.reference().getLeastSignificantBits() + "-attempt-" + attemptCount;
  }
}
