package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.hash.Digest;

/**
 * A signed entry with a sequence number: of an admin identity, or of a gateway in versions 1 to 3.
 * It first executes only in its own epoch. Payment ids are signed in a {@link Group}.
 *
 * @param epoch see {@link Claims#computeEpochField}
 */
public record Entry(int epoch, EntryContent content, Signature signature) implements Encodable {
  /** The encoded length of the epoch and the content, which the signature covers. */
  public static final int UNSIGNED_LENGTH = 4 + EntryContent.LENGTH;

  public static final int LENGTH = UNSIGNED_LENGTH + Signature.LENGTH;

  /** Throws {@link InvalidDataException} if {@code content} has a payment id. */
  public Entry {
    InvalidDataException.require(
        content.id().isSequence(), "an entry outside a group needs a sequence number");
  }

  public static Entry sign(Digest chainId, int epoch, EntryContent content, SigningKey key) {
    return new Entry(epoch, content, key.sign(createSignedBytes(chainId, epoch, content)));
  }

  /** Returns the bytes that precede the first {@link #UNSIGNED_LENGTH} bytes when signing. */
  public static ByteWriter createSigningPrefix(Digest chainId) {
    return Domain.ENTRY.createWriter().write(chainId);
  }

  public static byte[] createSignedBytes(Digest chainId, int epoch, EntryContent content) {
    return createSigningPrefix(chainId).writeInt(epoch).write(content).toBytes();
  }

  public static Entry read(ByteReader reader) {
    int epoch = reader.readInt();
    EntryContent content =
        new EntryContent(reader.readInt(), reader.readLong(), Operation.read(reader));
    return new Entry(epoch, content, reader.readSignature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeInt(epoch).write(content).writeSignature(signature);
  }
}
