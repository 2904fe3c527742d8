package org.zinnia.consensus.sync;

import java.util.Arrays;
import java.util.List;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.UnsignedBatchBuilder;

/** Collects results of one block, without skipped entries, into a content-only block. */
final class ContentBuilder {
  private final Block block;
  private final UnsignedBatchBuilder batches;
  private final byte[] outcomes;
  private int entryCount;

  /** Takes the header and the certificate from {@code block}. */
  ContentBuilder(Block block) {
    this.block = block;
    BlockHeader header = block.header();
    outcomes = new byte[Math.min(header.resultCount(), EntryPayload.MAXIMUM_ENTRY_COUNT)];
    batches =
        new UnsignedBatchBuilder(
            header.epoch(), Batch.UNKNOWN_ORIGIN, outcomes.length, header.isLegacy());
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Throws {@link InvalidDataException} unless each entry has a valid code. */
  void addBatch(Batch batch, byte[] codes) {
    InvalidDataException.require(
        codes.length == batch.getEntryCount(),
        "%d outcomes for a batch of %d entries",
        codes.length,
        batch.getEntryCount());
    for (int index = 0; index < codes.length; index++) {
      addEntry(batch, index, codes[index]);
    }
  }

  /** Throws {@link InvalidDataException} beyond the header's number of results. */
  void addEntry(Batch batch, int index, byte code) {
    if (!Outcome.isValidCode(code)) {
      throw new InvalidDataException("unknown outcome code " + code);
    }
    if (!Outcome.fromCode(code).isSkipped()) {
      if (entryCount == outcomes.length) {
        throw new InvalidDataException("the content exceeds resultCount=" + outcomes.length);
      }
      batches.addContent(batch, index);
      outcomes[entryCount++] = code;
    }
  }

  /** Call this once. */
  FullBlock buildBlock() {
    EntryPayload payload = new EntryPayload(List.of(), Arrays.copyOf(outcomes, entryCount));
    return new FullBlock(
        new Block(block.header(), payload, block.justify()), batches.buildBatches());
  }
}
