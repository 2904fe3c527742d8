package org.zinnia.protocol.crypto.curve;

import java.math.BigInteger;
import java.util.Arrays;

/** Arithmetic modulo the group order L = 2^252 + c. A scalar is four little-endian words. */
public final class Scalars {
  public static final BigInteger ORDER =
      BigInteger.ONE.shiftLeft(252).add(new BigInteger("14def9dea2f79cd65812631a5cf5d3ed", 16));
  public static final int WORD_COUNT = 4;
  public static final int DIGEST_WORD_COUNT = 8;

  /** The length of the scratch array of {@link #reduceDigest}. */
  public static final int SCRATCH_LENGTH = 19;

  // Nine limbs of 28 bits end exactly at 2^252, and c has five limbs.
  public static final int LIMB_BITS = 28;
  public static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
  public static final int LOW_LIMB_COUNT = 9;
  private static final long C0 = getOrderLimb(0);
  private static final long C1 = getOrderLimb(1);
  private static final long C2 = getOrderLimb(2);
  private static final long C3 = getOrderLimb(3);
  private static final long C4 = getOrderLimb(4);
  private static final long[] ORDER_WORDS = new long[WORD_COUNT];

  static {
    Arrays.setAll(ORDER_WORDS, i -> ORDER.shiftRight(Long.SIZE * i).longValue());
  }

  private Scalars() {}

  public static long getOrderLimb(int index) {
    return ORDER.shiftRight(LIMB_BITS * index).longValue() & LIMB_MASK;
  }

  public static boolean isBelowOrder(long[] scalar) {
    for (int i = WORD_COUNT - 1; i >= 0; i--) {
      if (scalar[i] != ORDER_WORDS[i]) {
        return Long.compareUnsigned(scalar[i], ORDER_WORDS[i]) < 0;
      }
    }
    return false;
  }

  /** Adds L to {@code scalar} if it is even. It must be below 2^256 - L. */
  public static void makeOdd(long[] scalar) {
    addMaskedOrder(scalar, (scalar[0] & 1) - 1);
  }

  private static void addMaskedOrder(long[] scalar, long mask) {
    long carry = 0;
    for (int i = 0; i < WORD_COUNT; i++) {
      long a = scalar[i];
      long b = ORDER_WORDS[i] & mask;
      long sum = a + b + carry;
      carry = ((a & b) | ((a | b) & ~sum)) >>> 63;
      scalar[i] = sum;
    }
  }

  /**
   * Writes the residue modulo L of the 512-bit integer at {@code digests[offset]}.
   *
   * <p>Each fold replaces low + high * 2^252 by low - high * c, where c is below 2^125. The value
   * goes from [0, 2^512) to (-2^385, 2^252), then to [0, 2^259), then to (-2^132, 2^252).
   */
  public static void reduceDigest(long[] out, long[] digests, int offset, long[] limbs) {
    // Seven words hold exactly 16 limbs.
    for (int i = 0; i < 16; i++) {
      limbs[i] = Words.extractBits(digests, Long.SIZE * offset + LIMB_BITS * i, LIMB_BITS);
    }
    long topWord = digests[offset + DIGEST_WORD_COUNT - 1];
    limbs[16] = topWord & LIMB_MASK;
    limbs[17] = (topWord >>> LIMB_BITS) & LIMB_MASK;
    limbs[18] = topWord >>> (2 * LIMB_BITS);

    foldHighLimbs(limbs, 10, 13);
    foldHighLimbs(limbs, 5, 9);
    foldHighLimbs(limbs, 1, 9);

    out[0] = limbs[0] | (limbs[1] << 28) | (limbs[2] << 56);
    out[1] = (limbs[2] >>> 8) | (limbs[3] << 20) | (limbs[4] << 48);
    out[2] = (limbs[4] >>> 16) | (limbs[5] << 12) | (limbs[6] << 40);
    out[3] = (limbs[6] >>> 24) | (limbs[7] << 4) | (limbs[8] << 32) | (limbs[9] << 60);
    addMaskedOrder(out, limbs[9] >> 63);
  }

  /**
   * Folds {@code highCount} limbs above 2^252 into the limbs up to {@code topIndex}, which keeps
   * the sign. No limb reaches 2^28 in absolute value, so the accumulator stays below 2^59.
   */
  private static void foldHighLimbs(long[] limbs, int highCount, int topIndex) {
    long h1 = 0;
    long h2 = 0;
    long h3 = 0;
    long h4 = 0;
    long carry = 0;
    for (int i = 0; i <= topIndex; i++) {
      long h0 = i < highCount ? limbs[LOW_LIMB_COUNT + i] : 0;
      long low = i < LOW_LIMB_COUNT ? limbs[i] : 0;
      carry += low - (h0 * C0 + h1 * C1 + h2 * C2 + h3 * C3 + h4 * C4);
      limbs[i] = i == topIndex ? carry : carry & LIMB_MASK;
      carry >>= LIMB_BITS;
      h4 = h3;
      h3 = h2;
      h2 = h1;
      h1 = h0;
    }
  }
}
