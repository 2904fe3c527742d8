package org.zinnia.node;

import java.io.IOException;

/** One running replica with its peer transport, gateway API and operator API. */
public final class Node implements AutoCloseable {
  private final ReplicaHost host;

  private Node(ReplicaHost host) {
    this.host = host;
  }

  /** Returns when the replica is loaded and every listener is bound. Never creates state. */
  public static Node start(NodeConfig config, NodeHooks hooks) throws IOException {
    throw new UnsupportedOperationException("the consensus core is not available");
  }

  public ReplicaHost getHost() {
    return host;
  }

  /** Stops every thread and releases the directories and ports. */
  @Override
  public void close() {}
}
