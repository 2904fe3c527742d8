package org.zinnia.node;

/** The node is stopping, or has discarded its replica after a failure. A retry can succeed. */
public final class ReplicaUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ReplicaUnavailableException(String reason) {
    super(reason, null, false, false);
  }
}
