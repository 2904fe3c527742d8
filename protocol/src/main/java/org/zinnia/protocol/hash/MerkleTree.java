package org.zinnia.protocol.hash;

import java.security.DigestException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** An immutable RFC 9162 tree with all nodes in flat arrays, for many paths into one tree. */
public final class MerkleTree {
  private final int leafCount;

  /** Level 0 holds the leaf hashes. A node without a sibling is copied to the next level. */
  private final byte[][] levels;

  /** Accumulates leaves for one tree without allocating for each leaf. */
  public static final class Builder {
    private final MessageDigest hasher = Digest.getHasher();
    private final byte[] leafHashes;
    private int leafCount;

    public Builder(int maximumLeafCount) {
      leafHashes = new byte[maximumLeafCount * Digest.LENGTH];
    }

    /** Adds a leaf. {@code prefixedData} is the leaf prefix, a zero byte, and then the data. */
    public void addPrefixedLeaf(byte[] prefixedData) {
      hashInto(hasher, prefixedData, leafHashes, leafCount++);
    }

    public void addLeafHash(Digest leafHash) {
      leafHash.copyTo(leafHashes, leafCount++ * Digest.LENGTH);
    }

    public MerkleTree build() {
      return new MerkleTree(leafHashes, leafCount);
    }
  }

  private MerkleTree(byte[] leafHashes, int leafCount) {
    this.leafCount = leafCount;
    levels = new byte[33 - Integer.numberOfLeadingZeros(Math.max(leafCount, 1) - 1)][];
    levels[0] = leafHashes;
    MessageDigest hasher = Digest.getHasher();
    byte[] input = new byte[1 + 2 * Digest.LENGTH];
    input[0] = Merkle.NODE_PREFIX;
    int childCount = leafCount;
    for (int level = 1; level < levels.length; level++) {
      byte[] children = levels[level - 1];
      byte[] nodes = new byte[(childCount + 1) / 2 * Digest.LENGTH];
      for (int index = 0; index < childCount / 2; index++) {
        System.arraycopy(children, 2 * index * Digest.LENGTH, input, 1, 2 * Digest.LENGTH);
        hashInto(hasher, input, nodes, index);
      }
      if (childCount % 2 == 1) {
        int offset = (childCount - 1) * Digest.LENGTH;
        System.arraycopy(children, offset, nodes, nodes.length - Digest.LENGTH, Digest.LENGTH);
      }
      levels[level] = nodes;
      childCount = (childCount + 1) / 2;
    }
  }

  public static MerkleTree fromLeafHashes(List<Digest> leafHashes) {
    Builder builder = new Builder(leafHashes.size());
    leafHashes.forEach(builder::addLeafHash);
    return builder.build();
  }

  public int getLeafCount() {
    return leafCount;
  }

  public Digest getRoot() {
    return leafCount == 0 ? Merkle.EMPTY_ROOT : Digest.fromBytes(levels[levels.length - 1], 0);
  }

  public List<Digest> getPath(int leafIndex) {
    Objects.checkIndex(leafIndex, leafCount);
    List<Digest> path = new ArrayList<>(levels.length);
    for (int level = 0; level < levels.length - 1; level++) {
      int siblingIndex = (leafIndex >> level) ^ 1;
      if (siblingIndex << level < leafCount) {
        path.add(Digest.fromBytes(levels[level], siblingIndex * Digest.LENGTH));
      }
    }
    return path;
  }

  static void hashInto(MessageDigest hasher, byte[] input, byte[] nodes, int nodeIndex) {
    hasher.update(input);
    try {
      hasher.digest(nodes, nodeIndex * Digest.LENGTH, Digest.LENGTH);
    } catch (DigestException exception) {
      throw new IllegalStateException("nodeIndex=" + nodeIndex + " exceeds the level", exception);
    }
  }
}
