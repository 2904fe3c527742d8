package org.zinnia.consensus.message;

import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.entry.Batch;

/**
 * Stands for the entries of a batch that a {@link SyncMessage.ContentRequest} has offered.
 *
 * @param height that of the block which has the batch
 * @param rowCount how many of the entries that the response has for this block precede the batch
 * @param offerIndex the batch's index in the request's fingerprints
 * @param outcomes one code for each entry of the batch, skipped ones included
 */
@SuppressWarnings("ArrayRecordComponent")
public record BatchReference(long height, int rowCount, int offerIndex, byte[] outcomes)
    implements Encodable {
  /** The most fingerprints in a request, and the most references in a response. */
  public static final int MAXIMUM_COUNT = 4_096;

  static BatchReference read(ByteReader reader) {
    return new BatchReference(
        reader.readCounter("height"),
        reader.readInt("rowCount", EntryPayload.MAXIMUM_ENTRY_COUNT),
        reader.readInt("offerIndex", MAXIMUM_COUNT - 1),
        reader.readSizedBytes("outcomes", Batch.MAXIMUM_ENTRY_COUNT));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(height).writeInt(rowCount).writeInt(offerIndex).writeSizedBytes(outcomes);
  }
}
