package org.zinnia.client;

/** No replica gave a valid answer. The message has the last cause. */
public class UnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnavailableException(String message) {
    super(message);
  }
}
