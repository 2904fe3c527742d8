package org.zinnia.consensus.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.MerkleTree;

/**
 * A block that this replica has computed from its entries. A replay block has no {@code results},
 * which would double its memory, and is {@code encoded}.
 */
record BuiltBlock(FullBlock block, @Nullable MerkleTree results, @Nullable CompactBlock encoded) {
  /** Returns the header flags that follow from the entries. */
  static int computeFlags(List<Batch> batches, byte[] outcomes) {
    int position = 0;
    for (Batch batch : batches) {
      // Only an admin's entry can rotate a key, and it has a sequence number.
      if (!batch.hasSequenceEntry()) {
        position += batch.getEntryCount();
        continue;
      }
      for (int index = 0; index < batch.getEntryCount(); index++, position++) {
        if (batch.getOperationKind(index) == Operation.ROTATE_ADMIN_KEY
            && outcomes[position] == Outcome.APPLIED.getCode()) {
          return BlockHeader.ROTATES_ADMIN_KEY;
        }
      }
    }
    return 0;
  }
}
