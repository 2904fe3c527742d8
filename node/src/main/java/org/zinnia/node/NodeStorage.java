package org.zinnia.node;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.hash.Digest;

final class NodeStorage {
  private NodeStorage() {}

  static void create(NodeConfig config, Digest chainId) throws IOException {
    throw new UnsupportedOperationException("the storage module is not available");
  }

  static @Nullable Path prepareRejoin(NodeConfig config, Digest chainId, boolean keepsSignerState)
      throws IOException {
    throw new UnsupportedOperationException("the storage module is not available");
  }
}
