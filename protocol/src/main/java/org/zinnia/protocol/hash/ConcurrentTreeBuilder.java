package org.zinnia.protocol.hash;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Builds one {@link MerkleTree} in parts, which any number of threads can share. No thread waits
 * for another: {@link #finishTree} repeats an unfinished part. Both threads then write the same
 * bytes.
 */
public final class ConcurrentTreeBuilder {
  /** About 0.1 ms of work. */
  public static final int PART_LEAF_COUNT = 512;

  /** The highest level at which a part still fills 16 vector lanes. */
  private static final int PART_LEVEL = 5;

  /** Any thread may call it, also several times for one part. */
  @FunctionalInterface
  public interface LeafSource {
    /** Adds {@code leafCount} leaves, from the index {@code part * PART_LEAF_COUNT} on. */
    void addLeaves(int part, int leafCount, MerkleTree.Builder target);
  }

  private final LeafSource source;
  private final byte[] leafHashes;
  private final MerkleTree tree;
  private final AtomicInteger nextPart = new AtomicInteger();

  /** 1 for each part that is hashed. */
  private final AtomicIntegerArray finishedParts;

  public ConcurrentTreeBuilder(int leafCount, LeafSource source) {
    this.source = source;
    leafHashes = new byte[leafCount * Digest.LENGTH];
    tree = new MerkleTree(leafHashes, leafCount);
    finishedParts = new AtomicIntegerArray(Math.ceilDiv(leafCount, PART_LEAF_COUNT));
  }

  public int getPartCount() {
    return finishedParts.length();
  }

  /** Hashes the parts that no thread has started. Any thread. */
  public void hashFreeParts() {
    VectorSha256 kernel = createKernel();
    for (int part; (part = nextPart.getAndIncrement()) < getPartCount(); ) {
      hashPart(part, kernel);
    }
  }

  public MerkleTree finishTree() {
    hashFreeParts();
    VectorSha256 kernel = createKernel();
    for (int part = 0; part < getPartCount(); part++) {
      if (finishedParts.get(part) == 0) {
        hashPart(part, kernel);
      }
    }
    tree.hashUpperLevels(PART_LEVEL + 1, kernel);
    return tree;
  }

  private void hashPart(int part, @Nullable VectorSha256 kernel) {
    int firstLeaf = part * PART_LEAF_COUNT;
    int endLeaf = Math.min(tree.getLeafCount(), firstLeaf + PART_LEAF_COUNT);
    MerkleTree.Builder leaves = new MerkleTree.Builder(leafHashes, firstLeaf, kernel);
    source.addLeaves(part, endLeaf - firstLeaf, leaves);
    leaves.hashLoadedLeaves();
    tree.hashLevels(1, PART_LEVEL, firstLeaf, endLeaf, kernel);
    finishedParts.set(part, 1);
  }

  private @Nullable VectorSha256 createKernel() {
    return MerkleTree.usesVectors(tree.getLeafCount()) ? new VectorSha256() : null;
  }
}
