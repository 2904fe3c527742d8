package org.zinnia.consensus.message;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/**
 * A seat's signed announcement of its durable freeze, which other seats can relay. It is no
 * evidence.
 */
public record FreezeNotice(int bank, Signature signature) implements Encodable {
  /** {@code decisionHash} tells two successors of an epoch apart. It is zero in epoch 0. */
  public static byte[] createSignedBytes(Digest chainId, int epoch, Digest decisionHash) {
    return Domain.FREEZE_NOTICE
        .createWriter()
        .write(chainId)
        .writeInt(epoch)
        .write(decisionHash)
        .toBytes();
  }

  static FreezeNotice read(ByteReader reader) {
    int bank = reader.readInt();
    InvalidDataException.require(
        bank >= 0 && bank < Ids.MAXIMUM_BANK_COUNT, "freeze notice has the invalid bank=%d", bank);
    return new FreezeNotice(bank, reader.readSignature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeInt(bank).writeSignature(signature);
  }
}
