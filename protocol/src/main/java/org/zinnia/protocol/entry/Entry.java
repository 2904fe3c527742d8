package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.hash.Digest;

/**
 * A signed log entry. It first executes only in its own epoch.
 *
 * @param epoch see {@link Claims#computeEpochField}
 */
public record Entry(int epoch, EntryContent content, Signature signature) implements Encodable {
  /** The encoded length of the epoch and the content, which the signature covers. */
  public static final int UNSIGNED_LENGTH = 4 + EntryContent.LENGTH;

  public static final int LENGTH = UNSIGNED_LENGTH + Signature.LENGTH;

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
    return new Entry(reader.readInt(), EntryContent.read(reader), reader.readSignature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeInt(epoch).write(content).writeSignature(signature);
  }
}
