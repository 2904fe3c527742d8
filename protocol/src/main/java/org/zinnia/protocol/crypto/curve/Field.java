package org.zinnia.protocol.crypto.curve;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * Arithmetic modulo p = 2^255 - 19. An element is five signed limbs in radix 2^51. An output may
 * alias an input.
 *
 * <p><b>Bounds.</b> An element is <i>reduced</i> if every limb has an absolute value below 2^51 +
 * 2^13. Products are reduced. {@link #multiply}, {@link #square} and {@link #pack} accept limbs
 * with an absolute value below 2^53, which covers a sum or difference of three reduced elements:
 *
 * <ul>
 *   <li>The shifted factors are below 2^53 * 2^10 and 2 * 19 * 2^53 * 2^3, so both fit in a long.
 *   <li>The high part of a limb product is at most 2^55. The largest column sum has 5 * 19 of them
 *       and five low parts, which is below 2^62.
 *   <li>The carry out of that column is below 2^11. The top column has 23 high parts, so its carry
 *       times 19 is below 2^13.
 * </ul>
 */
public final class Field {
  public static final BigInteger MODULUS =
      BigInteger.ONE.shiftLeft(255).subtract(BigInteger.valueOf(19));
  public static final int LIMB_COUNT = 5;
  public static final int LIMB_BITS = 51;
  public static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

  /** The number of little-endian 64-bit words in a packed element. */
  public static final int WORD_COUNT = 4;

  // The shifts total 64 - 51, so the two halves of a 128-bit product split it at bit 51.
  private static final int F_SHIFT = 10;
  private static final int G_SHIFT = 3;

  private Field() {}

  public static long[] createElement() {
    return new long[LIMB_COUNT];
  }

  public static long[] createElement(BigInteger value) {
    BigInteger residue = value.mod(MODULUS);
    long[] element = createElement();
    Arrays.setAll(element, i -> residue.shiftRight(LIMB_BITS * i).longValue() & LIMB_MASK);
    return element;
  }

  public static long[][] createElements(int count) {
    return new long[count][LIMB_COUNT];
  }

  public static void copy(long[] out, long[] f) {
    for (int i = 0; i < LIMB_COUNT; i++) {
      out[i] = f[i];
    }
  }

  public static void add(long[] out, long[] f, long[] g) {
    for (int i = 0; i < LIMB_COUNT; i++) {
      out[i] = f[i] + g[i];
    }
  }

  public static void subtract(long[] out, long[] f, long[] g) {
    for (int i = 0; i < LIMB_COUNT; i++) {
      out[i] = f[i] - g[i];
    }
  }

  public static void negate(long[] out, long[] f) {
    for (int i = 0; i < LIMB_COUNT; i++) {
      out[i] = -f[i];
    }
  }

  /** Schoolbook multiplication. A product that passes 2^255 wraps with the factor w = 19 * g. */
  public static void multiply(long[] out, long[] f, long[] g) {
    long f4 = f[4] << F_SHIFT;
    long f3 = f[3] << F_SHIFT;
    long f2 = f[2] << F_SHIFT;
    long f1 = f[1] << F_SHIFT;
    long f0 = f[0] << F_SHIFT;
    long g4 = g[4] << G_SHIFT;
    long g3 = g[3] << G_SHIFT;
    long g2 = g[2] << G_SHIFT;
    long g1 = g[1] << G_SHIFT;
    long g0 = g[0] << G_SHIFT;
    long w1 = 19 * g1;
    long w2 = 19 * g2;
    long w3 = 19 * g3;
    long w4 = 19 * g4;
    long low0 = mulLow(f0, g0) + mulLow(f1, w4) + mulLow(f2, w3) + mulLow(f3, w2) + mulLow(f4, w1);
    long high0 =
        mulHigh(f0, g0) + mulHigh(f1, w4) + mulHigh(f2, w3) + mulHigh(f3, w2) + mulHigh(f4, w1);
    long low1 = mulLow(f0, g1) + mulLow(f1, g0) + mulLow(f2, w4) + mulLow(f3, w3) + mulLow(f4, w2);
    long high1 =
        mulHigh(f0, g1) + mulHigh(f1, g0) + mulHigh(f2, w4) + mulHigh(f3, w3) + mulHigh(f4, w2);
    long low2 = mulLow(f0, g2) + mulLow(f1, g1) + mulLow(f2, g0) + mulLow(f3, w4) + mulLow(f4, w3);
    long high2 =
        mulHigh(f0, g2) + mulHigh(f1, g1) + mulHigh(f2, g0) + mulHigh(f3, w4) + mulHigh(f4, w3);
    long low3 = mulLow(f0, g3) + mulLow(f1, g2) + mulLow(f2, g1) + mulLow(f3, g0) + mulLow(f4, w4);
    long high3 =
        mulHigh(f0, g3) + mulHigh(f1, g2) + mulHigh(f2, g1) + mulHigh(f3, g0) + mulHigh(f4, w4);
    long low4 = mulLow(f0, g4) + mulLow(f1, g3) + mulLow(f2, g2) + mulLow(f3, g1) + mulLow(f4, g0);
    long high4 =
        mulHigh(f0, g4) + mulHigh(f1, g3) + mulHigh(f2, g2) + mulHigh(f3, g1) + mulHigh(f4, g0);
    propagateCarries(
        out, low0 + 19 * high4, low1 + high0, low2 + high1, low3 + high2, low4 + high3);
  }

  public static void square(long[] out, long[] f) {
    long f4 = f[4] << F_SHIFT;
    long f3 = f[3] << F_SHIFT;
    long f2 = f[2] << F_SHIFT;
    long f1 = f[1] << F_SHIFT;
    long f0 = f[0] << F_SHIFT;
    long g4 = f[4] << G_SHIFT;
    long g3 = f[3] << G_SHIFT;
    long g2 = f[2] << G_SHIFT;
    long g1 = f[1] << G_SHIFT;
    long g0 = f[0] << G_SHIFT;
    long w3 = 19 * g3;
    long w4 = 19 * g4;
    long low0 = mulLow(f0, g0) + mulLow(f1, 2 * w4) + mulLow(f2, 2 * w3);
    long high0 = mulHigh(f0, g0) + mulHigh(f1, 2 * w4) + mulHigh(f2, 2 * w3);
    long low1 = mulLow(f0, 2 * g1) + mulLow(f2, 2 * w4) + mulLow(f3, w3);
    long high1 = mulHigh(f0, 2 * g1) + mulHigh(f2, 2 * w4) + mulHigh(f3, w3);
    long low2 = mulLow(f0, 2 * g2) + mulLow(f1, g1) + mulLow(f3, 2 * w4);
    long high2 = mulHigh(f0, 2 * g2) + mulHigh(f1, g1) + mulHigh(f3, 2 * w4);
    long low3 = mulLow(f0, 2 * g3) + mulLow(f1, 2 * g2) + mulLow(f4, w4);
    long high3 = mulHigh(f0, 2 * g3) + mulHigh(f1, 2 * g2) + mulHigh(f4, w4);
    long low4 = mulLow(f0, 2 * g4) + mulLow(f1, 2 * g3) + mulLow(f2, g2);
    long high4 = mulHigh(f0, 2 * g4) + mulHigh(f1, 2 * g3) + mulHigh(f2, g2);
    propagateCarries(
        out, low0 + 19 * high4, low1 + high0, low2 + high1, low3 + high2, low4 + high3);
  }

  private static long mulLow(long shiftedF, long shiftedG) {
    return (shiftedF * shiftedG) >>> (F_SHIFT + G_SHIFT);
  }

  private static long mulHigh(long shiftedF, long shiftedG) {
    return Math.multiplyHigh(shiftedF, shiftedG);
  }

  private static void propagateCarries(long[] out, long c0, long c1, long c2, long c3, long c4) {
    out[4] = (c4 & LIMB_MASK) + (c3 >> LIMB_BITS);
    out[3] = (c3 & LIMB_MASK) + (c2 >> LIMB_BITS);
    out[2] = (c2 & LIMB_MASK) + (c1 >> LIMB_BITS);
    out[1] = (c1 & LIMB_MASK) + (c0 >> LIMB_BITS);
    out[0] = (c0 & LIMB_MASK) + 19 * (c4 >> LIMB_BITS);
  }

  /**
   * Adds {@code value * 2^bitOffset} to {@code out}, for converting from another radix. The caller
   * keeps the sum within the limb bounds.
   */
  static void addShifted(long[] out, long value, int bitOffset) {
    int index = bitOffset / LIMB_BITS;
    int shift = bitOffset % LIMB_BITS;
    long high = value >> (LIMB_BITS - shift);
    out[index] += (value << shift) & LIMB_MASK;
    if (index + 1 < LIMB_COUNT) {
      out[index + 1] += high;
    } else {
      out[0] += 19 * high;
    }
  }

  /** Writes the residue of {@code f} in [0, p) to {@link #WORD_COUNT} words. */
  public static void pack(long[] words, int offset, long[] f) {
    // Adding 8p makes every limb positive. After one carry pass the value is in [0, 2p).
    long h0 = f[0] + 8 * (LIMB_MASK - 18);
    long h1 = f[1] + 8 * LIMB_MASK + (h0 >> LIMB_BITS);
    long h2 = f[2] + 8 * LIMB_MASK + (h1 >> LIMB_BITS);
    long h3 = f[3] + 8 * LIMB_MASK + (h2 >> LIMB_BITS);
    long h4 = f[4] + 8 * LIMB_MASK + (h3 >> LIMB_BITS);
    h0 = (h0 & LIMB_MASK) + 19 * (h4 >> LIMB_BITS);
    h1 &= LIMB_MASK;
    h2 &= LIMB_MASK;
    h3 &= LIMB_MASK;
    h4 &= LIMB_MASK;

    // The value is at least p exactly if adding 19 carries into bit 255, which is then dropped.
    long carry = (h1 + ((h0 + 19) >> LIMB_BITS)) >> LIMB_BITS;
    carry = (h3 + ((h2 + carry) >> LIMB_BITS)) >> LIMB_BITS;
    h0 += 19 * ((h4 + carry) >> LIMB_BITS);
    h1 += h0 >> LIMB_BITS;
    h2 += h1 >> LIMB_BITS;
    h3 += h2 >> LIMB_BITS;
    h4 += h3 >> LIMB_BITS;

    words[offset + 3] = ((h3 & LIMB_MASK) >>> 39) | ((h4 & LIMB_MASK) << 12);
    words[offset + 2] = ((h2 & LIMB_MASK) >>> 26) | (h3 << 25);
    words[offset + 1] = ((h1 & LIMB_MASK) >>> 13) | (h2 << 38);
    words[offset] = (h0 & LIMB_MASK) | (h1 << 51);
  }

  /** Reads {@link #WORD_COUNT} words, ignoring bit 255. */
  public static void unpack(long[] out, long[] words, int offset) {
    long w3 = words[offset + 3];
    long w2 = words[offset + 2];
    long w1 = words[offset + 1];
    long w0 = words[offset];
    out[4] = (w3 >>> 12) & LIMB_MASK;
    out[3] = ((w2 >>> 25) | (w3 << 39)) & LIMB_MASK;
    out[2] = ((w1 >>> 38) | (w2 << 26)) & LIMB_MASK;
    out[1] = ((w0 >>> 51) | (w1 << 13)) & LIMB_MASK;
    out[0] = w0 & LIMB_MASK;
  }
}
