package org.zinnia.history.feed;

import org.zinnia.ledger.api.DataUnavailableException;

/** A feed has delivered displaced events, and the replica lacks their blocks or their culprits. */
public final class MissingReversalsException extends DataUnavailableException {
  private static final long serialVersionUID = 1;

  private final long retainedHeight;

  MissingReversalsException(String message, long retainedHeight) {
    super(message);
    this.retainedHeight = retainedHeight;
  }

  /** Returns a height below all of those events. */
  public long getRetainedHeight() {
    return retainedHeight;
  }
}
