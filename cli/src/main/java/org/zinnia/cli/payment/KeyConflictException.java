package org.zinnia.cli.payment;

import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.receipt.Receipt;

/** The log has a key of a payment file with other values, which makes the file invalid. */
public final class KeyConflictException extends InvalidDataException {
  private static final long serialVersionUID = 1;

  private final transient Receipt receipt;

  KeyConflictException(Receipt receipt, String message) {
    super(message);
    this.receipt = receipt;
  }

  /** Returns the receipt that has used the key. It can be saved or final. */
  public Receipt getReceipt() {
    return receipt;
  }
}
