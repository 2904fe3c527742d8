package org.zinnia.protocol.crypto;

import java.util.Arrays;

/** Validates and slices the arguments of {@link SignatureVerifier#verifyAll}. */
final class BatchArguments {
  private BatchArguments() {}

  static void checkLengths(
      int count,
      PublicKey[] keys,
      byte[] messages,
      int messageLength,
      byte[] signatures,
      boolean[] results) {
    if (count < 0 || messageLength < 0) {
      throw new IllegalArgumentException(
          "count=%d and messageLength=%d must not be negative".formatted(count, messageLength));
    }
    checkLength("keys", keys.length, count);
    checkLength("messages", messages.length, (long) count * messageLength);
    checkLength("signatures", signatures.length, (long) count * Signature.LENGTH);
    checkLength("results", results.length, count);
  }

  /** Verifies only the signature at {@code index}. */
  static boolean verifyElement(
      SignatureVerifier verifier,
      int index,
      PublicKey[] keys,
      byte[] messages,
      int messageLength,
      byte[] signatures) {
    byte[] message =
        Arrays.copyOfRange(messages, index * messageLength, (index + 1) * messageLength);
    byte[] signature =
        Arrays.copyOfRange(signatures, index * Signature.LENGTH, (index + 1) * Signature.LENGTH);
    return verifier.verify(keys[index], message, Signature.of(signature));
  }

  private static void checkLength(String name, int length, long minimumLength) {
    if (length < minimumLength) {
      throw new IllegalArgumentException(
          "%s.length=%d is below the required %d".formatted(name, length, minimumLength));
    }
  }
}
