package org.zinnia.consensus.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/**
 * The chain that ends at one block: the committed chain up to {@code forkHeight}, then {@code
 * suffix}. It stays valid while the committed chain only grows.
 */
public record Branch(BlockSource source, long forkHeight, List<BlockId> suffix) {
  /**
   * Returns the branch of a block whose header, and those of its uncommitted ancestors, are in
   * {@code source}.
   */
  public static @Nullable Branch find(BlockSource source, BlockId tip) {
    List<BlockId> descending = new ArrayList<>();
    BlockId end = walkAncestors(source, tip, descending, _ -> true);
    return isCommitted(source, end)
        ? new Branch(source, end.height(), List.copyOf(descending.reversed()))
        : null;
  }

  /**
   * Appends {@code start} and its ancestors to {@code descending}; returns the first one that is
   * committed, has no header, or has a height for which {@code isComparable} is false.
   */
  public static BlockId walkAncestors(
      BlockSource source, BlockId start, List<BlockId> descending, LongPredicate isComparable) {
    BlockId id = start;
    BlockHeader header;
    while (id.height() > 0
        && isComparable.test(id.height())
        && !isCommitted(source, id)
        && (header = source.getHeader(id)) != null) {
      descending.add(id);
      id = header.getParentId();
    }
    return id;
  }

  public static boolean isCommitted(BlockSource source, BlockId id) {
    return id.equals(source.getCommittedId(id.height()));
  }

  public long getHeight() {
    return forkHeight + suffix.size();
  }

  /** Returns null above the tip and below the lowest stored height. */
  public @Nullable BlockId getId(long height) {
    if (height <= forkHeight) {
      return source.getCommittedId(height);
    }
    return height <= getHeight() ? suffix.get((int) (height - forkHeight - 1)) : null;
  }

  public @Nullable BlockHeader getHeader(long height) {
    BlockId id = getId(height);
    return id == null ? null : source.getHeader(id);
  }

  public boolean contains(BlockId id) {
    return id.equals(getId(id.height()));
  }

  /** Returns the height of the last block that both branches contain. */
  public long findCommonHeight(Branch other) {
    long low = Math.min(forkHeight, other.forkHeight);
    long high = Math.min(getHeight(), other.getHeight());
    while (low < high) {
      long middle = high - (high - low) / 2;
      if (Objects.equals(getId(middle), other.getId(middle))) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /**
   * Returns the path of {@code height} in the history of the block at {@code treeSize}, or null if
   * a node is not stored.
   */
  public @Nullable List<Digest> findHistoryPath(ChainStore store, long height, long treeSize) {
    List<Digest> path =
        Merkle.computePath(
            (level, index) -> computeHistoryNode(store, level, index), height, treeSize);
    BlockId leaf = getId(height);
    BlockHeader header = getHeader(treeSize);
    boolean isComplete =
        leaf != null
            && header != null
            && Merkle.computeRoot(leaf.hashHistoryLeaf(), height, treeSize, path)
                .equals(header.historyRoot());
    return isComplete ? path : null;
  }

  private Digest computeHistoryNode(ChainStore store, int level, long index) {
    if (((index + 1) << level) - 1 <= forkHeight) {
      return store.getHistoryNodeOrZero(level, index);
    }
    return level == 0
        ? Objects.requireNonNull(getId(index)).hashHistoryLeaf()
        : Merkle.hashNode(
            computeHistoryNode(store, level - 1, 2 * index),
            computeHistoryNode(store, level - 1, 2 * index + 1));
  }
}
