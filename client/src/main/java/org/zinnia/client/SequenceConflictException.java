package org.zinnia.client;

import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;

/**
 * A final receipt shows that different content consumed the submission's sequence number. With a
 * journal, a submission that has an idempotency key takes another number instead.
 */
public final class SequenceConflictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Receipt receipt;

  SequenceConflictException(Receipt receipt) {
    super(
        "sequence number %d of gateway %s is used by a different entry; is a second process or journal using this gateway?"
            .formatted(
                receipt.content().sequence(), Ids.formatGatewayId(receipt.content().gatewayId())));
    this.receipt = receipt;
  }

  /** Returns the verified receipt of the other entry. */
  public Receipt getReceipt() {
    return receipt;
  }
}
