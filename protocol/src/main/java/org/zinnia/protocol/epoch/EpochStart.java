package org.zinnia.protocol.epoch;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;

/**
 * Names the epoch records before {@code epoch}, which a document omits.
 *
 * @param recordsHash a hash chain over the chain id and the decision blocks of those records
 */
public record EpochStart(int epoch, Digest recordsHash) implements Encodable {
  public EpochStart {
    InvalidDataException.require(epoch > 0, "epoch=%d must be positive", epoch);
  }

  public static EpochStart read(ByteReader reader) {
    return new EpochStart(reader.readEpoch(), Digest.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeInt(epoch).write(recordsHash);
  }
}
