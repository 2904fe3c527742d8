package org.zinnia.protocol.crypto;

import java.util.Arrays;
import java.util.function.Supplier;
import org.zinnia.protocol.crypto.FixedKeyVerifier.TableSize;
import org.zinnia.protocol.crypto.fixedkey.SignatureBatch;

/** Compares one kernel with the library on valid and corrupted signatures. Not thread-safe. */
final class SelfTest {
  /** Includes several lane groups, and a group that divides its signatures between lanes. */
  private static final int SIGNATURE_COUNT = 11;

  private static final int MESSAGE_LENGTH = 95;

  private final FixedKeyVerifier verifier;
  private final PublicKey[] keys = new PublicKey[SIGNATURE_COUNT];
  private final byte[] messages = new byte[SIGNATURE_COUNT * MESSAGE_LENGTH];
  private final byte[] signatures = new byte[SIGNATURE_COUNT * Signature.LENGTH];
  private final boolean[] expectedResults = new boolean[SIGNATURE_COUNT];

  SelfTest(TableSize tableSize, Supplier<SignatureBatch> batchSource) {
    verifier = new FixedKeyVerifier(tableSize, 1, batchSource);
    SigningKey signingKey = SoftwareSigningKey.fromSeed(new byte[SoftwareSigningKey.SEED_LENGTH]);
    verifier.registerKey(signingKey.getPublicKey());
    if (verifier.getRegisteredKeyCount() != 1) {
      throw new IllegalStateException("self-test rejected valid key " + signingKey.getPublicKey());
    }
    Arrays.fill(keys, signingKey.getPublicKey());
    for (int i = 0; i < SIGNATURE_COUNT; i++) {
      byte[] message = new byte[MESSAGE_LENGTH];
      Arrays.fill(message, (byte) i);
      System.arraycopy(message, 0, messages, i * MESSAGE_LENGTH, MESSAGE_LENGTH);
      signingKey.sign(message).copyTo(signatures, i * Signature.LENGTH);
    }
    // Corrupt the sign bit of one R, the lowest bit of one S, and one message.
    signatures[Signature.LENGTH + 31] ^= (byte) 0x80;
    signatures[4 * Signature.LENGTH + 32] ^= 1;
    messages[9 * MESSAGE_LENGTH] ^= 1;
    LibraryVerifier.INSTANCE.verifyAll(
        SIGNATURE_COUNT, keys, messages, MESSAGE_LENGTH, signatures, expectedResults);
  }

  /** Makes the following runs use an enlarged table. */
  SelfTest enlargeTable() {
    verifier.enlargeTablesUntested(1, Long.MAX_VALUE);
    return this;
  }

  /** Returns the elapsed nanoseconds, or throws {@link IllegalStateException} on a mismatch. */
  long run() {
    boolean[] results = new boolean[SIGNATURE_COUNT];
    long startNanos = System.nanoTime();
    verifier.verifyAll(SIGNATURE_COUNT, keys, messages, MESSAGE_LENGTH, signatures, results);
    long elapsedNanos = System.nanoTime() - startNanos;
    if (!Arrays.equals(results, expectedResults)) {
      throw new IllegalStateException(
          "signature self-test failed: results=%s, expected=%s"
              .formatted(Arrays.toString(results), Arrays.toString(expectedResults)));
    }
    return elapsedNanos;
  }
}
