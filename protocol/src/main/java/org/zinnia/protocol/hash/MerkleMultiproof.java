package org.zinnia.protocol.hash;

import java.security.DigestException;
import java.security.MessageDigest;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * The inclusion of several leaves in one tree. The encoded proof is the root of each largest
 * subtree without any of those leaves, from left to right. An instance has all nodes that the proof
 * implies, and gives each leaf's own path without a copy. Thread-safe.
 */
public final class MerkleMultiproof {
  /** The slots {@code 2 * pair} and {@code 2 * pair + 1} are siblings. The root has the last. */
  private final byte[] nodes;

  private final int[] parentSlotsByPair;
  private final int[] leafSlots;

  /** Visits the tree depth-first, and descends only into the subtrees that have a proven leaf. */
  private abstract static class Traversal {
    private final int treeSize;
    private final int[] leafIndexes;
    int visitedLeafCount;

    Traversal(int treeSize, int[] leafIndexes) {
      this.treeSize = treeSize;
      this.leafIndexes = leafIndexes;
    }

    abstract void visitOtherSubtree(int level, int index, int slot);

    void visitLeaf(int slot) {}

    /** Returns the slot of the left child of the node in {@code slot}. */
    int openPair(int slot) {
      return 0;
    }

    void closePair(int leftSlot, int slot) {}

    void visitTree(int rootSlot) {
      visitNode(Integer.SIZE - Integer.numberOfLeadingZeros(treeSize - 1), 0, rootSlot);
      if (visitedLeafCount < leafIndexes.length) {
        throw new InvalidDataException(
            "leafIndex=%d is not ascending, or is outside treeSize=%d"
                .formatted(leafIndexes[visitedLeafCount], treeSize));
      }
    }

    private void visitNode(int level, int index, int slot) {
      if (visitedLeafCount == leafIndexes.length
          || leafIndexes[visitedLeafCount] >> level != index) {
        visitOtherSubtree(level, index, slot);
      } else if (level == 0) {
        visitLeaf(slot);
        visitedLeafCount++;
      } else if ((2L * index + 1) << (level - 1) >= treeSize) {
        visitNode(level - 1, 2 * index, slot);
      } else {
        int leftSlot = openPair(slot);
        visitNode(level - 1, 2 * index, leftSlot);
        visitNode(level - 1, 2 * index + 1, leftSlot + 1);
        closePair(leftSlot, slot);
      }
    }
  }

  private final class NodeComputation extends Traversal {
    private final MessageDigest hasher = Digest.getHasher();
    private final byte[] leafHashes;
    private final byte[] proof;
    private int proofOffset;
    private int pairCount;

    NodeComputation(int treeSize, int[] leafIndexes, byte[] leafHashes, byte[] proof) {
      super(treeSize, leafIndexes);
      this.leafHashes = leafHashes;
      this.proof = proof;
    }

    @Override
    void visitOtherSubtree(int level, int index, int slot) {
      InvalidDataException.require(proofOffset < proof.length, "the multiproof is too short");
      System.arraycopy(proof, proofOffset, nodes, slot * Digest.LENGTH, Digest.LENGTH);
      proofOffset += Digest.LENGTH;
    }

    @Override
    void visitLeaf(int slot) {
      System.arraycopy(
          leafHashes, visitedLeafCount * Digest.LENGTH, nodes, slot * Digest.LENGTH, Digest.LENGTH);
      leafSlots[visitedLeafCount] = slot;
    }

    @Override
    int openPair(int slot) {
      InvalidDataException.require(
          pairCount < parentSlotsByPair.length, "the multiproof is too short");
      parentSlotsByPair[pairCount] = slot;
      return 2 * pairCount++;
    }

    @Override
    void closePair(int leftSlot, int slot) {
      hasher.update(Merkle.NODE_PREFIX);
      hasher.update(nodes, leftSlot * Digest.LENGTH, 2 * Digest.LENGTH);
      finishHash(hasher, nodes, slot);
    }
  }

  private final class Path extends AbstractList<Digest> {
    private final int leafSlot;

    Path(int leafSlot) {
      this.leafSlot = leafSlot;
    }

    @Override
    public Digest get(int index) {
      int slot = leafSlot;
      for (int remaining = Objects.checkIndex(index, size()); remaining > 0; remaining--) {
        slot = parentSlotsByPair[slot / 2];
      }
      return Digest.fromBytes(nodes, (slot ^ 1) * Digest.LENGTH);
    }

    @Override
    public int size() {
      int length = 0;
      for (int slot = leafSlot; slot != getRootSlot(); slot = parentSlotsByPair[slot / 2]) {
        length++;
      }
      return length;
    }
  }

  /**
   * Throws {@link InvalidDataException} unless {@code proof} has the length for these leaves. The
   * caller takes {@code treeSize} from signed data, and compares {@link #getRoot}.
   *
   * @param leafHashes concatenated, in the order of {@code leafIndexes}, which must ascend
   */
  public MerkleMultiproof(int treeSize, int[] leafIndexes, byte[] leafHashes, byte[] proof) {
    int hashCount = proof.length / Digest.LENGTH;
    if (leafIndexes.length == 0
        || proof.length % Digest.LENGTH != 0
        || leafIndexes.length + hashCount > treeSize) {
      throw new InvalidDataException(
          "a multiproof of %d leaves in treeSize=%d cannot have %d bytes"
              .formatted(leafIndexes.length, treeSize, proof.length));
    }
    parentSlotsByPair = new int[leafIndexes.length + hashCount - 1];
    nodes = new byte[(2 * parentSlotsByPair.length + 1) * Digest.LENGTH];
    leafSlots = new int[leafIndexes.length];
    NodeComputation computation = new NodeComputation(treeSize, leafIndexes, leafHashes, proof);
    computation.visitTree(getRootSlot());
    InvalidDataException.require(
        computation.proofOffset == proof.length, "the multiproof is too long");
  }

  /** Returns the encoded proof for {@code leafIndexes}, which must ascend. */
  public static byte[] encodeProof(MerkleNodes tree, int[] leafIndexes) {
    ByteWriter proof = new ByteWriter(32 * Digest.LENGTH);
    byte[] node = new byte[Digest.LENGTH];
    new Traversal(tree.getLeafCount(), leafIndexes) {
      @Override
      void visitOtherSubtree(int level, int index, int slot) {
        tree.copyNode(level, index, node, 0);
        proof.writeBytes(node);
      }
    }.visitTree(0);
    return proof.toBytes();
  }

  /** Writes the hash of the leaf in a range of {@code data} to {@code leafHashes}. */
  public static void hashLeaf(byte[] data, int start, int end, byte[] leafHashes, int position) {
    MessageDigest hasher = Digest.getHasher();
    hasher.update(Merkle.LEAF_PREFIX);
    hasher.update(data, start, end - start);
    finishHash(hasher, leafHashes, position);
  }

  public Digest getRoot() {
    return Digest.fromBytes(nodes, getRootSlot() * Digest.LENGTH);
  }

  /**
   * Returns the path of the leaf at {@code position} of the proven ones. It retains this object.
   */
  public List<Digest> getPath(int position) {
    return new Path(leafSlots[position]);
  }

  private int getRootSlot() {
    return 2 * parentSlotsByPair.length;
  }

  private static void finishHash(MessageDigest hasher, byte[] target, int slot) {
    try {
      hasher.digest(target, slot * Digest.LENGTH, Digest.LENGTH);
    } catch (DigestException exception) {
      throw new IllegalStateException("slot=" + slot + " exceeds the target", exception);
    }
  }
}
