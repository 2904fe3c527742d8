package org.zinnia.ledger.api;

/** An answer needs stored data that is damaged or not fetched yet. A later attempt can succeed. */
public class DataUnavailableException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public DataUnavailableException(String message) {
    super(message);
  }
}
