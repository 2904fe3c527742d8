package org.zinnia.protocol.chain;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

public record BlockId(long height, Digest hash) implements Encodable {
  public static BlockId read(ByteReader reader) {
    return new BlockId(reader.readCounter("height"), Digest.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(height).write(hash);
  }

  /** Returns this block's leaf hash in the history tree, where its index is its height. */
  public Digest hashHistoryLeaf() {
    return Merkle.hashLeaf(encode());
  }
}
