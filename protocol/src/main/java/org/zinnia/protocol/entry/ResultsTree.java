package org.zinnia.protocol.entry;

import java.util.List;
import org.zinnia.protocol.hash.ConcurrentTreeBuilder;
import org.zinnia.protocol.hash.MerkleTree;

/** The Merkle tree over the content and outcome of each entry that a block did not skip. */
public final class ResultsTree {
  private ResultsTree() {}

  /** {@code outcomes} has one code for each entry of {@code batches}, in order. */
  public static MerkleTree build(List<Batch> batches, byte[] outcomes) {
    return createBuilder(batches, outcomes).finishTree();
  }

  /** Returns the work of {@link #build}, for several threads. The arguments must not change. */
  public static ConcurrentTreeBuilder createBuilder(List<Batch> batches, byte[] outcomes) {
    int[] partPositions =
        new int[Math.ceilDiv(outcomes.length, ConcurrentTreeBuilder.PART_LEAF_COUNT)];
    int resultCount = 0;
    for (int position = 0; position < outcomes.length; position++) {
      if (!Outcome.fromCode(outcomes[position]).isSkipped()) {
        if (resultCount % ConcurrentTreeBuilder.PART_LEAF_COUNT == 0) {
          partPositions[resultCount / ConcurrentTreeBuilder.PART_LEAF_COUNT] = position;
        }
        resultCount++;
      }
    }
    return new ConcurrentTreeBuilder(
        resultCount,
        (part, leafCount, target) ->
            addLeaves(batches, outcomes, partPositions[part], leafCount, target));
  }

  private static void addLeaves(
      List<Batch> batches,
      byte[] outcomes,
      int firstPosition,
      int leafCount,
      MerkleTree.Builder target) {
    byte[] sequenceLeaf = new byte[1 + EntryContent.LENGTH + 1];
    byte[] paymentLeaf = new byte[1 + EntryContent.PAYMENT_LENGTH + 1];
    int batchPosition = 0;
    int remainingCount = leafCount;
    for (Batch batch : batches) {
      for (int index = Math.max(0, firstPosition - batchPosition);
          index < batch.getEntryCount();
          index++) {
        byte code = outcomes[batchPosition + index];
        if (!Outcome.fromCode(code).isSkipped()) {
          byte[] leaf = batch.hasSequence(index) ? sequenceLeaf : paymentLeaf;
          batch.copyContent(index, leaf, 1);
          leaf[leaf.length - 1] = code;
          target.addPrefixedLeaf(leaf);
          if (--remainingCount == 0) {
            return;
          }
        }
      }
      batchPosition += batch.getEntryCount();
    }
  }
}
