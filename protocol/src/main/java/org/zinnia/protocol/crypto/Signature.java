package org.zinnia.protocol.crypto;

import java.util.Arrays;
import java.util.HexFormat;

/** An encoded Ed25519 signature: the point R followed by the scalar S. */
public final class Signature extends FixedLengthBytes implements Comparable<Signature> {
  public static final int LENGTH = 64;

  private Signature(byte[] bytes) {
    super("signature", bytes, LENGTH);
  }

  /** Copies {@code bytes}. Only the length is checked. */
  public static Signature of(byte[] bytes) {
    return new Signature(bytes);
  }

  public static Signature fromHex(String hex) {
    return of(HexFormat.of().parseHex(hex));
  }

  @Override
  public int compareTo(Signature other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }
}
