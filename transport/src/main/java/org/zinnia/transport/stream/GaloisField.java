package org.zinnia.transport.stream;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Arithmetic in GF(256) modulo the polynomial 0x11d, and the coefficients of the parity code. */
final class GaloisField {
  /** Segments whose sequence numbers differ by less than this have different coefficients. */
  static final int COLUMN_COUNT = 128;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final byte[][] PRODUCTS = new byte[256][256];
  private static final int[] INVERSES = new int[256];

  static {
    for (int left = 1; left < 256; left++) {
      for (int right = 1; right < 256; right++) {
        int product = 0;
        for (int bit = 7; bit >= 0; bit--) {
          product = (product << 1) ^ ((product >> 7) * 0x11d) ^ (((right >> bit) & 1) * left);
        }
        PRODUCTS[left][right] = (byte) product;
        if (product == 1) {
          INVERSES[left] = right;
        }
      }
    }
  }

  private GaloisField() {}

  static int invertElement(int element) {
    return INVERSES[element];
  }

  static int getColumn(long sequence) {
    return (int) sequence & (COLUMN_COUNT - 1);
  }

  /** Returns an element of a Cauchy matrix, of which every square submatrix is regular. */
  static int getCoefficient(int parityIndex, long sequence) {
    return INVERSES[(COLUMN_COUNT | (parityIndex & 0xff)) ^ getColumn(sequence)];
  }

  /** Adds {@code factor} times {@code source} to the start of {@code target}. */
  static void addProduct(byte[] target, byte[] source, int factor) {
    byte[] products = PRODUCTS[factor];
    int wordLimit = source.length & -Long.BYTES;
    for (int bit = 0; bit < Byte.SIZE; bit += 2) {
      addBitPlanes(
          target,
          source,
          wordLimit,
          bit,
          LOW_BITS * (products[1 << bit] & 0xff),
          LOW_BITS * (products[2 << bit] & 0xff));
    }
    for (int offset = wordLimit; offset < source.length; offset++) {
      target[offset] ^= products[source[offset] & 0xff];
    }
  }

  /** Adds the products of two bits of each byte. The loop is short enough for C2 to vectorize. */
  private static void addBitPlanes(
      byte[] target, byte[] source, int limit, int bit, long lowProduct, long highProduct) {
    for (int offset = 0; offset < limit; offset += Long.BYTES) {
      long word = (long) WORDS.get(source, offset) >>> bit;
      long low = word & LOW_BITS;
      long high = (word >>> 1) & LOW_BITS;
      long product = (((low << 8) - low) & lowProduct) ^ (((high << 8) - high) & highProduct);
      WORDS.set(target, offset, (long) WORDS.get(target, offset) ^ product);
    }
  }
}
