package org.zinnia.ledger.api;

/**
 * The ledger cannot decide whether ids are used, because its {@link PaymentIndex} lacks some
 * blocks. The ledger is unchanged, so the call can be repeated once the index has them.
 */
public final class IndexUnavailableException extends DataUnavailableException {
  private static final long serialVersionUID = 1;

  public IndexUnavailableException(String message) {
    super(message);
  }
}
