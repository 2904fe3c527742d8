package org.zinnia.protocol.hash;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The nodes of an RFC 9162 tree, or those that some of its leaves need for their paths. */
public interface MerkleNodes {
  int getLeafCount();

  /** Writes the root over up to 2^level leaves from {@code index << level}. */
  void copyNode(int level, int index, byte[] target, int offset);

  /** Returns the inclusion path of {@code leafIndex}, from the leaf upward. */
  default List<Digest> getPath(int leafIndex) {
    Objects.checkIndex(leafIndex, getLeafCount());
    List<Digest> path = new ArrayList<>();
    byte[] node = new byte[Digest.LENGTH];
    for (int level = 0; 1L << level < getLeafCount(); level++) {
      int siblingIndex = (leafIndex >> level) ^ 1;
      if (siblingIndex << level < getLeafCount()) {
        copyNode(level, siblingIndex, node, 0);
        path.add(Digest.fromBytes(node, 0));
      }
    }
    return path;
  }
}
