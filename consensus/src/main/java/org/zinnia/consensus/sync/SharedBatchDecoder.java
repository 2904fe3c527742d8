package org.zinnia.consensus.sync;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.message.BatchReference;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Batch;

/**
 * Completes the blocks of one content response from this replica's own batches. One thread at a
 * time, which reads the store. Only the results root shows whether a result is right.
 */
final class SharedBatchDecoder {
  /** Bounds the memory of one response. An offer of busy blocks has fewer. */
  private static final int MAXIMUM_READ_ENTRY_COUNT = 1 << 20;

  private final ChainStore store;
  private final List<BatchOffers.Location> locations;
  private final List<BatchReference> references;
  private final Map<BlockId, FullBlock> ownBlocks = new HashMap<>();
  private int readEntryCount;

  SharedBatchDecoder(
      ChainStore store, List<BatchOffers.Location> locations, List<BatchReference> references) {
    this.store = store;
    this.locations = locations;
    this.references = references;
  }

  /**
   * Returns {@code rows} itself if it needs no batch. Throws {@link InvalidDataException} also if
   * an own batch is unreadable.
   */
  FullBlock completeBlock(FullBlock rows) {
    ArrayDeque<BatchReference> pending = new ArrayDeque<>(references);
    pending.removeIf(reference -> reference.height() != rows.getHeader().height());
    if (pending.isEmpty()) {
      return rows;
    }
    InvalidDataException.require(
        rows.isContentOnly(),
        "the whole block at height %d has a reference",
        rows.getHeader().height());
    ContentBuilder content = new ContentBuilder(rows.block());
    byte[] outcomes = rows.getOutcomes();
    int rowCount = 0;
    for (Batch batch : rows.batches()) {
      for (int index = 0; index < batch.getEntryCount(); index++, rowCount++) {
        addBatches(pending, rowCount, content);
        content.addEntry(batch, index, outcomes[rowCount]);
      }
    }
    addBatches(pending, rowCount, content);
    return content.buildBlock();
  }

  private void addBatches(
      ArrayDeque<BatchReference> pending, int rowCount, ContentBuilder content) {
    while (!pending.isEmpty() && pending.getFirst().rowCount() <= rowCount) {
      BatchReference reference = pending.removeFirst();
      InvalidDataException.require(
          reference.offerIndex() < locations.size() && readEntryCount < MAXIMUM_READ_ENTRY_COUNT,
          "offerIndex=%d is not offered, or follows too many entries",
          reference.offerIndex());
      try {
        content.addBatch(readBatch(locations.get(reference.offerIndex())), reference.outcomes());
      } catch (UncheckedIOException exception) {
        throw new InvalidDataException("cannot read an offered batch: " + exception.getMessage());
      }
    }
  }

  private Batch readBatch(BatchOffers.Location location) {
    FullBlock block = ownBlocks.get(location.blockId());
    if (block == null) {
      Batch batch = store.findUncheckedBatch(location.blockId(), location.batchIndex());
      if (batch != null) {
        readEntryCount += batch.getEntryCount();
        return batch;
      }
      block = store.getBlock(location.blockId());
      if (block == null || block.isContentOnly()) {
        throw new InvalidDataException(
            "the offered block at height " + location.blockId().height() + " is unreadable");
      }
      readEntryCount += block.getOutcomes().length;
      ownBlocks.put(location.blockId(), block);
    }
    return block.batches().get(location.batchIndex());
  }
}
