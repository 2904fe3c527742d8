package org.zinnia.client.grpc;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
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

  @Override
  public Digest get(int index) {
    return Digest.fromBytes(hashes, Objects.checkIndex(index, size()) * Digest.LENGTH);
  }

  @Override
  public int size() {
    return hashes.length / Digest.LENGTH;
  }
}
