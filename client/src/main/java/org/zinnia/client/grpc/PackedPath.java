package org.zinnia.client.grpc;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/** A Merkle path as concatenated hashes. It takes two thirds of the memory of a list of objects. */
final class PackedPath extends AbstractList<Digest> implements RandomAccess {
  private final byte[] hashes;

  PackedPath(byte[] hashes) {
    if (hashes.length % Digest.LENGTH != 0
        || hashes.length > Merkle.MAXIMUM_PATH_LENGTH * Digest.LENGTH) {
      throw new InvalidDataException("a Merkle path cannot have " + hashes.length + " bytes");
    }
    this.hashes = hashes;
  }

  static PackedPath copyOf(List<Digest> path) {
    ByteWriter hashes = new ByteWriter(path.size() * Digest.LENGTH);
    for (int index = 0, size = path.size(); index < size; index++) {
      hashes.write(path.get(index));
    }
    return new PackedPath(hashes.toBytes());
  }

  @Override
  public Digest get(int index) {
    return Digest.fromBytes(hashes, Objects.checkIndex(index, size()) * Digest.LENGTH);
  }

  @Override
  public int size() {
    return hashes.length / Digest.LENGTH;
  }
}
