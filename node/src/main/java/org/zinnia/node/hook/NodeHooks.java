package org.zinnia.node.hook;

import org.zinnia.transport.api.SocketHook;

/**
 * The extension points of one node. Production uses {@link #NONE}.
 *
 * @param readsQuarantinedPeers whether frames of proven culprits still reach the interceptor
 * @param beforeSync runs on the sync thread before each sync of the store and the signer state
 */
public record NodeHooks(
    SocketHook socketHook,
    MessageInterceptor interceptor,
    boolean readsQuarantinedPeers,
    Runnable beforeSync) {
  public static final NodeHooks NONE =
      new NodeHooks(SocketHook.NONE, MessageInterceptor.NONE, false);

  public NodeHooks(
      SocketHook socketHook, MessageInterceptor interceptor, boolean readsQuarantinedPeers) {
    this(socketHook, interceptor, readsQuarantinedPeers, () -> {});
  }
}
