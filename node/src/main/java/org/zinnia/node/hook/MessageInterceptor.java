package org.zinnia.node.hook;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.crypto.PublicKey;

/** Sees every decoded peer message. Every method is called on the core thread. */
public interface MessageInterceptor {
  MessageInterceptor NONE = new MessageInterceptor() {};

  /** Called once, after the replica is loaded and before any message. */
  default void onStart(PeerAccess access) {}

  default void onPeerConnected(PublicKey peer) {}

  default void onPeerDisconnected(PublicKey peer) {}

  /** Returns the message to send to {@code peer}, or null to drop it. Must not call the replica. */
  default @Nullable Message interceptOutbound(PublicKey peer, Message message) {
    return message;
  }

  /** Returns the message to give to the replica, or null to drop it. */
  default @Nullable Message interceptInbound(PublicKey peer, Message message) {
    return message;
  }
}
