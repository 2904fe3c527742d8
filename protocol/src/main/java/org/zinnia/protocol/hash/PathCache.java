package org.zinnia.protocol.hash;

import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Remembers the last node that was hashed at each level of a Merkle path. The paths of near leaves
 * end with the same nodes, which are then hashed once. Not thread-safe.
 */
public final class PathCache {
  private static final int INPUT_LENGTH = 1 + 2 * Digest.LENGTH;

  /** An unused level matches no input, because it lacks the node prefix. */
  private final byte[] inputs = new byte[Merkle.MAXIMUM_PATH_LENGTH * INPUT_LENGTH];

  private final byte[] nodes = new byte[Merkle.MAXIMUM_PATH_LENGTH * Digest.LENGTH];

  /** Writes the hash of {@code input}, the node prefix and two children, to {@code node}. */
  void hashNode(MessageDigest hasher, int level, byte[] input, byte[] node) {
    int offset = level * INPUT_LENGTH;
    if (!Arrays.equals(inputs, offset, offset + INPUT_LENGTH, input, 0, INPUT_LENGTH)) {
      System.arraycopy(input, 0, inputs, offset, INPUT_LENGTH);
      MerkleTree.hashInto(hasher, input, nodes, level);
    }
    System.arraycopy(nodes, level * Digest.LENGTH, node, 0, Digest.LENGTH);
  }
}
