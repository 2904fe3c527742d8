package org.zinnia.protocol.entry;

import java.util.List;
import org.zinnia.protocol.hash.MerkleTree;

/** The Merkle tree over the content and outcome of each entry that a block did not skip. */
public final class ResultsTree {
  private ResultsTree() {}

  /** {@code outcomes} has one code for each entry of {@code batches}, in order. */
  public static MerkleTree build(List<Batch> batches, byte[] outcomes) {
    MerkleTree.Builder builder = new MerkleTree.Builder(outcomes.length);
    byte[] sequenceLeaf = new byte[1 + EntryContent.LENGTH + 1];
    byte[] paymentLeaf = new byte[1 + EntryContent.PAYMENT_LENGTH + 1];
    int position = 0;
    for (Batch batch : batches) {
      for (int index = 0; index < batch.getEntryCount(); index++) {
        byte code = outcomes[position++];
        if (!Outcome.fromCode(code).isSkipped()) {
          byte[] leaf = batch.hasSequence(index) ? sequenceLeaf : paymentLeaf;
          batch.copyContent(index, leaf, 1);
          leaf[leaf.length - 1] = code;
          builder.addPrefixedLeaf(leaf);
        }
      }
    }
    return builder.build();
  }
}
