package org.zinnia.client.connection;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SignatureVerifier;

/**
 * Remembers the valid signatures that it has seen last. Every reversal of a fork repeats the same
 * certificates and proofs, about 70 signatures with 31 seats. Thread-safe.
 */
public final class CachingVerifier implements SignatureVerifier {
  private static final int MAXIMUM_SIGNATURE_COUNT = 4_096;
  private static final int MAXIMUM_KEY_COUNT = 512;

  private record Signed(PublicKey key, ByteString message, ByteString signature) {}

  private final SignatureVerifier delegate;
  private final Cache<Signed, Boolean> validSignatures =
      CacheBuilder.newBuilder().maximumSize(MAXIMUM_SIGNATURE_COUNT).build();

  /** The check of a culprit's key takes a point multiplication. */
  private final Cache<PublicKey, Boolean> keyVerdicts =
      CacheBuilder.newBuilder().maximumSize(MAXIMUM_KEY_COUNT).build();

  public CachingVerifier(SignatureVerifier delegate) {
    this.delegate = delegate;
  }

  @Override
  public boolean verify(PublicKey key, byte[] message, Signature signature) {
    byte[] signatureBytes = new byte[Signature.LENGTH];
    signature.copyTo(signatureBytes, 0);
    boolean[] results = new boolean[1];
    verifyAll(1, new PublicKey[] {key}, message, message.length, signatureBytes, results);
    return results[0];
  }

  @Override
  public void verifyAll(
      int count,
      PublicKey[] keys,
      byte[] messages,
      int messageLength,
      byte[] signatures,
      boolean[] results) {
    List<Signed> batch =
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    new Signed(
                        keys[index],
                        ByteString.copyFrom(messages, index * messageLength, messageLength),
                        ByteString.copyFrom(
                            signatures, index * Signature.LENGTH, Signature.LENGTH)))
            .toList();
    if (batch.stream().allMatch(signed -> validSignatures.getIfPresent(signed) != null)) {
      Arrays.fill(results, 0, count, true);
      return;
    }
    delegate.verifyAll(count, keys, messages, messageLength, signatures, results);
    IntStream.range(0, count)
        .filter(index -> results[index])
        .forEach(index -> validSignatures.put(batch.get(index), true));
  }

  @Override
  public void registerKey(PublicKey key) {
    delegate.registerKey(key);
  }

  @Override
  public boolean isValidKey(PublicKey key) {
    return keyVerdicts.asMap().computeIfAbsent(key, delegate::isValidKey);
  }
}
