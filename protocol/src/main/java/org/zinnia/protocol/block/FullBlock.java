package org.zinnia.protocol.block;

import java.util.List;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;

/** A block with its batches: the unit of storage and of catch-up. */
public record FullBlock(Block block, List<Batch> batches) implements Encodable {
  /** Receives the entries of a block that were not skipped, in order. */
  @FunctionalInterface
  public interface ResultVisitor {
    /** {@code leafIndex} is the entry's index in the block's results tree. */
    void visitResult(Batch batch, int index, Outcome outcome, int leafIndex);
  }

  public static FullBlock createGenesis(Digest chainId) {
    BlockHeader header = BlockHeader.createRoot(chainId, 0, Instance.MAIN);
    return new FullBlock(new Block(header, EntryPayload.EMPTY, null), List.of());
  }

  public static FullBlock read(ByteReader reader) {
    return new FullBlock(
        Block.read(reader),
        reader.readList("batches", EntryPayload.MAXIMUM_BATCH_COUNT, Batch::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(block).writeList(batches);
  }

  public BlockHeader getHeader() {
    return block.header();
  }

  /** Returns one outcome code for each entry, skipped ones included. Do not modify. */
  public byte[] getOutcomes() {
    return block.getEntryPayload().outcomes();
  }

  public void visitResults(ResultVisitor visitor) {
    byte[] outcomes = getOutcomes();
    int position = 0;
    int leafIndex = 0;
    for (Batch batch : batches) {
      for (int index = 0; index < batch.getEntryCount(); index++) {
        Outcome outcome = Outcome.fromCode(outcomes[position++]);
        if (!outcome.isSkipped()) {
          visitor.visitResult(batch, index, outcome, leafIndex++);
        }
      }
    }
  }

  /** Throws unless the header commits to exactly this payload and these batches. */
  public void verifyStructure() {
    block.verifyStructure();
    InvalidDataException.require(
        batches.stream()
                .map(Batch::getDigest)
                .toList()
                .equals(block.getEntryPayload().batchDigests())
            && batches.stream().mapToInt(Batch::getEntryCount).sum() == getOutcomes().length,
        "batches do not match the payload at height %d",
        getHeader().height());
  }
}
