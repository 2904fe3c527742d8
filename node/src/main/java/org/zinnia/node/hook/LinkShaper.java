package org.zinnia.node.hook;

import org.zinnia.protocol.crypto.PublicKey;

/** Emulates the network between this node and its peers, which are named by transport key. */
public interface LinkShaper {
  LinkShaper NONE = new LinkShaper() {};

  /** A result of {@link #computeDelayMicros} that discards the frame. */
  long DROP = -1;

  /**
   * Returns how long to hold one outbound message, or {@link #DROP}. Called on the core thread.
   * Release times are rounded to the nearest millisecond, and a frame never passes an earlier one
   * of its lane. Heartbeats are not shaped, so dropping every frame cuts one direction and leaves
   * the connection open.
   */
  default long computeDelayMicros(PublicKey peer, boolean isBulk, int frameLength) {
    return 0;
  }

  /**
   * While this returns false, every frame to and from {@code peer} is discarded and no connection
   * is established, so the open connections time out. Called on any thread, for every frame.
   */
  default boolean isReachable(PublicKey peer) {
    return true;
  }
}
