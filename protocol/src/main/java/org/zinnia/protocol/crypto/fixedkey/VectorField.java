package org.zinnia.protocol.crypto.fixedkey;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.L2D;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ROL;
import static org.zinnia.protocol.crypto.curve.Field.LIMB_BITS;
import static org.zinnia.protocol.crypto.curve.Field.LIMB_COUNT;
import static org.zinnia.protocol.crypto.curve.Field.LIMB_MASK;

import java.util.stream.LongStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import org.zinnia.protocol.crypto.curve.Field;

/**
 * Exact arithmetic modulo 2^255 - 19 on one {@link Field} element in each vector lane. Each limb is
 * one vector. Operands are offsets into an array {@code r}, and an output may alias an input.
 *
 * <p>The Vector API has no multiplication that returns the high half of a product. {@link
 * #multiply} therefore computes each 111-bit column sum twice: modulo 2^64 with integers, and
 * approximately with doubles. The error of the estimate is below 2^63, so together they give the
 * exact sum.
 *
 * <p><b>Bounds.</b> An element has <i>magnitude</i> m if no limb exceeds m * (2^51 + 2^17) in
 * absolute value. Products and unpacked elements have limbs in (-2^17, 2^51 + 2^17), so they and
 * their differences have magnitude 1, and their sums magnitude 2. {@link #multiply} accepts
 * magnitudes 3 and 2, in either order. <b>Larger operands give wrong results without an error.</b>
 * The figures below are rounded up.
 *
 * <ol>
 *   <li>A column sum S has the weight of at most 1 + 4 * 19 = 77 limb products, so |S| is below 463
 *       * 2^102. This is less than 2^111 - 2^63, so an accumulator that starts at 1.5 * 2^112 keeps
 *       its exponent. Its fraction bits then hold an integer H with H * 2^60 close to S.
 *   <li>In units of 2^60, the five FMA roundings add an error of at most 2.5. Limbs are converted
 *       with an error of at most 3, which adds 77 * 3 * (3 + 2) * 2^-9 = 2.26. Rounding 19 * b adds
 *       0.23. Thus L = S - H * 2^60 is below 5 units and can be computed modulo 2^64.
 *   <li>H * 2^9 moves to the next column. It is below 0.91 units. From the top column, which has
 *       weight 5, it is multiplied by 19 and is below 1.12 units. The sums stay below 8 units.
 *   <li>Each carry is below 2^12, and the top carry times 19 is below 2^17.
 * </ol>
 *
 * <p><b>Compilation.</b> A vector that crosses a call which C2 does not inline is allocated on the
 * heap. Keep one operation in each method, and check the allocation figure of the benchmark after
 * any change.
 */
final class VectorField {
  static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Double> DOUBLE_SPECIES = SPECIES.withLanes(double.class);

  static final int LANES = SPECIES.length();
  static final int ELEMENT_SIZE = LIMB_COUNT * LANES;

  /**
   * Of the x86 instruction sets, only AVX-512 multiplies longs, converts them to doubles and shifts
   * them with their sign. C2 emulates each of these with several instructions.
   */
  private static final boolean HAS_LONG_OPERATIONS = SPECIES.vectorBitSize() >= 512;

  /** Without those operations, each limb's double is scaled by 2^-54, which changes no rounding. */
  private static final double BIAS = HAS_LONG_OPERATIONS ? 0x1.8p112 : 0x1.8p4;

  private static final long BIAS_BITS = Double.doubleToRawLongBits(BIAS);

  /** The two highest bits of this value are 0, and consecutive doubles differ by 4 * 2^-54. */
  private static final double ORIGIN = 1.5;

  private static final long ORIGIN_OFFSET = Double.doubleToRawLongBits(ORIGIN) << 2;
  private static final long LOW_HALF = 0xffff_ffffL;

  /** The even positions of two concatenated vectors, followed by the odd positions. */
  private static final long[] UNZIP_INDEXES =
      LongStream.range(0, 2L * LANES).map(i -> 2 * (i % LANES) + i / LANES).toArray();

  private VectorField() {}

