package org.zinnia.protocol.crypto.curve;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes points as in RFC 8032, section 5.1.3, and checks their order. */
public final class PointDecoder {
  private static final long[] ZERO = Field.createElement();
  private static final long[] ONE = Field.createElement(BigInteger.ONE);
  private static final long[] CURVE_D = Field.createElement(Point.CURVE_D);
  private static final long[] SQRT_MINUS_ONE =
      Field.createElement(BigInteger.TWO.modPow(Field.MODULUS.shiftRight(2), Field.MODULUS));

  private PointDecoder() {}

  public static Point createBasePoint() {
    return Objects.requireNonNull(decode(HexFormat.of().parseHex("58" + "66".repeat(31))));
  }

  /** Returns the point, or null unless the encoding is canonical and the point has order L. */
  public static @Nullable Point decodePrimeOrder(byte[] encoding) {
    Point point = decode(encoding);
    if (point == null || isIdentity(point)) {
      return null;
    }
    Point multiple = new Point();
    Point.Scratch scratch = new Point.Scratch();
    for (int bit = Scalars.ORDER.bitLength() - 1; bit >= 0; bit--) {
      multiple.doubleInPlace(scratch);
      if (Scalars.ORDER.testBit(bit)) {
        multiple.setSum(multiple, point, scratch);
      }
    }
    return isIdentity(multiple) ? point : null;
  }

  /** Returns the point, or null unless the 32 bytes are the canonical encoding of a point. */
  static @Nullable Point decode(byte[] encoding) {
    long[] words = new long[Field.WORD_COUNT];
    Words.readWords(words, 0, encoding, 0, Field.WORD_COUNT);
    long signBit = words[3] >>> 63;
    words[3] &= Long.MAX_VALUE;
    Point point = new Point();
    Field.unpack(point.y, words, 0);
    if (!Arrays.equals(words, pack(point.y)) || !recoverX(point.x, point.y)) {
      return null;
    }
    if ((pack(point.x)[0] & 1) != signBit) {
      if (areEqual(point.x, ZERO)) {
        return null;
      }
      Field.negate(point.x, point.x);
    }
    Field.multiply(point.t, point.x, point.y);
    return point;
  }

  /** Solves x^2 = u/v, where u = y^2 - 1 and v = dy^2 + 1. Returns false if there is no root. */
  private static boolean recoverX(long[] x, long[] y) {
    long[] u = computeProduct(y, y);
    long[] v = computeProduct(u, CURVE_D);
    Field.subtract(u, u, ONE);
    Field.add(v, v, ONE);
    Field.multiply(x, u, computeRootPower(computeProduct(u, v)));
    if (!areEqual(squareAndMultiply(x, 1, v), u)) {
      Field.multiply(x, x, SQRT_MINUS_ONE);
    }
    return areEqual(squareAndMultiply(x, 1, v), u);
  }

  /** Returns f^((p - 5)/8) = f^(2^252 - 3). The variable onesN holds f^(2^N - 1). */
  private static long[] computeRootPower(long[] f) {
    long[] ones2 = squareAndMultiply(f, 1, f);
    long[] ones5 = squareAndMultiply(squareAndMultiply(ones2, 2, ones2), 1, f);
    long[] ones10 = squareAndMultiply(ones5, 5, ones5);
    long[] ones25 = squareAndMultiply(squareAndMultiply(ones10, 10, ones10), 5, ones5);
    long[] ones50 = squareAndMultiply(ones25, 25, ones25);
    long[] ones100 = squareAndMultiply(ones50, 50, ones50);
    long[] ones250 = squareAndMultiply(squareAndMultiply(ones100, 100, ones100), 50, ones50);
    return squareAndMultiply(ones250, 2, f);
  }

  private static long[] squareAndMultiply(long[] f, int squareCount, long[] g) {
    long[] power = f.clone();
    for (int i = 0; i < squareCount; i++) {
      Field.square(power, power);
    }
    return computeProduct(power, g);
  }

  private static long[] computeProduct(long[] f, long[] g) {
    long[] product = Field.createElement();
    Field.multiply(product, f, g);
    return product;
  }

  private static boolean isIdentity(Point point) {
    return areEqual(point.x, ZERO) && areEqual(point.y, point.z);
  }

  private static boolean areEqual(long[] f, long[] g) {
    return Arrays.equals(pack(f), pack(g));
  }

  private static long[] pack(long[] f) {
    long[] words = new long[Field.WORD_COUNT];
    Field.pack(words, 0, f);
    return words;
  }
}
