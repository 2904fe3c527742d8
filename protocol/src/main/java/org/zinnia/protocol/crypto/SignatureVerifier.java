package org.zinnia.protocol.crypto;

/**
 * Verifies Ed25519 signatures with the cofactorless equation of RFC 8032. Implementations are
 * thread-safe and return the same result for every input.
 */
public interface SignatureVerifier {
  boolean verify(PublicKey key, byte[] message, Signature signature);

  /**
   * Verifies {@code count} signatures independently and writes one result for each.
   *
   * @param messages {@code count} concatenated messages of {@code messageLength} bytes each
   * @param signatures {@code count} concatenated signatures
   */
  default void verifyAll(
      int count,
      PublicKey[] keys,
      byte[] messages,
      int messageLength,
      byte[] signatures,
      boolean[] results) {
    BatchArguments.checkLengths(count, keys, messages, messageLength, signatures, results);
    for (int i = 0; i < count; i++) {
      results[i] = BatchArguments.verifyElement(this, i, keys, messages, messageLength, signatures);
    }
  }

  /** Hints that {@code key} will be used often. Never changes a result. */
  default void registerKey(PublicKey key) {}

  /** Returns for how many keys {@link #registerKey} has an effect. */
  default int getKeyCapacity() {
    return 0;
  }

  /** Returns whether {@code key} is the canonical encoding of a point of prime order. */
  boolean isValidKey(PublicKey key);
}
