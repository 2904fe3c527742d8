package org.zinnia.protocol.crypto;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The mutable arguments of one {@link SignatureVerifier#verifyAll} call. */
final class SignedBatch {
  final PublicKey[] keys;
  final byte[] messages;
  final int messageLength;
  final byte[] signatures;

  private SignedBatch(int count, int messageLength) {
    this.keys = new PublicKey[count];
    this.messages = new byte[count * messageLength];
    this.messageLength = messageLength;
    this.signatures = new byte[count * Signature.LENGTH];
  }

  static byte[] createBytes(int length, Random random) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  static List<SigningKey> createKeys(int count, Random random) {
    return Stream.<SigningKey>generate(() -> SoftwareSigningKey.fromSeed(createBytes(32, random)))
        .limit(count)
        .toList();
  }

  /** Signs random messages with keys drawn uniformly from {@code signingKeys}. */
  static SignedBatch sign(
      List<SigningKey> signingKeys, int count, int messageLength, Random random) {
    var batch = new SignedBatch(count, messageLength);
    for (int i = 0; i < count; i++) {
      SigningKey key = signingKeys.get(random.nextInt(signingKeys.size()));
      byte[] message = createBytes(messageLength, random);
      batch.keys[i] = key.getPublicKey();
      System.arraycopy(message, 0, batch.messages, i * messageLength, messageLength);
      key.sign(message).copyTo(batch.signatures, i * Signature.LENGTH);
    }
    return batch;
  }

  void verifyInto(SignatureVerifier verifier, boolean[] results) {
    verifier.verifyAll(keys.length, keys, messages, messageLength, signatures, results);
  }

  boolean[] verifyWith(SignatureVerifier verifier) {
    var results = new boolean[keys.length];
    verifyInto(verifier, results);
    return results;
  }
}
