package org.zinnia.protocol.crypto.curve;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Access to little-endian integers stored as bytes or as 64-bit words. */
public final class Words {
  private static final VarHandle LITTLE_ENDIAN =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  public static long readWord(byte[] bytes, int offset) {
    return (long) LITTLE_ENDIAN.get(bytes, offset);
  }

  public static void readWords(long[] out, int outOffset, byte[] bytes, int offset, int wordCount) {
    for (int i = 0; i < wordCount; i++) {
      out[outOffset + i] = readWord(bytes, offset + Long.BYTES * i);
    }
  }

  /**
   * Returns {@code bitCount} bits, fewer than 64, from {@code bitOffset}. The word after the one
   * that holds the first bit must exist.
   */
  static long extractBits(long[] words, int bitOffset, int bitCount) {
    int index = bitOffset >>> 6;
    int shift = bitOffset & 63;
    long bits = (words[index] >>> shift) | (words[index + 1] << 1 << (63 - shift));
    return bits & ((1L << bitCount) - 1);
  }
}
