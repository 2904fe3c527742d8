package org.zinnia.consensus.sync;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.consensus.message.BatchReference;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/** Encodes the blocks of one content response without the batches that its request has offered. */
final class SharedBatchEncoder {
  private final Map<Long, Integer> offerIndexes = new HashMap<>();
  private final List<BatchReference> references = new ArrayList<>();

  SharedBatchEncoder(List<Long> fingerprints) {
    for (int index = 0; index < fingerprints.size(); index++) {
      offerIndexes.put(fingerprints.get(index), index);
    }
  }

  List<BatchReference> getReferences() {
    return references;
  }

  /** Like {@link CompactBlock#encodeContent}, but adds a reference for each offered batch. */
  CompactBlock encodeContent(FullBlock block) {
    List<Digest> digests = block.block().getEntryPayload().batchDigests();
    if (block.getHeader().hasFlag(BlockHeader.REPLAY)
        || references.size() + digests.size() > BatchReference.MAXIMUM_COUNT
        || digests.stream().map(BatchOffers::getFingerprint).noneMatch(offerIndexes::containsKey)) {
      return CompactBlock.encodeContent(block);
    }
    ContentBuilder rows = new ContentBuilder(block.block());
    int position = 0;
    for (int index = 0; index < digests.size(); index++) {
      Batch batch = block.batches().get(index);
      byte[] outcomes =
          Arrays.copyOfRange(block.getOutcomes(), position, position + batch.getEntryCount());
      position += outcomes.length;
      Integer offerIndex = offerIndexes.get(BatchOffers.getFingerprint(digests.get(index)));
      if (offerIndex == null) {
        rows.addBatch(batch, outcomes);
      } else {
        references.add(
            new BatchReference(
                block.getHeader().height(), rows.getEntryCount(), offerIndex, outcomes));
      }
    }
    return CompactBlock.encodeLossless(rows.buildBlock());
  }
}
