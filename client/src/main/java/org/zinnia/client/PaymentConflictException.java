package org.zinnia.client;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.receipt.Receipt;

/**
 * A final receipt shows that another operation has used the submission's id, or has paid its
 * reference with other accounts or another amount. The submitted operation has paid nothing.
 */
public final class PaymentConflictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Receipt receipt;
  private final transient @Nullable Receipt rejection;

  public PaymentConflictException(String message, Receipt receipt, @Nullable Receipt rejection) {
    super(message);
    this.receipt = receipt;
    this.rejection = rejection;
  }

  /** Returns the verified, final receipt of the other operation. It names the sending gateway. */
  public Receipt getReceipt() {
    return receipt;
  }

  /** Returns whether the other operation has another id, and shares only the reference. */
  public boolean isReferenceConflict() {
    return rejection != null;
  }

  /** Returns the final DUPLICATE_REPAYMENT of the submission's id in a conflict of references. */
  public @Nullable Receipt getRejection() {
    return rejection;
  }
}
