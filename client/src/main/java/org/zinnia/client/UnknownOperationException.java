package org.zinnia.client;

/**
 * An event feed has reached an operation of a later release that changes a balance of its bank. The
 * feed stays before that entry until the library is upgraded.
 */
public final class UnknownOperationException extends UnavailableException {
  private static final long serialVersionUID = 1;

  public UnknownOperationException(int code, long height, int bank) {
    super(
        "operation code %d at height %d changes a balance of bank %d, and this release does not know it; upgrade this gateway, and resume from the last cursor"
            .formatted(code, height, bank));
  }
}