  /** The doubles a, b and c approximate the limbs f, g and 19 * g. */
  static void multiply(long[] r, int out, int f, int g) {
    LongVector f0 = LongVector.fromArray(SPECIES, r, f);
    LongVector f1 = LongVector.fromArray(SPECIES, r, f + LANES);
    LongVector f2 = LongVector.fromArray(SPECIES, r, f + 2 * LANES);
    LongVector f3 = LongVector.fromArray(SPECIES, r, f + 3 * LANES);
    LongVector f4 = LongVector.fromArray(SPECIES, r, f + 4 * LANES);
    LongVector g0 = LongVector.fromArray(SPECIES, r, g);
    LongVector g1 = LongVector.fromArray(SPECIES, r, g + LANES);
    LongVector g2 = LongVector.fromArray(SPECIES, r, g + 2 * LANES);
    LongVector g3 = LongVector.fromArray(SPECIES, r, g + 3 * LANES);
    LongVector g4 = LongVector.fromArray(SPECIES, r, g + 4 * LANES);

    DoubleVector a0, a1, a2, a3, a4, b0, b1, b2, b3, b4;
    if (HAS_LONG_OPERATIONS) {
      a0 = (DoubleVector) f0.convert(L2D, 0);
      a1 = (DoubleVector) f1.convert(L2D, 0);
      a2 = (DoubleVector) f2.convert(L2D, 0);
      a3 = (DoubleVector) f3.convert(L2D, 0);
      a4 = (DoubleVector) f4.convert(L2D, 0);
      b0 = (DoubleVector) g0.convert(L2D, 0);
      b1 = (DoubleVector) g1.convert(L2D, 0);
      b2 = (DoubleVector) g2.convert(L2D, 0);
      b3 = (DoubleVector) g3.convert(L2D, 0);
      b4 = (DoubleVector) g4.convert(L2D, 0);
    } else {
      // The limb without its two lowest bits is added to the fraction of ORIGIN.
      a0 = f0.add(ORIGIN_OFFSET).lanewise(LSHR, 2).reinterpretAsDoubles().sub(ORIGIN);
      a1 = f1.add(ORIGIN_OFFSET).lanewise(LSHR, 2).reinterpretAsDoubles().sub(ORIGIN);
      a2 = f2.add(ORIGIN_OFFSET).lanewise(LSHR, 2).reinterpretAsDoubles().sub(ORIGIN);
      a3 = f3.add(ORIGIN_OFFSET).lanewise(LSHR, 2).reinterpretAsDoubles().sub(ORIGIN);
      a4 = f4.add(ORIGIN_OFFSET).lanewise(LSHR, 2).reinterpretAsDoubles().sub(ORIGIN);
      b0 = g0.add(ORIGIN_OFFSET).lanewise(LSHR, 2).reinterpretAsDoubles().sub(ORIGIN);
      b1 = g1.add(ORIGIN_OFFSET).lanewise(LSHR, 2).reinterpretAsDoubles().sub(ORIGIN);
      b2 = g2.add(ORIGIN_OFFSET).lanewise(LSHR, 2).reinterpretAsDoubles().sub(ORIGIN);
      b3 = g3.add(ORIGIN_OFFSET).lanewise(LSHR, 2).reinterpretAsDoubles().sub(ORIGIN);
      b4 = g4.add(ORIGIN_OFFSET).lanewise(LSHR, 2).reinterpretAsDoubles().sub(ORIGIN);
    }
    DoubleVector c1 = b1.mul(19);
    DoubleVector c2 = b2.mul(19);
    DoubleVector c3 = b3.mul(19);
    DoubleVector c4 = b4.mul(19);
    DoubleVector bias = DoubleVector.broadcast(DOUBLE_SPECIES, BIAS);
    DoubleVector estimate0 = a4.fma(c1, a3.fma(c2, a2.fma(c3, a1.fma(c4, a0.fma(b0, bias)))));
    DoubleVector estimate1 = a4.fma(c2, a3.fma(c3, a2.fma(c4, a1.fma(b0, a0.fma(b1, bias)))));
    DoubleVector estimate2 = a4.fma(c3, a3.fma(c4, a2.fma(b0, a1.fma(b1, a0.fma(b2, bias)))));
    DoubleVector estimate3 = a4.fma(c4, a3.fma(b0, a2.fma(b1, a1.fma(b2, a0.fma(b3, bias)))));
    DoubleVector estimate4 = a4.fma(b0, a3.fma(b1, a2.fma(b2, a1.fma(b3, a0.fma(b4, bias)))));
    LongVector high0 = estimate0.reinterpretAsLongs().sub(BIAS_BITS);
    LongVector high1 = estimate1.reinterpretAsLongs().sub(BIAS_BITS);
    LongVector high2 = estimate2.reinterpretAsLongs().sub(BIAS_BITS);
    LongVector high3 = estimate3.reinterpretAsLongs().sub(BIAS_BITS);
    LongVector high4 = estimate4.reinterpretAsLongs().sub(BIAS_BITS);

    LongVector low0, low1, low2, low3, low4;
    if (HAS_LONG_OPERATIONS) {
      LongVector w1 = g1.mul(19);
      LongVector w2 = g2.mul(19);
      LongVector w3 = g3.mul(19);
      LongVector w4 = g4.mul(19);
      low0 = f0.mul(g0).add(f1.mul(w4)).add(f2.mul(w3)).add(f3.mul(w2)).add(f4.mul(w1));
      low1 = f0.mul(g1).add(f1.mul(g0)).add(f2.mul(w4)).add(f3.mul(w3)).add(f4.mul(w2));
      low2 = f0.mul(g2).add(f1.mul(g1)).add(f2.mul(g0)).add(f3.mul(w4)).add(f4.mul(w3));
      low3 = f0.mul(g3).add(f1.mul(g2)).add(f2.mul(g1)).add(f3.mul(g0)).add(f4.mul(w4));
      low4 = f0.mul(g4).add(f1.mul(g3)).add(f2.mul(g2)).add(f3.mul(g1)).add(f4.mul(g0));
    } else {
      // Modulo 2^64, f * g is the product of the low halves p and q, plus 2^32 times the two mixed
      // products. One multiplication of the ints m and n gives both of those.
      LongVector p0 = f0.and(LOW_HALF);
      LongVector p1 = f1.and(LOW_HALF);
      LongVector p2 = f2.and(LOW_HALF);
      LongVector p3 = f3.and(LOW_HALF);
      LongVector p4 = f4.and(LOW_HALF);
      LongVector q0 = g0.and(LOW_HALF);
      LongVector q1 = g1.and(LOW_HALF);
      LongVector q2 = g2.and(LOW_HALF);
      LongVector q3 = g3.and(LOW_HALF);
      LongVector q4 = g4.and(LOW_HALF);
      LongVector upper0 = p1.mul(q4).add(p2.mul(q3)).add(p3.mul(q2)).add(p4.mul(q1));
      LongVector upper1 = p2.mul(q4).add(p3.mul(q3)).add(p4.mul(q2));
      LongVector upper2 = p3.mul(q4).add(p4.mul(q3));
      LongVector upper3 = p4.mul(q4);
      low0 = p0.mul(q0);
      low1 = p0.mul(q1).add(p1.mul(q0));
      low2 = p0.mul(q2).add(p1.mul(q1)).add(p2.mul(q0));
      low3 = p0.mul(q3).add(p1.mul(q2)).add(p2.mul(q1)).add(p3.mul(q0));
      low4 = p0.mul(q4).add(p1.mul(q3)).add(p2.mul(q2)).add(p3.mul(q1)).add(p4.mul(q0));
      low0 = low0.add(upper0).add(upper0.add(upper0)).add(upper0.lanewise(LSHL, 4));
      low1 = low1.add(upper1).add(upper1.add(upper1)).add(upper1.lanewise(LSHL, 4));
      low2 = low2.add(upper2).add(upper2.add(upper2)).add(upper2.lanewise(LSHL, 4));
      low3 = low3.add(upper3).add(upper3.add(upper3)).add(upper3.lanewise(LSHL, 4));
      IntVector m0 = f0.reinterpretAsInts();
      IntVector m1 = f1.reinterpretAsInts();
      IntVector m2 = f2.reinterpretAsInts();
      IntVector m3 = f3.reinterpretAsInts();
      IntVector m4 = f4.reinterpretAsInts();
      IntVector n0 = g0.lanewise(ROL, 32).reinterpretAsInts();
      IntVector n1 = g1.lanewise(ROL, 32).reinterpretAsInts();
      IntVector n2 = g2.lanewise(ROL, 32).reinterpretAsInts();
      IntVector n3 = g3.lanewise(ROL, 32).reinterpretAsInts();
      IntVector n4 = g4.lanewise(ROL, 32).reinterpretAsInts();
      LongVector mixed0 =
          m1.mul(n4)
              .add(m2.mul(n3))
              .add(m3.mul(n2))
              .add(m4.mul(n1))
              .mul(19)
              .add(m0.mul(n0))
              .reinterpretAsLongs();
      LongVector mixed1 =
          m2.mul(n4)
              .add(m3.mul(n3))
              .add(m4.mul(n2))
              .mul(19)
              .add(m0.mul(n1))
              .add(m1.mul(n0))
              .reinterpretAsLongs();
      LongVector mixed2 =
          m3.mul(n4)
              .add(m4.mul(n3))
              .mul(19)
              .add(m0.mul(n2))
              .add(m1.mul(n1))
              .add(m2.mul(n0))
              .reinterpretAsLongs();
      LongVector mixed3 =
          m4.mul(n4)
              .mul(19)
              .add(m0.mul(n3))
              .add(m1.mul(n2))
              .add(m2.mul(n1))
              .add(m3.mul(n0))
              .reinterpretAsLongs();
      LongVector mixed4 =
          m0.mul(n4)
              .add(m1.mul(n3))
              .add(m2.mul(n2))
              .add(m3.mul(n1))
              .add(m4.mul(n0))
              .reinterpretAsLongs();
      low0 = low0.add(mixed0.lanewise(LSHL, 32)).add(mixed0.and(~LOW_HALF));
      low1 = low1.add(mixed1.lanewise(LSHL, 32)).add(mixed1.and(~LOW_HALF));
      low2 = low2.add(mixed2.lanewise(LSHL, 32)).add(mixed2.and(~LOW_HALF));
      low3 = low3.add(mixed3.lanewise(LSHL, 32)).add(mixed3.and(~LOW_HALF));
      low4 = low4.add(mixed4.lanewise(LSHL, 32)).add(mixed4.and(~LOW_HALF));
    }

    LongVector sum0 = low0.sub(high0.lanewise(LSHL, 60)).add(high4.mul(19 << 9));
    LongVector sum1 = low1.sub(high1.lanewise(LSHL, 60)).add(high0.lanewise(LSHL, 9));
    LongVector sum2 = low2.sub(high2.lanewise(LSHL, 60)).add(high1.lanewise(LSHL, 9));
    LongVector sum3 = low3.sub(high3.lanewise(LSHL, 60)).add(high2.lanewise(LSHL, 9));
    LongVector sum4 = low4.sub(high4.lanewise(LSHL, 60)).add(high3.lanewise(LSHL, 9));
    sum0.and(LIMB_MASK).add(sum4.lanewise(ASHR, LIMB_BITS).mul(19)).intoArray(r, out);
    sum1.and(LIMB_MASK).add(sum0.lanewise(ASHR, LIMB_BITS)).intoArray(r, out + LANES);
    sum2.and(LIMB_MASK).add(sum1.lanewise(ASHR, LIMB_BITS)).intoArray(r, out + 2 * LANES);
    sum3.and(LIMB_MASK).add(sum2.lanewise(ASHR, LIMB_BITS)).intoArray(r, out + 3 * LANES);
    sum4.and(LIMB_MASK).add(sum3.lanewise(ASHR, LIMB_BITS)).intoArray(r, out + 4 * LANES);
  }

