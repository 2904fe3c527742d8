package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/**
 * An entry without its epoch and signature. Retries, duplicates and receipts compare this. The
 * identity is ({@code gatewayId}, {@code sequence}); sequence numbers start at 0.
 */
public record EntryContent(int gatewayId, long sequence, Operation operation) implements Encodable {
  public static final int LENGTH = 12 + Operation.LENGTH;

  public static EntryContent read(ByteReader reader) {
    return new EntryContent(reader.readInt(), reader.readLong(), Operation.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeInt(gatewayId).writeLong(sequence).write(operation);
  }

  /** Returns this entry's leaf hash in a block's results tree. */
  public Digest hashResult(Outcome outcome) {
    return Merkle.hashLeaf(new ByteWriter(LENGTH + 1).write(this).write(outcome).toBytes());
  }
}
