package org.zinnia.history.receipt;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;

/**
 * What a receipt needs of a block, apart from the entries near its own: one level of the results
 * tree, and the outcomes. It takes about a quarter of a byte for each applied entry. Immutable.
 */
final class BlockOutline {
  static final int SUBTREE_LEVEL = 7;
  static final int SUBTREE_LEAF_COUNT = 1 << SUBTREE_LEVEL;

  private static final int OVERHEAD_BYTES = 1_024;

  final BlockHeader header;

  /** The position of each batch's first entry among those of the block, and then their number. */
  private final int[] batchStarts;

  /** For each entry that is not applied, ascending: its position, and its code in the low byte. */
  private final int[] exceptions;

  private final byte[] subtreeRoots;

  /** {@code results} has more than {@link #SUBTREE_LEAF_COUNT} leaves. */
  BlockOutline(FullBlock block, MerkleTree results) {
    header = block.getHeader();
    batchStarts = new int[block.batches().size() + 1];
    for (int batch = 1; batch < batchStarts.length; batch++) {
      batchStarts[batch] = batchStarts[batch - 1] + block.batches().get(batch - 1).getEntryCount();
    }
    byte[] outcomes = block.getOutcomes();
    int appliedCode = Outcome.APPLIED.getCode();
    IntArrayList others = new IntArrayList();
    for (int position = 0; position < outcomes.length; position++) {
      if (outcomes[position] != appliedCode) {
        others.add(position << Byte.SIZE | (outcomes[position] & 0xff));
      }
    }
    exceptions = others.toIntArray();
    int subtreeCount = Math.ceilDiv(results.getLeafCount(), SUBTREE_LEAF_COUNT);
    subtreeRoots = new byte[subtreeCount * Digest.LENGTH];
    for (int subtree = 0; subtree < subtreeCount; subtree++) {
      results.copyNode(SUBTREE_LEVEL, subtree, subtreeRoots, subtree * Digest.LENGTH);
    }
  }

  int estimateHeapBytes() {
    return OVERHEAD_BYTES
        + subtreeRoots.length
        + Integer.BYTES * (batchStarts.length + exceptions.length);
  }

  Digest getSubtreeRoot(int subtree) {
    return Digest.fromBytes(subtreeRoots, subtree * Digest.LENGTH);
  }

  /** Returns the tree whose leaves are the roots of the subtrees. */
  MerkleTree buildUpperTree() {
    int subtreeCount = subtreeRoots.length / Digest.LENGTH;
    MerkleTree.Builder builder = new MerkleTree.Builder(subtreeCount);
    for (int subtree = 0; subtree < subtreeCount; subtree++) {
      builder.addLeafHash(getSubtreeRoot(subtree));
    }
    return builder.build();
  }

  /** Returns the position of a leaf's entry, which also counts the skipped entries before it. */
  int computePosition(int leafIndex) {
    int position = leafIndex;
    for (int index = 0;
        index < exceptions.length && exceptions[index] >> Byte.SIZE <= position;
        index++) {
      position += Outcome.fromCode((byte) exceptions[index]).isSkipped() ? 1 : 0;
    }
    return position;
  }

  Outcome getOutcome(int position) {
    // No exception has the code 0, so the search ends before that of this position.
    int index = -1 - Arrays.binarySearch(exceptions, position << Byte.SIZE);
    return index < exceptions.length && exceptions[index] >> Byte.SIZE == position
        ? Outcome.fromCode((byte) exceptions[index])
        : Outcome.APPLIED;
  }

  int getBatchIndex(int position) {
    int index = Arrays.binarySearch(batchStarts, position);
    return index >= 0 ? index : -2 - index;
  }

  int getBatchStart(int batchIndex) {
    return batchStarts[batchIndex];
  }
}