  static void addAndSubtract(long[] r, int sum, int difference, int f, int g) {
    LongVector f0 = LongVector.fromArray(SPECIES, r, f);
    LongVector f1 = LongVector.fromArray(SPECIES, r, f + LANES);
    LongVector f2 = LongVector.fromArray(SPECIES, r, f + 2 * LANES);
    LongVector f3 = LongVector.fromArray(SPECIES, r, f + 3 * LANES);
    LongVector f4 = LongVector.fromArray(SPECIES, r, f + 4 * LANES);
    LongVector g0 = LongVector.fromArray(SPECIES, r, g);
    LongVector g1 = LongVector.fromArray(SPECIES, r, g + LANES);
    LongVector g2 = LongVector.fromArray(SPECIES, r, g + 2 * LANES);
    LongVector g3 = LongVector.fromArray(SPECIES, r, g + 3 * LANES);
    LongVector g4 = LongVector.fromArray(SPECIES, r, g + 4 * LANES);
    f0.add(g0).intoArray(r, sum);
    f1.add(g1).intoArray(r, sum + LANES);
    f2.add(g2).intoArray(r, sum + 2 * LANES);
    f3.add(g3).intoArray(r, sum + 3 * LANES);
    f4.add(g4).intoArray(r, sum + 4 * LANES);
    f0.sub(g0).intoArray(r, difference);
    f1.sub(g1).intoArray(r, difference + LANES);
    f2.sub(g2).intoArray(r, difference + 2 * LANES);
    f3.sub(g3).intoArray(r, difference + 3 * LANES);
    f4.sub(g4).intoArray(r, difference + 4 * LANES);
  }

