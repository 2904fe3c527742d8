package org.zinnia.history.branch;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.history.receipt.BlockKeyIndex;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/** Proofs and lookups within one displaced branch. Thread-safe. */
public final class BranchReader {
  private final DisplacedBranch branch;
  private final ChainSource chain;

  /** The interior history nodes above the fork. Without them each proof hashes the whole branch. */
  private final Map<Long, Digest> historyNodes = new ConcurrentHashMap<>();

  private final BlockKeyIndex ownIndex;

  public BranchReader(DisplacedBranch branch, ChainSource chain) {
    this.branch = branch;
    this.chain = chain;
    ownIndex = new BlockKeyIndex(branch.listOwnBlocks());
  }

  public DisplacedBranch getBranch() {
    return branch;
  }

  /**
   * Returns the proof that the branch's certificate committed {@code header}. Throws {@link
   * DataUnavailableException}.
   */
  public BlockProof createBlockProof(BlockHeader header) {
    BlockId tipId = branch.certificate().getBlockId();
    if (header.height() == tipId.height()) {
      return new BlockProof(header, null, branch.certificate());
    }
    BlockHeader tip = chain.getStore().requireHeader(tipId);
    List<Digest> path = Merkle.computePath(this::computeHistoryNode, header.height(), tip.height());
    Digest leaf = header.computeId().hashHistoryLeaf();
    if (!Merkle.computeRoot(leaf, header.height(), tip.height(), path).equals(tip.historyRoot())) {
      historyNodes.clear();
      throw new DataUnavailableException(
          "the history below the fork at height " + branch.getForkHeight() + " is not stored");
    }
    return new BlockProof(header, new BlockProof.Descendant(tip, path), branch.certificate());
  }

  /**
   * Returns the result under {@code key} in the branch's own blocks. The first call reads them all.
   * Throws {@link DataUnavailableException}.
   */
  public ResultReader.@Nullable Result findResult(EntryKey key) {
    return ownIndex.findResult(key, chain.getResults());
  }

  private Digest computeHistoryNode(int level, long index) {
    if (((index + 1) << level) - 1 <= branch.getForkHeight()) {
      return chain.getStore().getHistoryNodeOrZero(level, index);
    }
    if (level == 0) {
      return branch.chain().get((int) (index - branch.getForkHeight() - 1)).hashHistoryLeaf();
    }
    // The node's position in an in-order traversal.
    long key = ((2 * index + 1) << level) - 1;
    Digest node = historyNodes.get(key);
    if (node == null) {
      node =
          Merkle.hashNode(
              computeHistoryNode(level - 1, 2 * index),
              computeHistoryNode(level - 1, 2 * index + 1));
      historyNodes.put(key, node);
    }
    return node;
  }
}
