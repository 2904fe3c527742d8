package org.zinnia.transport.stream;

/** Arithmetic in GF(256) modulo the polynomial 0x11d, and the coefficients of the parity code. */
final class GaloisField {
  /** Segments whose sequence numbers differ by less than this have different coefficients. */
  static final int COLUMN_COUNT = 128;

  private static final int[] INVERSES = new int[256];

  static {
    for (int left = 1; left < 256; left++) {
      for (int right = 1; right < 256; right++) {
        int product = 0;
        for (int bit = 7; bit >= 0; bit--) {
          product = (product << 1) ^ ((product >> 7) * 0x11d) ^ (((right >> bit) & 1) * left);
        }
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
    byte[] product = new byte[source.length];
    sumProducts(product, new byte[][] {source}, new int[] {factor});
    addElements(target, product);
  }

  /**
   * Sets {@code sum}, which must be zero, to the sum of each source times its factor. By Horner's
   * rule over the bits of the factors, a source costs four additions on average and no product.
   */
  static void sumProducts(byte[] sum, byte[][] sources, int[] factors) {
    for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
      doubleElements(sum);
      for (int index = 0; index < sources.length; index++) {
        if ((factors[index] >> bit & 1) != 0) {
          addElements(sum, sources[index]);
        }
      }
    }
  }

  private static void addElements(byte[] target, byte[] source) {
    for (int offset = 0; offset < source.length; offset++) {
      target[offset] ^= source[offset];
    }
  }

  private static void doubleElements(byte[] elements) {
    for (int offset = 0; offset < elements.length; offset++) {
      byte element = elements[offset];
      elements[offset] = (byte) ((element + element) ^ ((element >> 7) & 0x1d));
    }
  }
}
