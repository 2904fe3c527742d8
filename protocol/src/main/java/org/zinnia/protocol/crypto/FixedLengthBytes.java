package org.zinnia.protocol.crypto;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An immutable byte string with value equality, ordered as unsigned bytes. */
public abstract sealed class FixedLengthBytes permits PublicKey, Signature {
  /** Never modified and never exposed outside this package. */
  final byte[] bytes;

  private final int hashCode;

  FixedLengthBytes(String typeName, byte[] bytes, int expectedLength) {
    if (bytes.length != expectedLength) {
      throw new IllegalArgumentException(
          "%s has %d bytes, expected %d".formatted(typeName, bytes.length, expectedLength));
    }
    this.bytes = bytes.clone();
    this.hashCode = Arrays.hashCode(this.bytes);
  }

  /** Returns a copy of the encoding. */
  public final byte[] toBytes() {
    return bytes.clone();
  }

  public final void copyTo(byte[] target, int offset) {
    System.arraycopy(bytes, 0, target, offset, bytes.length);
  }

  /** Returns the encoding in lowercase hexadecimal. */
  public final String toHex() {
    return HexFormat.of().formatHex(bytes);
  }

  // The permitted subclasses have different lengths, so equal bytes imply equal classes.
  @Override
  public final boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof FixedLengthBytes that && Arrays.equals(bytes, that.bytes));
  }

  @Override
  public final int hashCode() {
    return hashCode;
  }

  @Override
  public final String toString() {
    return toHex();
  }
}
