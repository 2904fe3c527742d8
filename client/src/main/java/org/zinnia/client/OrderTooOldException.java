package org.zinnia.client;

/**
 * The ledger may have forgotten the order's id, and no replica has found a receipt that cannot be
 * of another order. <b>The order may be paid.</b> The client neither sends nor cancels it.
 */
public final class OrderTooOldException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public OrderTooOldException(String message) {
    super(message);
  }
}
