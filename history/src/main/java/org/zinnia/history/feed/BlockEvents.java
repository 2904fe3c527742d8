package org.zinnia.history.feed;

import java.util.List;
import org.zinnia.history.receipt.ResultLeaf;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.hash.MerkleNodes;
import org.zinnia.protocol.receipt.Receipt;

/** A feed's events in one block, ascending, with the block's results tree. */
public record BlockEvents(BlockProof proof, MerkleNodes tree, List<ResultLeaf> leaves) {
  public List<Receipt> createReceipts() {
    return leaves.stream()
        .map(
            leaf ->
                new Receipt(
                    leaf.batch().getContent(leaf.index()),
                    leaf.outcome(),
                    leaf.leafIndex(),
                    tree.getPath(leaf.leafIndex()),
                    proof))
        .toList();
  }
}
