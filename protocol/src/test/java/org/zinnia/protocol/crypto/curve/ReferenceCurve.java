package org.zinnia.protocol.crypto.curve;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.ZERO;
import static org.zinnia.protocol.crypto.curve.Field.MODULUS;

import java.math.BigInteger;
import java.util.HexFormat;
import java.util.Random;

/** Slow arbitrary-precision counterparts of the curve arithmetic, and operands at its bounds. */
public final class ReferenceCurve {
  private ReferenceCurve() {}

  public record AffinePoint(BigInteger x, BigInteger y) {
    public static final AffinePoint IDENTITY = new AffinePoint(ZERO, ONE);

    public static AffinePoint decode(byte[] encoding) {
      Point point = PointDecoder.decode(encoding);
      return new AffinePoint(evaluateLimbs(point.x), evaluateLimbs(point.y));
    }

    public AffinePoint add(AffinePoint q) {
      BigInteger xx = x.multiply(q.x);
      BigInteger yy = y.multiply(q.y);
      BigInteger product = Point.CURVE_D.multiply(xx).multiply(yy);
      return new AffinePoint(
          divide(x.multiply(q.y).add(y.multiply(q.x)), ONE.add(product)),
          divide(yy.add(xx), ONE.subtract(product)));
    }

    public byte[] encode() {
      return encodeInteger(x.testBit(0) ? y.setBit(255) : y);
    }
  }

  /** Returns {@code multiple} times a point of order 8. */
  public static AffinePoint createTorsionPoint(int multiple) {
    String encoding = "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a";
    var generator = AffinePoint.decode(HexFormat.of().parseHex(encoding));
    var sum = AffinePoint.IDENTITY;
    for (int i = 0; i < multiple; i++) {
      sum = sum.add(generator);
    }
    return sum;
  }

  private static BigInteger divide(BigInteger numerator, BigInteger denominator) {
    return numerator.multiply(denominator.modInverse(MODULUS)).mod(MODULUS);
  }

  public static byte[] encodeInteger(BigInteger value) {
    var bytes = new byte[32];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = value.shiftRight(8 * i).byteValue();
    }
    return bytes;
  }

  public static BigInteger decodeInteger(byte[] bytes, int offset, int length) {
    var bigEndian = new byte[length];
    for (int i = 0; i < length; i++) {
      bigEndian[i] = bytes[offset + length - 1 - i];
    }
    return new BigInteger(1, bigEndian);
  }

  public static BigInteger evaluateLimbs(long[] limbs) {
    BigInteger sum = ZERO;
    for (int i = 0; i < limbs.length; i++) {
      sum = sum.add(BigInteger.valueOf(limbs[i]).shiftLeft(Field.LIMB_BITS * i));
    }
    return sum.mod(MODULUS);
  }

  static BigInteger evaluateWords(long[] words) {
    BigInteger sum = ZERO;
    for (int i = 0; i < words.length; i++) {
      sum = sum.add(new BigInteger(Long.toUnsignedString(words[i])).shiftLeft(Long.SIZE * i));
    }
    return sum;
  }

  /** Returns limbs within {@code limit}, mostly at or near it and often all of one sign. */
  public static long[] createExtremeLimbs(long limit, Random random) {
    int distanceBits = new int[] {0, 3, 30, 51}[random.nextInt(4)];
    int signBits = random.nextBoolean() ? -random.nextInt(2) : random.nextInt();
    var limbs = Field.createElement();
    for (int i = 0; i < limbs.length; i++) {
      long value = limit - random.nextLong(1L << distanceBits);
      limbs[i] = (signBits >> i & 1) == 0 ? value : -value;
    }
    return limbs;
  }
}
