package org.zinnia.storage.payment;

import java.security.SecureRandom;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * A hash function with a secret of this replica, so that no sender can choose colliding keys. Its
 * first step is NH, the almost universal 128-bit product of UMAC. The second mixes that product
 * with the namespace. A collision costs a page read, and changes no result.
 */
record KeyHasher(long highSeed, long lowSeed, long upperSeed, long lowerSeed, long checksumSeed)
    implements Encodable {
  static final int LENGTH = 5 * Long.BYTES;

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  static KeyHasher createRandom() {
    byte[] secret = new byte[LENGTH];
    new SecureRandom().nextBytes(secret);
    return ByteReader.decode(secret, KeyHasher::read);
  }

  static KeyHasher read(ByteReader reader) {
    return new KeyHasher(
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(highSeed).writeLong(lowSeed).writeLong(upperSeed).writeLong(lowerSeed);
    writer.writeLong(checksumSeed);
  }

  /** Returns the hashes of the keys from {@code firstIndex}. */
  long[] hashKeys(KeyList keys, int firstIndex) {
    long[] hashes = new long[keys.getSize() - firstIndex];
    for (int index = 0; index < hashes.length; index++) {
      long high = keys.getHigh(firstIndex + index) + highSeed;
      long low = keys.getLow(firstIndex + index) + lowSeed;
      long upper = Math.multiplyHigh(high, low) ^ upperSeed;
      long lower = (high * low ^ lowerSeed) + GOLDEN_RATIO * keys.getNamespace(firstIndex + index);
      hashes[index] = Math.multiplyHigh(upper, lower) ^ upper * lower;
    }
    return hashes;
  }

  @Override
  public String toString() {
    return "KeyHasher";
  }
}
