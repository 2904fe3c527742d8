package org.zinnia.protocol.epoch;

import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * The displaced blocks from height {@code parentHeight + 1} up to {@code tip}. Segments of one
 * decision do not overlap.
 *
 * @param forkHeight the height of the last block that the segment's chain shares with the winner
 * @param isCommitted whether a reported commit certificate covers these blocks
 */
public record DisplacedSegment(BlockId tip, long parentHeight, long forkHeight, boolean isCommitted)
    implements Encodable {
  public static DisplacedSegment read(ByteReader reader) {
    return new DisplacedSegment(
        BlockId.read(reader),
        reader.readCounter("parentHeight"),
        reader.readCounter("forkHeight"),
        reader.readBoolean());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(tip).writeLong(parentHeight).writeLong(forkHeight).writeBoolean(isCommitted);
  }
}
