package org.zinnia.storage.payment;

import java.security.SecureRandom;

/** SipHash-1-3 with a secret of this replica, so that no sender can choose colliding keys. */
record KeyHasher(long secret0, long secret1) {
  private static final long MESSAGE_BYTES = 18;

  static KeyHasher createRandom() {
    SecureRandom random = new SecureRandom();
    return new KeyHasher(random.nextLong(), random.nextLong());
  }

  long hashKey(KeyList keys, int index) {
    long v0 = secret0 ^ 0x736f6d6570736575L;
    long v1 = secret1 ^ 0x646f72616e646f6dL;
    long v2 = secret0 ^ 0x6c7967656e657261L;
    long v3 = secret1 ^ 0x7465646279746573L;
    long word = keys.getHigh(index);
    long nextWord = keys.getLow(index);
    long lastWord = MESSAGE_BYTES << 56 | keys.getNamespace(index);
    // Three rounds compress the words, and three finalize.
    for (int round = 0; round < 6; round++) {
      v2 ^= round == 3 ? 0xff : 0;
      v3 ^= word;
      v0 += v1;
      v2 += v3;
      v1 = Long.rotateLeft(v1, 13) ^ v0;
      v3 = Long.rotateLeft(v3, 16) ^ v2;
      v0 = Long.rotateLeft(v0, 32) + v3;
      v2 += v1;
      v1 = Long.rotateLeft(v1, 17) ^ v2;
      v3 = Long.rotateLeft(v3, 21) ^ v0;
      v2 = Long.rotateLeft(v2, 32);
      v0 ^= word;
      word = nextWord;
      nextWord = lastWord;
      lastWord = 0;
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }

  /** Returns the hashes of the keys from {@code firstIndex}. */
  long[] hashKeys(KeyList keys, int firstIndex) {
    long[] hashes = new long[keys.getSize() - firstIndex];
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] = hashKey(keys, firstIndex + index);
    }
    return hashes;
  }

  @Override
  public String toString() {
    return "KeyHasher";
  }
}
