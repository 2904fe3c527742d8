package org.zinnia.transport.api;

import io.netty.channel.Channel;
import org.zinnia.protocol.crypto.PublicKey;

/** Lets a test put an emulated network between a node and its sockets. Called on any thread. */
public interface SocketHook {
  SocketHook NONE = new SocketHook() {};

  /** Returns whether a connection to or from {@code peer} may be established now. */
  default boolean allowsConnection(PublicKey peer) {
    return true;
  }

  /**
   * May add handlers at the end of the pipeline of an authenticated TLS channel or a UDP channel,
   * before the transport adds its own. Called on the channel's loop.
   */
  default void initializeChannel(PublicKey peer, Channel channel) {}
}
