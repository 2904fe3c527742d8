package org.zinnia.node.transport;

import java.util.List;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;

/** The consumer of a {@link PeerTransport}. Called on the core thread unless stated otherwise. */
public interface TransportListener {
  void onPeerConnected(PublicKey peer);

  void onPeerDisconnected(PublicKey peer);

  void onMessage(PublicKey peer, Message message);

  /** Returns whether to stop reading from {@code peer}. Called on any thread. */
  boolean isReadingPaused(PublicKey peer);

  /**
   * Returns whether to pass the batches of {@code peer} to {@link #checkSignatures}. Called on any
   * thread.
   */
  default boolean hasSignatureBudget(PublicKey peer) {
    return true;
  }

  /** Called on any thread, with batches that are about to be passed to {@link #onMessage}. */
  void checkSignatures(List<Batch> batches);
}
