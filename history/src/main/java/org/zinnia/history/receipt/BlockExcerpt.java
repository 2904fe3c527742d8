package org.zinnia.history.receipt;

import static org.zinnia.history.receipt.BlockOutline.SUBTREE_LEAF_COUNT;
import static org.zinnia.history.receipt.BlockOutline.SUBTREE_LEVEL;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.MerkleNodes;
import org.zinnia.protocol.hash.MerkleTree;

/**
 * Some results of a block, for which only their batches are read and only their subtrees are
 * hashed. It has the nodes for the leaves that {@link #findLeaf} has returned. Not thread-safe.
 */
public final class BlockExcerpt implements MerkleNodes {
  private record Subtree(MerkleTree tree, ResultLeaf[] leaves) {}

  private final BlockOutline outline;
  private final IntFunction<@Nullable Batch> batchReader;
  private final MerkleTree upperTree;
  private final Map<Integer, @Nullable Batch> batches = new HashMap<>();
  private final Map<Integer, @Nullable Subtree> subtrees = new HashMap<>();

  /** The outline's hashes check what {@code batchReader} returns. */
  BlockExcerpt(BlockOutline outline, IntFunction<@Nullable Batch> batchReader) {
    this.outline = outline;
    this.batchReader = batchReader;
    upperTree = outline.buildUpperTree();
  }

  public BlockHeader getHeader() {
    return outline.header;
  }

  /** Returns null if the block has no such leaf, or the entries near it are not readable. */
  public @Nullable ResultLeaf findLeaf(int leafIndex) {
    Subtree subtree =
        leafIndex < 0 || leafIndex >= getLeafCount()
            ? null
            : subtrees.computeIfAbsent(leafIndex / SUBTREE_LEAF_COUNT, this::readSubtree);
    return subtree == null ? null : subtree.leaves[leafIndex % SUBTREE_LEAF_COUNT];
  }

  @Override
  public int getLeafCount() {
    return outline.header.resultCount();
  }

  @Override
  public void copyNode(int level, int index, byte[] target, int offset) {
    if (level >= SUBTREE_LEVEL) {
      upperTree.copyNode(level - SUBTREE_LEVEL, index, target, offset);
    } else {
      int nodeCount = SUBTREE_LEAF_COUNT >> level;
      Objects.requireNonNull(subtrees.get(index / nodeCount))
          .tree
          .copyNode(level, index % nodeCount, target, offset);
    }
  }

  private @Nullable Subtree readSubtree(int subtree) {
    int firstLeafIndex = subtree * SUBTREE_LEAF_COUNT;
    ResultLeaf[] leaves =
        new ResultLeaf[Math.min(SUBTREE_LEAF_COUNT, getLeafCount() - firstLeafIndex)];
    MerkleTree.Builder builder = new MerkleTree.Builder(leaves.length);
    int count = 0;
    for (int position = outline.computePosition(firstLeafIndex);
        count < leaves.length;
        position++) {
      Outcome outcome = outline.getOutcome(position);
      if (outcome.isSkipped()) {
        continue;
      }
      int batchIndex = outline.getBatchIndex(position);
      int index = position - outline.getBatchStart(batchIndex);
      Batch batch = batches.computeIfAbsent(batchIndex, batchReader::apply);
      if (batch == null || index >= batch.getEntryCount()) {
        return null;
      }
      leaves[count] = new ResultLeaf(batch, index, outcome, firstLeafIndex + count);
      byte[] content = leaves[count++].copyContent();
      byte[] prefixedLeaf = new byte[1 + content.length + 1];
      System.arraycopy(content, 0, prefixedLeaf, 1, content.length);
      prefixedLeaf[1 + content.length] = outcome.getCode();
      builder.addPrefixedLeaf(prefixedLeaf);
    }
    MerkleTree tree = builder.build();
    return tree.getRoot().equals(outline.getSubtreeRoot(subtree))
        ? new Subtree(tree, leaves)
        : null;
  }
}
