package org.zinnia.protocol.crypto;

import java.util.Arrays;
import java.util.HexFormat;

/** An encoded Ed25519 public key. {@link SignatureVerifier#isValidKey} checks the encoding. */
public final class PublicKey extends FixedLengthBytes implements Comparable<PublicKey> {
  public static final int LENGTH = 32;

  /**
   * A {@link FixedKeyVerifier}'s cache id and the address of its table for this key, or 0. It saves
   * a map lookup.
   */
  volatile long cachedTable;

  private PublicKey(byte[] bytes) {
    super("public key", bytes, LENGTH);
  }

  /** Copies {@code bytes}. Only the length is checked. */
  public static PublicKey of(byte[] bytes) {
    return new PublicKey(bytes);
  }

  public static PublicKey fromHex(String hex) {
    return of(HexFormat.of().parseHex(hex));
  }

  @Override
  public int compareTo(PublicKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }
}
