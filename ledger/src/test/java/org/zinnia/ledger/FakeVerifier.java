package org.zinnia.ledger;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.crypto.FixedKeyVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.hash.Digest;

/** Accepts a hash of the key and the message as a signature, and records its calls. */
final class FakeVerifier implements SignatureVerifier {
  static final PublicKey INVALID_KEY = PublicKey.of(new byte[PublicKey.LENGTH]);

  final List<PublicKey> registeredKeys = new ArrayList<>();
  int signatureCount;
  int callCount;

  static PublicKey createKey(String name) {
    return PublicKey.of(Digest.compute(name.getBytes(StandardCharsets.UTF_8)).encode());
  }

  static Signature signMessage(PublicKey key, byte[] message) {
    Digest digest = Digest.compute(new ByteWriter().writeKey(key).writeBytes(message));
    return Signature.of(Arrays.copyOf(digest.encode(), Signature.LENGTH));
  }

  static SigningKey createSigningKey(PublicKey key) {
    return new SigningKey() {
      @Override
      public PublicKey getPublicKey() {
        return key;
      }

      @Override
      public Signature sign(byte[] message) {
        return signMessage(key, message);
      }
    };
  }

  @Override
  public synchronized boolean verify(PublicKey key, byte[] message, Signature signature) {
    signatureCount++;
    return signMessage(key, message).equals(signature);
  }

  @Override
  public synchronized void verifyAll(
      int count,
      PublicKey[] keys,
      byte[] messages,
      int messageLength,
      byte[] signatures,
      boolean[] results) {
    callCount++;
    SignatureVerifier.super.verifyAll(count, keys, messages, messageLength, signatures, results);
  }

  @Override
  public int getKeyCapacity() {
    return FixedKeyVerifier.DEFAULT_KEY_CAPACITY;
  }

  @Override
  public void registerKey(PublicKey key) {
    registeredKeys.add(key);
  }

  @Override
  public boolean isValidKey(PublicKey key) {
    return !key.equals(INVALID_KEY);
  }
}
