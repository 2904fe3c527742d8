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
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.entry.UnsignedBatchBuilder;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;

/**
 * A block with its batches: the unit of storage and of catch-up.
 *
 * <p>A <i>content-only</i> block has just the entries that were not skipped, without signatures.
 * The header's results root authenticates them, and they execute to the same state.
 */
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

  public int getEncodedLength() {
    return block.encode().length
        + Integer.BYTES
        + batches.stream().mapToInt(Batch::getEncodedLength).sum();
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

  public boolean isContentOnly() {
    return block.isContentOnly();
  }

  /**
   * Returns the block without its skipped entries. It is content-only unless it is empty, although
   * its entries can still have signatures.
   */
  public FullBlock retainResults() {
    if (batches.isEmpty() || isContentOnly()) {
      return this;
    }
    boolean hasSkippedEntry = getOutcomes().length > getHeader().resultCount();
    ByteWriter outcomes = new ByteWriter(getOutcomes().length);
    List<Batch> results = hasSkippedEntry ? copyResults(outcomes) : batches;
    EntryPayload payload =
        new EntryPayload(List.of(), hasSkippedEntry ? outcomes.toBytes() : getOutcomes());
    return new FullBlock(new Block(getHeader(), payload, block.justify()), results);
  }

  /** Throws unless this is the whole block of its header, or that block's content-only form. */
  public void verifyContent() {
    if (!isContentOnly()) {
      verifyStructure();
      return;
    }
    block.verifyJustify();
    BlockHeader header = getHeader();
    boolean hasResultCount =
        getOutcomes().length == header.resultCount()
            && batches.stream().mapToInt(Batch::getEntryCount).sum() == header.resultCount();
    MerkleTree results = hasResultCount ? ResultsTree.build(batches, getOutcomes()) : null;
    InvalidDataException.require(
        results != null
            && !header.hasFlag(BlockHeader.REPLAY)
            && results.getLeafCount() == header.resultCount()
            && results.getRoot().equals(header.resultsRoot()),
        "the content does not match the results root at height %d",
        header.height());
  }

  /** Throws unless the header commits to exactly this payload and these batches. */
  public void verifyStructure() {
    block.verifyStructure();
    InvalidDataException.require(
        batches.stream().allMatch(batch -> batch.isLegacy() == getHeader().isLegacy()),
        "a batch at height %d is not of its block's version",
        getHeader().height());
    InvalidDataException.require(
        batches.stream()
                .map(Batch::getDigest)
                .toList()
                .equals(block.getEntryPayload().batchDigests())
            && batches.stream().mapToInt(Batch::getEntryCount).sum() == getOutcomes().length,
        "batches do not match the payload at height %d",
        getHeader().height());
  }

  private List<Batch> copyResults(ByteWriter outcomes) {
    BlockHeader header = getHeader();
    UnsignedBatchBuilder results =
        new UnsignedBatchBuilder(
            header.epoch(), Batch.UNKNOWN_ORIGIN, getOutcomes().length, header.isLegacy());
    visitResults(
        (batch, index, outcome, unused) -> {
          results.addContent(batch, index);
          outcomes.write(outcome);
        });
    return results.buildBatches();
  }
}
