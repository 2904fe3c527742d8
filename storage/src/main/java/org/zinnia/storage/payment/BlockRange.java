package org.zinnia.storage.payment;

import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * Consecutive blocks of the branch of {@code lastId}. A block's <i>offset</i> counts the results
 * before it, plus {@link #BLOCK_COST} for each earlier block, so it is the same on all replicas.
 *
 * @param endOffset the offset of the block after the last one
 */
record BlockRange(
    long firstHeight, BlockId lastId, long firstOffset, long lastOffset, long endOffset)
    implements Encodable {
  /** Bounds the number of nearly empty blocks that a start reads. */
  private static final int BLOCK_COST = 32;

  static BlockRange of(BlockId id, BlockHeader header) {
    long offset = header.entryCount() - header.resultCount() + BLOCK_COST * id.height();
    return new BlockRange(
        id.height(), id, offset, offset, offset + header.resultCount() + BLOCK_COST);
  }

  static BlockRange read(ByteReader reader) {
    return new BlockRange(
        reader.readCounter("firstHeight"),
        BlockId.read(reader),
        reader.readLong(),
        reader.readLong(),
        reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeLong(firstHeight)
        .write(lastId)
        .writeLong(firstOffset)
        .writeLong(lastOffset)
        .writeLong(endOffset);
  }

  long getLastHeight() {
    return lastId.height();
  }

  /** Returns the range from this one's first block to the last block of {@code other}. */
  BlockRange withEnd(BlockRange other) {
    return new BlockRange(
        firstHeight, other.lastId, firstOffset, other.lastOffset, other.endOffset);
  }

  boolean containsHeights(BlockRange other) {
    return firstHeight <= other.firstHeight && other.getLastHeight() <= getLastHeight();
  }
}
