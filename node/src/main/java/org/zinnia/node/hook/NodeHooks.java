package org.zinnia.node.hook;

import java.time.InstantSource;
import org.zinnia.transport.api.SocketHook;

/**
 * The extension points of one node. Production uses {@link #NONE}.
 *
 * @param readsQuarantinedPeers whether frames of proven culprits still reach the interceptor
 * @param beforeSync runs on the sync thread before each sync of the store and the signer state
 * @param wallClock the replica's source of block time
 */
public record NodeHooks(
    SocketHook socketHook,
    MessageInterceptor interceptor,
    boolean readsQuarantinedPeers,
    Runnable beforeSync,
    InstantSource wallClock) {
  public static final NodeHooks NONE =
      new NodeHooks(SocketHook.NONE, MessageInterceptor.NONE, false);

  public NodeHooks(
      SocketHook socketHook, MessageInterceptor interceptor, boolean readsQuarantinedPeers) {
    this(socketHook, interceptor, readsQuarantinedPeers, () -> {});
  }

  public NodeHooks(
      SocketHook socketHook,
      MessageInterceptor interceptor,
      boolean readsQuarantinedPeers,
      Runnable beforeSync) {
    this(socketHook, interceptor, readsQuarantinedPeers, beforeSync, InstantSource.system());
  }
}
