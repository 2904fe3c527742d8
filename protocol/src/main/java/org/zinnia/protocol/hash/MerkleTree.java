package org.zinnia.protocol.hash;

import java.security.DigestException;
import java.security.MessageDigest;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** An immutable RFC 9162 tree with all nodes in flat arrays, for many paths into one tree. */
public final class MerkleTree implements MerkleNodes {
  private static final int MINIMUM_VECTOR_LEAF_COUNT = 64;
  private static final int WARM_UP_LEAF_COUNT = 1_001;
  private static final long MAXIMUM_WARM_UP_NANOS = 20_000_000_000L;
  private static final long WARM_UP_PAUSE_NANOS = 2_000_000;

  private static volatile @Nullable Boolean isVectorKernelFaster;

  private final int leafCount;

  /** Level 0 holds the leaf hashes. A node without a sibling is copied to the next level. */
  private final byte[][] levels;

  /** Accumulates leaves for one tree without allocating for each leaf. */
  public static final class Builder {
    private final MessageDigest hasher = Digest.getHasher();
    private final byte[] leafHashes;
    private final @Nullable VectorSha256 kernel;
    private int leafCount;

    /** How many of the last leaves wait in the kernel's lanes. */
    private int loadedCount;

    public Builder(int maximumLeafCount) {
      this(maximumLeafCount, usesVectors(maximumLeafCount));
    }

    Builder(int maximumLeafCount, boolean usesVectors) {
      this(new byte[maximumLeafCount * Digest.LENGTH], 0, usesVectors ? new VectorSha256() : null);
    }

    /** Writes {@code leafHashes} from the leaf at {@code firstIndex} on. */
    Builder(byte[] leafHashes, int firstIndex, @Nullable VectorSha256 kernel) {
      this.leafHashes = leafHashes;
      this.kernel = kernel;
      leafCount = firstIndex;
    }

    /** Adds a leaf. {@code prefixedData} is the leaf prefix, a zero byte, and then the data. */
    public void addPrefixedLeaf(byte[] prefixedData) {
      if (kernel == null || prefixedData.length != VectorSha256.LEAF_LENGTH) {
        hashLoadedLeaves();
        hashInto(hasher, prefixedData, leafHashes, leafCount++);
        return;
      }
      kernel.loadLeaf(loadedCount++, prefixedData);
      leafCount++;
      if (loadedCount == VectorSha256.LANES) {
        hashLoadedLeaves();
      }
    }

    public void addLeafHash(Digest leafHash) {
      hashLoadedLeaves();
      leafHash.copyTo(leafHashes, leafCount++ * Digest.LENGTH);
    }

    void hashLoadedLeaves() {
      if (kernel != null && loadedCount > 0) {
        kernel.hashLeaves(loadedCount, leafHashes, leafCount - loadedCount);
        loadedCount = 0;
      }
    }

    public MerkleTree build() {
      hashLoadedLeaves();
      MerkleTree tree = new MerkleTree(leafHashes, leafCount);
      tree.hashUpperLevels(1, kernel);
      return tree;
    }
  }

  /** The caller hashes the nodes before it publishes the tree. */
  MerkleTree(byte[] leafHashes, int leafCount) {
    this.leafCount = leafCount;
    levels = new byte[33 - Integer.numberOfLeadingZeros(Math.max(leafCount, 1) - 1)][];
    levels[0] = leafHashes;
    for (int level = 1; level < levels.length; level++) {
      levels[level] = new byte[Math.ceilDiv(leafCount, 1 << level) * Digest.LENGTH];
    }
  }

  static boolean usesVectors(int leafCount) {
    return leafCount >= MINIMUM_VECTOR_LEAF_COUNT && Boolean.TRUE.equals(isVectorKernelFaster);
  }

  void hashUpperLevels(int firstLevel, @Nullable VectorSha256 kernel) {
    hashLevels(firstLevel, levels.length - 1, 0, leafCount, kernel);
  }

