package org.zinnia.protocol.crypto.curve;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * Inverts field elements without allocation, by the division steps of Bernstein and Yang ("Fast
 * constant-time gcd computation and modular inversion", 2019) in variable time. Not thread-safe.
 *
 * <p>The invariants for an input x are d * x = f and e * x = g modulo p. They start from f = p and
 * g = x, and end with g = 0 and f = 1 or -1 after at most 741 steps, which is 25 rounds.
 *
 * <p><b>Bounds.</b> Integers have nine limbs in radix 2^30, the last one signed. A round applies a
 * matrix whose rows have absolute sums of at most 2^30, and divides by 2^30. Thus f and g never
 * exceed p, and d and e grow by at most p in a round, to 26p. Every limb stays below 2^30, and
 * every accumulator below 2^62.
 */
public final class FieldInverter {
  private static final int LIMB_COUNT = 9;
  private static final int LIMB_BITS = 30;
  private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
  private static final int TOP = LIMB_COUNT - 1;
  private static final long[] MODULUS = new long[LIMB_COUNT];

  /** The negated inverse of p modulo 2^30. */
  private static final long MONTGOMERY_FACTOR =
      Field.MODULUS.negate().modInverse(BigInteger.ONE.shiftLeft(LIMB_BITS)).longValue();

  static {
    Arrays.setAll(MODULUS, i -> Field.MODULUS.shiftRight(LIMB_BITS * i).longValue() & LIMB_MASK);
  }

  private final long[] f = new long[LIMB_COUNT];
  private final long[] g = new long[LIMB_COUNT];
  private final long[] d = new long[LIMB_COUNT];
  private final long[] e = new long[LIMB_COUNT];
  private final long[] words = new long[Field.WORD_COUNT + 1];
  private final long[] runningInverse = Field.createElement();

  // The transition matrix of the current round is [[u, v], [q, r]].
  private long u;
  private long v;
  private long q;
  private long r;
  private int delta;

  /**
   * Writes the inverses of the first {@code count} values with one inversion (Montgomery's trick).
   * Returns false, leaving {@code inverses} undefined, if any value is zero.
   */
  public boolean invertAll(long[][] inverses, long[][] values, int count) {
    Field.copy(inverses[0], values[0]);
    for (int i = 1; i < count; i++) {
      Field.multiply(inverses[i], inverses[i - 1], values[i]);
    }
    if (!invert(runningInverse, inverses[count - 1])) {
      return false;
    }
    for (int i = count - 1; i > 0; i--) {
      Field.multiply(inverses[i], runningInverse, inverses[i - 1]);
      Field.multiply(runningInverse, runningInverse, values[i]);
    }
    Field.copy(inverses[0], runningInverse);
    return true;
  }

  /** Writes an inverse whose limbs are below 2^53. Returns false if {@code value} is zero. */
  boolean invert(long[] out, long[] value) {
    Field.pack(words, 0, value);
    for (int i = 0; i < LIMB_COUNT; i++) {
      f[i] = MODULUS[i];
      g[i] = Words.extractBits(words, LIMB_BITS * i, LIMB_BITS);
      d[i] = 0;
      e[i] = i == 0 ? 1 : 0;
    }
    if (isZero(g)) {
      return false;
    }
    delta = 1;
    do {
      computeMatrix();
      applyMatrix(f, g);
      applyMatrix(d, e);
    } while (!isZero(g));

    // At most three limbs of d overlap one limb of out.
    Arrays.fill(out, 0);
    for (int i = 0; i < LIMB_COUNT; i++) {
      Field.addShifted(out, f[TOP] < 0 ? -d[i] : d[i], LIMB_BITS * i);
    }
    return true;
  }

  private static boolean isZero(long[] limbs) {
    long bits = 0;
    for (long limb : limbs) {
      bits |= limb;
    }
    return bits == 0;
  }

  /** Runs 30 division steps, which depend only on the lowest limbs of f and g. */
  private void computeMatrix() {
    long lowF = f[0];
    long lowG = g[0];
    // A row is packed as first + second * 2^32, so that one operation updates both coefficients.
    long rowF = 1;
    long rowG = 1L << 32;
    int stepDelta = delta;
    int remainingSteps = LIMB_BITS;
    while (true) {
      int zeroCount = Long.numberOfTrailingZeros(lowG | (1L << remainingSteps));
      lowG >>= zeroCount;
      rowF <<= zeroCount;
      stepDelta += zeroCount;
      remainingSteps -= zeroCount;
      if (remainingSteps == 0) {
        break;
      }
      // g is odd: (f, g) becomes (g, g - f) if delta is positive, and (f, g + f) otherwise.
      // The condition is unpredictable, so a mask replaces the branch.
      int swapMask = -stepDelta >> 31;
      long nextLowG = lowG + ((lowF ^ swapMask) - swapMask);
      long nextRowG = rowG + ((rowF ^ swapMask) - swapMask);
      lowF ^= (lowF ^ lowG) & swapMask;
      rowF ^= (rowF ^ rowG) & swapMask;
      lowG = nextLowG;
      rowG = nextRowG;
      stepDelta = (stepDelta ^ swapMask) - swapMask;
    }
    delta = stepDelta;
    u = (int) rowF;
    v = (rowF - u) >> 32;
    q = (int) rowG;
    r = (rowG - q) >> 32;
  }

  /**
   * Multiplies the column (a, b) by the matrix and divides by 2^30 modulo p. For (f, g) the
   * division is exact, so the added multiples of p are zero.
   */
  private void applyMatrix(long[] a, long[] b) {
    long sumA = u * a[0] + v * b[0];
    long sumB = q * a[0] + r * b[0];
    long multipleA = (sumA * MONTGOMERY_FACTOR) & LIMB_MASK;
    long multipleB = (sumB * MONTGOMERY_FACTOR) & LIMB_MASK;
    // p = 2^255 - 19 contributes only to the lowest and the top limb.
    sumA = (sumA - 19 * multipleA) >> LIMB_BITS;
    sumB = (sumB - 19 * multipleB) >> LIMB_BITS;
    for (int i = 1; i < TOP; i++) {
      sumA += u * a[i] + v * b[i];
      sumB += q * a[i] + r * b[i];
      a[i - 1] = sumA & LIMB_MASK;
      b[i - 1] = sumB & LIMB_MASK;
      sumA >>= LIMB_BITS;
      sumB >>= LIMB_BITS;
    }
    sumA += u * a[TOP] + v * b[TOP] + (multipleA << (255 - TOP * LIMB_BITS));
    sumB += q * a[TOP] + r * b[TOP] + (multipleB << (255 - TOP * LIMB_BITS));
    a[TOP - 1] = sumA & LIMB_MASK;
    b[TOP - 1] = sumB & LIMB_MASK;
    a[TOP] = sumA >> LIMB_BITS;
    b[TOP] = sumB >> LIMB_BITS;
  }
}
