package org.zinnia.protocol.crypto.curve;

import java.math.BigInteger;

/**
 * A mutable point on -x^2 + y^2 = 1 + d x^2 y^2 in extended coordinates: x = X/Z, y = Y/Z and T =
 * XY/Z. A new point is the identity. Not thread-safe.
 *
 * <p>The formulas are those of Hisil, Wong, Carter and Dawson ("Twisted Edwards Curves Revisited",
 * 2008). They are complete on this curve, so Z is never zero. Coordinates are always reduced, and
 * no factor combines more than three reduced elements, as {@link Field} requires.
 *
 * <p>A sum of table entries is in <i>scaled coordinates</i> (X, Y, Z/s, sT), where s^2 = d/2. The
 * formulas then give F/s and G/s, and so scaled outputs, without the factor d. An entry so needs no
 * third element dxy, and fits one cache line.
 */
public final class Point {
  /** An entry is an affine point, packed as the elements y + x and y - x. */
  public static final int ENTRY_WORD_COUNT = 2 * Field.WORD_COUNT;

  static final BigInteger CURVE_D =
      BigInteger.valueOf(-121665).multiply(BigInteger.valueOf(121666).modInverse(Field.MODULUS));

  /** The factor s of the scaled coordinates. */
  public static final BigInteger SCALE =
      new BigInteger("42a98e6d817a9cbb779a5f9ce7daa4a41224e00f2f1f512951dc42f2375eb395", 16);

  private static final long[] TWO_D = Field.createElement(CURVE_D.shiftLeft(1));
  private static final long[] SCALE_ELEMENT = Field.createElement(SCALE);
  private static final long[] INVERSE_SCALE = Field.createElement(SCALE.modInverse(Field.MODULUS));

  public final long[] x = Field.createElement();
  public final long[] y = Field.createElement();
  public final long[] z = Field.createElement();
  public final long[] t = Field.createElement();

  public Point() {
    setIdentity();
  }

  /** The temporaries of point operations, named as in the paper. */
  public static final class Scratch {
    private final long[] a = Field.createElement();
    private final long[] b = Field.createElement();
    private final long[] c = Field.createElement();
    private final long[] e = Field.createElement();
    private final long[] f = Field.createElement();
    private final long[] g = Field.createElement();
    private final long[] h = Field.createElement();
  }

  public void setIdentity() {
    for (int i = 0; i < Field.LIMB_COUNT; i++) {
      x[i] = 0;
      y[i] = i == 0 ? 1 : 0;
      z[i] = y[i];
      t[i] = 0;
    }
  }

  public void copyFrom(Point source) {
    Field.copy(x, source.x);
    Field.copy(y, source.y);
    Field.copy(z, source.z);
    Field.copy(t, source.t);
  }

  public void negate() {
    Field.negate(x, x);
    Field.negate(t, t);
  }

  public void doubleInPlace(Scratch s) {
    startDoubling(s);
    Field.subtract(s.f, s.c, s.g);
    multiplyOutputs(s);
  }

  /** Sets this point to {@code p + q}. Either may be this point. */
  public void setSum(Point p, Point q, Scratch s) {
    Field.subtract(s.a, q.y, q.x);
    Field.add(s.b, q.y, q.x);
    Field.multiply(s.c, q.t, TWO_D);
    Field.multiply(s.g, p.z, q.z);
    Field.add(s.g, s.g, s.g);
    completeAddition(p, s);
  }

  /** Converts this point to scaled coordinates. */
  public void applyScale() {
    Field.multiply(z, z, INVERSE_SCALE);
    Field.multiply(t, t, SCALE_ELEMENT);
  }

  /** Converts this point from scaled coordinates. */
  public void removeScale() {
    Field.multiply(z, z, SCALE_ELEMENT);
    Field.multiply(t, t, INVERSE_SCALE);
  }

  /** Doubles this point, which is in scaled coordinates. */
  public void doubleScaled(Scratch s) {
    startDoubling(s);
    Field.multiply(s.c, s.c, SCALE_ELEMENT);
    Field.multiply(s.g, s.g, INVERSE_SCALE);
    Field.subtract(s.f, s.c, s.g);
    multiplyOutputs(s);
  }

  /**
   * Adds the entry at {@code words[offset]} to this point, which is in scaled coordinates, or
   * subtracts it if {@code signBit} is 1.
   */
  public void addEntry(long[] words, int offset, int signBit, Scratch s) {
    Field.unpack(s.b, words, offset + signBit * Field.WORD_COUNT);
    Field.unpack(s.a, words, offset + (1 - signBit) * Field.WORD_COUNT);
    Field.add(s.h, s.b, s.a);
    Field.subtract(s.e, s.b, s.a);
    Field.multiply(s.c, s.h, s.e);
    Field.add(s.g, z, z);
    completeAddition(this, s);
  }

  /** Writes this point as an entry. {@code zInverse} is 1/Z. */
  public void packEntry(long[] words, int offset, long[] zInverse, Scratch s) {
    Field.add(s.a, y, x);
    Field.subtract(s.b, y, x);
    Field.multiply(s.a, s.a, zInverse);
    Field.multiply(s.b, s.b, zInverse);
    Field.pack(words, offset, s.a);
    Field.pack(words, offset + Field.WORD_COUNT, s.b);
  }

  /** Writes the encoding of RFC 8032 as little-endian words. It takes x and y as if Z were 1. */
  public void encodeAffine(long[] words, int offset) {
    Field.pack(words, offset, x);
    long signBit = words[offset] << (Long.SIZE - 1);
    Field.pack(words, offset, y);
    words[offset + Field.WORD_COUNT - 1] |= signBit;
  }

  /** Sets e, g and h to their final values, and c to 2Z^2. */
  private void startDoubling(Scratch s) {
    Field.square(s.a, x);
    Field.square(s.b, y);
    Field.add(s.c, z, z);
    Field.multiply(s.c, s.c, z);
    Field.add(s.e, x, y);
    Field.square(s.e, s.e);
    Field.add(s.h, s.b, s.a);
    Field.subtract(s.g, s.b, s.a);
    Field.subtract(s.e, s.e, s.h);
  }

  /**
   * Expects Y - X and Y + X of the second operand in a and b, the factor of T in c, and 2 Z1 Z2 in
   * g.
   */
  private void completeAddition(Point p, Scratch s) {
    Field.subtract(s.e, p.y, p.x);
    Field.add(s.h, p.y, p.x);
    Field.multiply(s.c, s.c, p.t);
    Field.multiply(s.a, s.a, s.e);
    Field.multiply(s.b, s.b, s.h);
    Field.subtract(s.f, s.g, s.c);
    Field.add(s.g, s.g, s.c);
    Field.subtract(s.e, s.b, s.a);
    Field.add(s.h, s.b, s.a);
    multiplyOutputs(s);
  }

  private void multiplyOutputs(Scratch s) {
    Field.multiply(x, s.e, s.f);
    Field.multiply(y, s.g, s.h);
    Field.multiply(z, s.f, s.g);
    Field.multiply(t, s.e, s.h);
  }
}