  /**
   * Computes the nodes of {@code firstLevel} to {@code lastLevel} above the leaves from {@code
   * firstLeaf} up to {@code endLeaf}. No such node may cover a leaf outside that range.
   */
  void hashLevels(
      int firstLevel, int lastLevel, int firstLeaf, int endLeaf, @Nullable VectorSha256 kernel) {
    MessageDigest hasher = Digest.getHasher();
    byte[] input = new byte[1 + 2 * Digest.LENGTH];
    input[0] = Merkle.NODE_PREFIX;
    for (int level = firstLevel; level <= Math.min(lastLevel, levels.length - 1); level++) {
      byte[] children = levels[level - 1];
      byte[] nodes = levels[level];
      int endChild = Math.ceilDiv(endLeaf, 1 << (level - 1));
      int index = firstLeaf >> level;
      for (;
          kernel != null && index + VectorSha256.LANES <= endChild / 2;
          index += VectorSha256.LANES) {
        kernel.hashNodes(children, nodes, index);
      }
      for (; index < endChild / 2; index++) {
        System.arraycopy(children, 2 * index * Digest.LENGTH, input, 1, 2 * Digest.LENGTH);
        hashInto(hasher, input, nodes, index);
      }
      if (endChild % 2 == 1) {
        System.arraycopy(
            children, 2 * index * Digest.LENGTH, nodes, index * Digest.LENGTH, Digest.LENGTH);
      }
    }
  }

  /**
   * Runs the vector kernel until it is faster than the library, which shows that C2 has compiled
   * it, and then switches to it. Returns whether it is used. Only the first call takes time. It
   * requires the module {@code jdk.incubator.vector}.
   */
  public static synchronized boolean warmUpVectorKernel() {
    long startNanos = System.nanoTime();
    // Only minimum times are compared, because descheduling can only lengthen a run.
    long libraryNanos = Long.MAX_VALUE;
    for (int round = 0; isVectorKernelFaster == null; round++) {
      long firstNanos = System.nanoTime();
      Digest expectedRoot = buildSampleTree(WARM_UP_LEAF_COUNT, false).getRoot();
      long secondNanos = System.nanoTime();
      boolean isEqual = buildSampleTree(WARM_UP_LEAF_COUNT, true).getRoot().equals(expectedRoot);
      long endNanos = System.nanoTime();
      libraryNanos = Math.min(libraryNanos, secondNanos - firstNanos);
      if (!isEqual || endNanos - startNanos > MAXIMUM_WARM_UP_NANOS) {
        isVectorKernelFaster = false;
      } else if (round > 0 && endNanos - secondNanos < libraryNanos) {
        isVectorKernelFaster = true;
      }
      LockSupport.parkNanos(WARM_UP_PAUSE_NANOS);
    }
    return isVectorKernelFaster;
  }

  static MerkleTree buildSampleTree(int leafCount, boolean usesVectors) {
    Builder builder = new Builder(leafCount, usesVectors);
    Random random = new Random(leafCount);
    byte[] leaf = new byte[VectorSha256.LEAF_LENGTH];
    random.nextBytes(leaf);
    for (int index = 0; index < leafCount; index++) {
      leaf[index % leaf.length] += (byte) index;
      builder.addPrefixedLeaf(leaf);
    }
    return builder.build();
  }

  public static MerkleTree fromLeafHashes(List<Digest> leafHashes) {
    Builder builder = new Builder(leafHashes.size());
    leafHashes.forEach(builder::addLeafHash);
    return builder.build();
  }

  @Override
  public int getLeafCount() {
    return leafCount;
  }

  public Digest getRoot() {
    return leafCount == 0 ? Merkle.EMPTY_ROOT : Digest.fromBytes(levels[levels.length - 1], 0);
  }

  /** Above the root's level, node 0 is the root. */
  @Override
  public void copyNode(int level, int index, byte[] target, int offset) {
    byte[] nodes = levels[Math.min(level, levels.length - 1)];
    System.arraycopy(nodes, index * Digest.LENGTH, target, offset, Digest.LENGTH);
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
