package org.zinnia.client;

/**
 * The log has a transfer with an unknown idempotency key, which can be the submitted order or
 * another one. The order was not sent again, and <b>may be paid</b>. The message has the sequence
 * number of that transfer. {@link GatewayClient#cancel(long)} throws it for a number that two
 * journals have used.
 */
public final class AmbiguousTransferException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  AmbiguousTransferException(String message) {
    super(message);
  }
}