  static void doubleElement(long[] r, int out, int f) {
    for (int offset = 0; offset < ELEMENT_SIZE; offset += LANES) {
      LongVector limb = LongVector.fromArray(SPECIES, r, f + offset);
      limb.add(limb).intoArray(r, out + offset);
    }
  }

  /** Converts consecutive elements, one for each lane, packed by {@link Field#pack}. */
  static void unpack(long[] r, int out, int offset) {
    LongVector even = LongVector.fromArray(SPECIES, UNZIP_INDEXES, 0);
    LongVector odd = LongVector.fromArray(SPECIES, UNZIP_INDEXES, LANES);
    LongVector v0 = LongVector.fromArray(SPECIES, r, offset);
    LongVector v1 = LongVector.fromArray(SPECIES, r, offset + LANES);
    LongVector v2 = LongVector.fromArray(SPECIES, r, offset + 2 * LANES);
    LongVector v3 = LongVector.fromArray(SPECIES, r, offset + 3 * LANES);
    // Separating even from odd positions twice puts word i of every element in vector wi.
    LongVector lowEven = even.selectFrom(v0, v1);
    LongVector lowOdd = odd.selectFrom(v0, v1);
    LongVector highEven = even.selectFrom(v2, v3);
    LongVector highOdd = odd.selectFrom(v2, v3);
    LongVector w0 = even.selectFrom(lowEven, highEven);
    LongVector w1 = even.selectFrom(lowOdd, highOdd);
    LongVector w2 = odd.selectFrom(lowEven, highEven);
    LongVector w3 = odd.selectFrom(lowOdd, highOdd);
    w0.and(LIMB_MASK).intoArray(r, out);
    w0.lanewise(LSHR, 51).or(w1.lanewise(LSHL, 13)).and(LIMB_MASK).intoArray(r, out + LANES);
    w1.lanewise(LSHR, 38).or(w2.lanewise(LSHL, 26)).and(LIMB_MASK).intoArray(r, out + 2 * LANES);
    w2.lanewise(LSHR, 25).or(w3.lanewise(LSHL, 39)).and(LIMB_MASK).intoArray(r, out + 3 * LANES);
    w3.lanewise(LSHR, 12).intoArray(r, out + 4 * LANES);
  }

  /** Sets the lane at {@code offset} to a reduced element. */
  static void insertLane(long[] r, int offset, long[] element) {
    for (int limb = 0; limb < LIMB_COUNT; limb++) {
      r[offset + limb * LANES] = element[limb];
    }
  }

  /** Copies the element in the lane at {@code offset}. */
  static void extractLane(long[] out, long[] r, int offset) {
    for (int limb = 0; limb < LIMB_COUNT; limb++) {
      out[limb] = r[offset + limb * LANES];
    }
  }
}
