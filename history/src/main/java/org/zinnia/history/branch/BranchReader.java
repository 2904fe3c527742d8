package org.zinnia.history.branch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/** Proofs and lookups within one displaced branch. Thread-safe. */
public final class BranchReader {
  private static final int BLOCK_INDEX_BITS = 24;
  private static final long BLOCK_INDEX_MASK = (1L << BLOCK_INDEX_BITS) - 1;

  private final DisplacedBranch branch;
  private final ChainSource chain;

  /** The interior history nodes above the fork. Without them each proof hashes the whole branch. */
  private final Map<Long, Digest> historyNodes = new ConcurrentHashMap<>();

  /** For each entry, the high bits of its identity's hash and the index of its block; sorted. */
  private long @Nullable [] entryIndex;

  public BranchReader(DisplacedBranch branch, ChainSource chain) {
    this.branch = branch;
    this.chain = chain;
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
   * Returns the result under this identity in the branch's own blocks. The first call reads them
   * all. Throws {@link DataUnavailableException}.
   */
  public ResultReader.@Nullable Result findResult(int gatewayId, long sequence) {
    long[] index = getEntryIndex();
    long prefix = BlockResults.hashIdentity(gatewayId, sequence) & ~BLOCK_INDEX_MASK;
    // No element equals the prefix, because block indexes are stored plus one.
    for (int position = -Arrays.binarySearch(index, prefix) - 1;
        position < index.length && (index[position] & ~BLOCK_INDEX_MASK) == prefix;
        position++) {
      BlockId id = branch.listOwnBlocks().get((int) (index[position] & BLOCK_INDEX_MASK) - 1);
      BlockResults block = chain.getResults().readBlock(id);
      if (block == null) {
        throw new DataUnavailableException(
            "the displaced block at height " + id.height() + " is not stored");
      }
      int leafIndex = block.findLeafIndex(gatewayId, sequence);
      if (leafIndex >= 0) {
        return new ResultReader.Result(block, leafIndex);
      }
    }
    return null;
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

  private synchronized long[] getEntryIndex() {
    if (entryIndex == null) {
      LongArrayList elements = new LongArrayList();
      List<BlockId> ids = branch.listOwnBlocks();
      for (int blockIndex = 0; blockIndex < ids.size(); blockIndex++) {
        long suffix = blockIndex + 1L;
        chain
            .getStore()
            .requireBlock(ids.get(blockIndex))
            .visitResults(
                (batch, index, _, _) ->
                    elements.add(
                        (BlockResults.hashIdentity(
                                    batch.getGatewayId(index), batch.getSequence(index))
                                & ~BLOCK_INDEX_MASK)
                            | suffix));
      }
      entryIndex = elements.toLongArray();
      Arrays.sort(entryIndex);
    }
    return entryIndex;
  }
}
