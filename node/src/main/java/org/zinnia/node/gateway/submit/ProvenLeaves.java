package org.zinnia.node.gateway.submit;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.history.receipt.BlockExcerpt;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.ResultLeaf;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.EntryKey;

/**
 * The results that lookups need of one committed block.
 *
 * @param leaves one for each query, or null where the block lacks the key
 */
record ProvenLeaves(ProvenBlock block, List<@Nullable ResultLeaf> leaves) {
  /** {@code leafIndex} is as the payment index has it, or -1. */
  record Query(EntryKey key, int leafIndex) {}

  /**
   * Returns null if the block is not readable or not provable now.
   *
   * @param isScan whether the caller will not return to the block while a cache would hold it
   */
  static @Nullable ProvenLeaves readLeaves(
      ChainAccess chain, ChainReader reader, long height, List<Query> queries, boolean isScan) {
    ProvenLeaves excerpt = readExcerpt(chain, reader, height, queries);
    if (excerpt != null) {
      return excerpt;
    }
    BlockResults block =
        isScan
            ? chain.getResults().scanCommittedBlock(height)
            : chain.getResults().readCommittedBlock(height);
    BlockProof proof = block == null ? null : reader.findBlockProof(block.getBlock().getHeader());
    if (block == null || proof == null) {
      return null;
    }
    List<@Nullable ResultLeaf> leaves = new ArrayList<>(queries.size());
    for (Query query : queries) {
      int leafIndex = block.findLeafIndex(query.key);
      leaves.add(leafIndex < 0 ? null : block.getLeaf(leafIndex));
    }
    return new ProvenLeaves(ProvenBlock.of(proof, block.getTree()), leaves);
  }

  /** Returns null unless the block's excerpt has every result. */
  private static @Nullable ProvenLeaves readExcerpt(
      ChainAccess chain, ChainReader reader, long height, List<Query> queries) {
    BlockExcerpt excerpt = chain.getRecentResults().findExcerpt(chain.getStore(), height);
    if (excerpt == null) {
      return null;
    }
    List<@Nullable ResultLeaf> leaves = new ArrayList<>(queries.size());
    for (Query query : queries) {
      ResultLeaf leaf = excerpt.findLeaf(query.leafIndex);
      if (leaf == null || !leaf.batch().getKey(leaf.index()).equals(query.key)) {
        return null;
      }
      leaves.add(leaf);
    }
    BlockProof proof = reader.findBlockProof(excerpt.getHeader());
    return proof == null ? null : new ProvenLeaves(ProvenBlock.of(proof, excerpt), leaves);
  }
}
