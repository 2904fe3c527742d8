package org.zinnia.protocol.crypto;

/** Validates the arguments of {@link SignatureVerifier#verifyAll}. */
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

  private static void checkLength(String name, int length, long minimumLength) {
    if (length < minimumLength) {
      throw new IllegalArgumentException(
          "%s.length=%d is below the required %d".formatted(name, length, minimumLength));
    }
  }
}
