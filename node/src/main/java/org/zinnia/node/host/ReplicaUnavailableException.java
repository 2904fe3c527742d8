package org.zinnia.node.host;

/** The node is stopping, or has discarded its replica after a failure. A retry can succeed. */
public final class ReplicaUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ReplicaUnavailableException(String reason) {
    super(reason, null, false, false);
  }
}
