package org.zinnia.transport.api;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.release.UpgradeApproval;

/** The consumer of a transport. Called on the core thread unless stated otherwise. */
public interface TransportListener<MessageT> {
  /** Called once for each event loop, while the transport is constructed. */
  FrameDecoder<MessageT> createDecoder();

  void onPeerConnected(PublicKey peer);

  void onPeerDisconnected(PublicKey peer);

  /** Reports whether messages to a connected peer travel over UDP. A connection starts on TCP. */
  default void onDatagramPathChanged(PublicKey peer, boolean isUp) {}

  /**
   * Returns the document that makes a dialer of a lower protocol version upgrade, or null. Called
   * on any thread.
   */
  default @Nullable UpgradeApproval getUpgradeApproval() {
    return null;
  }

  /**
   * Takes the unverified document with which a peer of a higher protocol version refused a dial.
   */
  default void onUpgradeApproval(PublicKey peer, UpgradeApproval approval) {}

  void onMessage(PublicKey peer, MessageT message);

  /** Returns whether to stop decoding the messages of {@code peer}. Called on any thread. */
  boolean isReadingPaused(PublicKey peer);
}
