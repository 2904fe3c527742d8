package org.zinnia.storage.payment;

import java.security.SecureRandom;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * A hash function with a secret of this replica, so that no sender can choose colliding keys. It is
 * the strongly universal multiply-shift scheme on 128 bits, in which any two keys collide with
 * probability 2^-64, followed by a permutation that removes its linear structure.
 */
record KeyHasher(Factor high, Factor low, Factor namespace, Factor constant) implements Encodable {
  static final int LENGTH = 8 * Long.BYTES;

  record Factor(long upper, long lower) implements Encodable {
    static Factor read(ByteReader reader) {
      return new Factor(reader.readLong(), reader.readLong());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(upper).writeLong(lower);
    }

    /** Returns the upper word of the product modulo 2^128. */
    long multiplyUpper(long value) {
      return upper * value + Math.unsignedMultiplyHigh(lower, value);
    }
  }

  static KeyHasher createRandom() {
    byte[] secret = new byte[LENGTH];
    new SecureRandom().nextBytes(secret);
    return ByteReader.decode(secret, KeyHasher::read);
  }

  static KeyHasher read(ByteReader reader) {
    return new KeyHasher(
        Factor.read(reader), Factor.read(reader), Factor.read(reader), Factor.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(high).write(low).write(namespace).write(constant);
  }

  /**
   * Returns the hashes of the keys from {@code firstIndex}. The carries between the lower words are
   * left out, which raises the probability of a collision only by a small factor.
   */
  long[] hashKeys(KeyList keys, int firstIndex) {
    long[] hashes = new long[keys.getSize() - firstIndex];
    for (int index = 0; index < hashes.length; index++) {
      long hash =
          high.multiplyUpper(keys.getHigh(firstIndex + index))
              + low.multiplyUpper(keys.getLow(firstIndex + index))
              + namespace.multiplyUpper(keys.getNamespace(firstIndex + index))
              + constant.upper;
      hash = (hash ^ hash >>> 30) * 0xbf58476d1ce4e5b9L;
      hash = (hash ^ hash >>> 27) * 0x94d049bb133111ebL;
      hashes[index] = hash ^ hash >>> 31;
    }
    return hashes;
  }

  /** Returns a part of the secret that no hash depends on. */
  long getChecksumSeed() {
    return constant.lower;
  }

  @Override
  public String toString() {
    return "KeyHasher";
  }
}
