package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/** An entry without its epoch, horizon and signature. A receipt certifies this. */
public record EntryContent(int gatewayId, EntryId id, Operation operation) implements Encodable {
  /** The encoded length with a sequence number. */
  public static final int LENGTH = 4 + 8 + Operation.LENGTH;

  /** The encoded length with a payment id. */
  public static final int PAYMENT_LENGTH = 4 + EntryId.LENGTH + Operation.LENGTH;

  /** This bit of the encoded gateway id marks a payment id. No registered gateway has it. */
  static final int PAYMENT_MARK = Integer.MIN_VALUE;

  public EntryContent(int gatewayId, long sequence, Operation operation) {
    this(gatewayId, EntryId.ofSequence(sequence), operation);
  }

  public static EntryContent read(ByteReader reader) {
    int markedId = reader.readInt();
    if ((markedId & PAYMENT_MARK) == 0) {
      return new EntryContent(markedId, reader.readLong(), Operation.read(reader));
    }
    EntryId id = EntryId.read(reader);
    InvalidDataException.require(!id.isSequence(), "a payment id must not start with 8 zero bytes");
    return new EntryContent(markedId & ~PAYMENT_MARK, id, Operation.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    if (id.isSequence()) {
      writer.writeInt(gatewayId).writeLong(id.low());
    } else {
      writer.writeInt(gatewayId | PAYMENT_MARK).write(id);
    }
    writer.write(operation);
  }

  /** Throws {@link IllegalStateException} if the entry has a payment id. */
  public long sequence() {
    return id.getSequence();
  }

  public EntryKey getKey() {
    return EntryKey.of(gatewayId, id);
  }

  /** Returns whether both have the same key and operation. Their gateways can differ. */
  public boolean isSamePayment(EntryContent other) {
    return getKey().equals(other.getKey()) && operation.equals(other.operation);
  }

  /** Returns this entry's leaf hash in a block's results tree. */
  public Digest hashResult(Outcome outcome) {
    return Merkle.hashLeaf(
        new ByteWriter(PAYMENT_LENGTH + 1).write(this).write(outcome).toBuffer());
  }
}
