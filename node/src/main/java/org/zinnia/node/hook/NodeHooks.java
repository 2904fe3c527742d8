package org.zinnia.node.hook;

/**
 * The extension points of one node. Production uses {@link #NONE}.
 *
 * @param readsQuarantinedPeers whether frames of proven culprits still reach the interceptor
 */
public record NodeHooks(
    LinkShaper linkShaper, MessageInterceptor interceptor, boolean readsQuarantinedPeers) {
  public static final NodeHooks NONE =
      new NodeHooks(LinkShaper.NONE, MessageInterceptor.NONE, false);
}
