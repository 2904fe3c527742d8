package org.zinnia.node.hook;

import java.util.List;
import org.zinnia.consensus.message.Message;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.crypto.PublicKey;

/** What a {@link MessageInterceptor} can do. Call it on the core thread unless stated otherwise. */
public interface PeerAccess {
  ReplicaHost getHost();

  List<PublicKey> getConnectedPeers();

  /** Sends, bypassing the interceptor. */
  void sendMessage(List<PublicKey> peers, Message message);

  /** Gives the replica a message from {@code peer} in a later task, bypassing the interceptor. */
  void deliverMessage(PublicKey peer, Message message);

  /** Runs {@code task} on the core thread. Callable from any thread. */
  void scheduleTask(long delayMillis, Runnable task);
}
