package org.zinnia.protocol.hash;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;

/** RFC 9162 tree hashing and inclusion paths, independent of where the nodes are stored. */
public final class Merkle {
  public static final int MAXIMUM_PATH_LENGTH = 64;
  public static final Digest EMPTY_ROOT = Digest.compute(new byte[0]);
  static final byte LEAF_PREFIX = 0;
  static final byte NODE_PREFIX = 1;

  /** Supplies the root of the complete subtree over 2^level leaves from {@code index << level}. */
  @FunctionalInterface
  public interface NodeSource {
    Digest getNode(int level, long index);
  }

  private Merkle() {}

  public static Digest hashLeaf(byte[] data) {
    return hashLeaf(ByteBuffer.wrap(data));
  }

  public static Digest hashLeaf(ByteBuffer data) {
    MessageDigest hasher = Digest.getHasher();
    hasher.update(LEAF_PREFIX);
    hasher.update(data);
    return Digest.fromBytes(hasher.digest(), 0);
  }

  public static Digest hashNode(Digest left, Digest right) {
    byte[] input = new byte[1 + 2 * Digest.LENGTH];
    input[0] = NODE_PREFIX;
    left.copyTo(input, 1);
    right.copyTo(input, 1 + Digest.LENGTH);
    return Digest.compute(input);
  }

  /** Returns the inclusion path of {@code leafIndex}, from the leaf upward. */
  public static List<Digest> computePath(NodeSource nodes, long leafIndex, long treeSize) {
    Objects.checkIndex(leafIndex, treeSize);
    List<Digest> path = new ArrayList<>();
    for (int level = 0; 1L << level < treeSize; level++) {
      long siblingStart = ((leafIndex >> level) ^ 1) << level;
      if (siblingStart < treeSize) {
        long leafCount = Math.min(1L << level, treeSize - siblingStart);
        path.add(computeRangeRoot(nodes, siblingStart, leafCount));
      }
    }
    return path;
  }

  /**
   * Returns the root that {@code path} implies. The caller takes {@code leafIndex} and {@code
   * treeSize} from signed data.
   */
  public static Digest computeRoot(Digest leaf, long leafIndex, long treeSize, List<Digest> path) {
    return computeRoot(leaf, leafIndex, treeSize, path, null);
  }

  /** The same, and faster if {@code cache} has seen the path of a near leaf. */
  public static Digest computeRoot(
      Digest leaf, long leafIndex, long treeSize, List<Digest> path, @Nullable PathCache cache) {
    if (leafIndex < 0 || leafIndex >= treeSize) {
      throw new InvalidDataException("leafIndex=" + leafIndex + " is outside treeSize=" + treeSize);
    }
    MessageDigest hasher = Digest.getHasher();
    byte[] input = new byte[1 + 2 * Digest.LENGTH];
    input[0] = NODE_PREFIX;
    byte[] node = new byte[Digest.LENGTH];
    leaf.copyTo(node, 0);
    int pathIndex = 0;
    for (int level = 0; 1L << level < treeSize; level++) {
      long nodeIndex = leafIndex >> level;
      if ((nodeIndex ^ 1) << level < treeSize) {
        InvalidDataException.require(pathIndex < path.size(), "Merkle path is too short");
        int side = (int) (nodeIndex & 1);
        System.arraycopy(node, 0, input, 1 + side * Digest.LENGTH, Digest.LENGTH);
        path.get(pathIndex++).copyTo(input, 1 + (1 - side) * Digest.LENGTH);
        if (cache == null) {
          MerkleTree.hashInto(hasher, input, node, 0);
        } else {
          cache.hashNode(hasher, level, input, node);
        }
      }
    }
    InvalidDataException.require(pathIndex == path.size(), "Merkle path is too long");
    return Digest.fromBytes(node, 0);
  }

  static Digest computeRangeRoot(NodeSource nodes, long start, long leafCount) {
    int level = 63 - Long.numberOfLeadingZeros(leafCount);
    Digest left = nodes.getNode(level, start >> level);
    long remainder = leafCount - (1L << level);
    return remainder == 0
        ? left
        : hashNode(left, computeRangeRoot(nodes, start + (1L << level), remainder));
  }
}
