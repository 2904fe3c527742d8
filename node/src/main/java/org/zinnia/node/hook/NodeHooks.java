package org.zinnia.node.hook;

import org.zinnia.transport.api.SocketHook;

/**
 * The extension points of one node. Production uses {@link #NONE}.
 *
 * @param readsQuarantinedPeers whether frames of proven culprits still reach the interceptor
 */
public record NodeHooks(
    SocketHook socketHook, MessageInterceptor interceptor, boolean readsQuarantinedPeers) {
  public static final NodeHooks NONE =
      new NodeHooks(SocketHook.NONE, MessageInterceptor.NONE, false);
}
