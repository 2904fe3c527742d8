package org.zinnia.simulator.world;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.hash.Digest;

/**
 * A signature scheme that costs one pass of a 64-bit hash. Anyone could forge it; simulated parties
 * sign only through the keys that they hold.
 */
public final class FakeSignatures implements SignatureVerifier {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private record FakeKey(PublicKey publicKey) implements SigningKey {
    @Override
    public PublicKey getPublicKey() {
      return publicKey;
    }

    @Override
    public Signature sign(byte[] message) {
      byte[] signature = new byte[Signature.LENGTH];
      LONG_VIEW.set(signature, 0, hashBytes(publicKey.hashCode(), message));
      return Signature.of(signature);
    }
  }

  /** Equal names give equal keys. */
  public static SigningKey createKey(String name) {
    return new FakeKey(
        PublicKey.of(Digest.compute(name.getBytes(StandardCharsets.UTF_8)).encode()));
  }

  /** Only for a party that holds this key. */
  public static SigningKey toSigningKey(PublicKey key) {
    return new FakeKey(key);
  }

  @Override
  public boolean verify(PublicKey key, byte[] message, Signature signature) {
    Signature first = new FakeKey(key).sign(message);
    return first.equals(signature) || createSecondSignature(first).equals(signature);
  }

  /** Returns the other valid signature of the same message, as another Ed25519 nonce gives one. */
  public static Signature createSecondSignature(Signature first) {
    byte[] signature = new ByteWriter().writeSignature(first).toBytes();
    System.arraycopy(signature, 0, signature, Long.BYTES, Long.BYTES);
    return Signature.of(signature);
  }

  @Override
  public boolean isValidKey(PublicKey key) {
    return true;
  }

  private static long hashBytes(long seed, byte[] bytes) {
    long hash = mixBits(seed + ((long) bytes.length << 32));
    int offset = 0;
    for (; offset + Long.BYTES <= bytes.length; offset += Long.BYTES) {
      hash = mixBits(hash ^ (long) LONG_VIEW.get(bytes, offset));
    }
    for (; offset < bytes.length; offset++) {
      hash = mixBits(hash ^ bytes[offset]);
    }
    return hash;
  }

  private static long mixBits(long value) {
    long product = (value + 1) * 0x9e3779b97f4a7c15L;
    return product ^ (product >>> 29);
  }
}
