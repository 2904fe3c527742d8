package org.zinnia.history.branch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.hash.Digest;

/** Proofs and lookups within one displaced branch. Thread-safe. */
public final class BranchView {
  private static final int BLOCK_INDEX_BITS = 24;
  private static final long BLOCK_INDEX_MASK = (1L << BLOCK_INDEX_BITS) - 1;

  private final DisplacedBranch branch;
  private final ChainSource chain;

  /** For each entry, the high bits of its identity's hash and the index of its block; sorted. */
  private long @Nullable [] entryIndex;

  BranchView(DisplacedBranch branch, ChainSource chain) {
    this.branch = branch;
    this.chain = chain;
  }

  public DisplacedBranch getBranch() {
    return branch;
  }

  /** Returns the proof that the branch's certificate committed {@code header}. */
  public BlockProof createBlockProof(BlockHeader header) {
    BlockId tipId = branch.certificate().getBlockId();
    if (header.height() == tipId.height()) {
      return new BlockProof(header, null, branch.certificate());
    }
    BlockHeader tip =
        Objects.requireNonNull(
            chain.getStore().getHeader(tipId), "the displaced tip is not stored");
    List<Digest> path =
        Objects.requireNonNull(
            new Branch(chain.getStore(), branch.getForkHeight(), branch.chain())
                .findHistoryPath(chain.getStore(), header.height(), tip.height()),
            "the history below the fork is not stored");
    return new BlockProof(header, new BlockProof.Descendant(tip, path), branch.certificate());
  }

  /**
   * Returns the result under this identity in the branch's own blocks. The first call reads them
   * all.
   */
  public ResultReader.@Nullable Result findResult(int gatewayId, long sequence) {
    long[] index = getEntryIndex();
    long prefix = BlockResults.hashIdentity(gatewayId, sequence) & ~BLOCK_INDEX_MASK;
    // No element equals the prefix, because block indexes are stored plus one.
    for (int position = -Arrays.binarySearch(index, prefix) - 1;
        position < index.length && (index[position] & ~BLOCK_INDEX_MASK) == prefix;
        position++) {
      BlockResults block =
          chain
              .getResults()
              .readBlock(
                  branch.listOwnBlocks().get((int) (index[position] & BLOCK_INDEX_MASK) - 1));
      int leafIndex = block == null ? -1 : block.findLeafIndex(gatewayId, sequence);
      if (block != null && leafIndex >= 0) {
        return new ResultReader.Result(block, leafIndex);
      }
    }
    return null;
  }

  private synchronized long[] getEntryIndex() {
    if (entryIndex == null) {
      LongArrayList elements = new LongArrayList();
      List<BlockId> ids = branch.listOwnBlocks();
      for (int blockIndex = 0; blockIndex < ids.size(); blockIndex++) {
        long suffix = blockIndex + 1L;
        Objects.requireNonNull(
                chain.getStore().getBlock(ids.get(blockIndex)), "a displaced block is not stored")
            .visitResults(
                (batch, index, _, _) ->
                    elements.add(
                        BlockResults.hashIdentity(
                                    batch.getGatewayId(index), batch.getSequence(index))
                                & ~BLOCK_INDEX_MASK
                            | suffix));
      }
      entryIndex = elements.toLongArray();
      Arrays.sort(entryIndex);
    }
    return entryIndex;
  }
}
