package org.zinnia.testbed.cluster;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;

/**
 * Makes valid Ed25519 signatures without curve arithmetic, by using the secret scalar as the nonce.
 * Every signature discloses that scalar, so this is only for test keys, whose seed is public.
 */
final class FixedNonceKey implements SigningKey {
  private static final int SCALAR_LENGTH = 32;
  private static final BigInteger GROUP_ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

  private final PublicKey publicKey;
  private final byte[] point;
  private final BigInteger scalar;

  FixedNonceKey(byte[] seed) {
    publicKey = SoftwareSigningKey.fromSeed(seed).getPublicKey();
    point = publicKey.toBytes();
    // RFC 8032, section 5.1.5.
    byte[] bytes = Arrays.copyOf(createHasher().digest(seed), SCALAR_LENGTH);
    bytes[0] &= (byte) 0xf8;
    bytes[SCALAR_LENGTH - 1] = (byte) ((bytes[SCALAR_LENGTH - 1] & 0x3f) | 0x40);
    scalar = decodeLittleEndian(bytes);
  }

  @Override
  public PublicKey getPublicKey() {
    return publicKey;
  }

  /** With r = a, R is the public key A, and S = r + ka = (k + 1)a. */
  @Override
  public Signature sign(byte[] message) {
    MessageDigest hasher = createHasher();
    hasher.update(point);
    hasher.update(point);
    BigInteger challenge = decodeLittleEndian(hasher.digest(message));
    byte[] response = challenge.add(BigInteger.ONE).multiply(scalar).mod(GROUP_ORDER).toByteArray();
    byte[] signature = Arrays.copyOf(point, Signature.LENGTH);
    for (int index = 0; index < response.length; index++) {
      signature[PublicKey.LENGTH + index] = response[response.length - 1 - index];
    }
    return Signature.of(signature);
  }

  private static BigInteger decodeLittleEndian(byte[] bytes) {
    byte[] reversed = new byte[bytes.length];
    for (int index = 0; index < bytes.length; index++) {
      reversed[index] = bytes[bytes.length - 1 - index];
    }
    return new BigInteger(1, reversed);
  }

  private static MessageDigest createHasher() {
    try {
      return MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the JDK has no SHA-512", exception);
    }
  }
}
