package org.zinnia.protocol.crypto.fixedkey;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.stream.LongStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import org.zinnia.protocol.crypto.curve.Field;

/**
 * Exact arithmetic modulo 2^255 - 19 in double precision, on one element in each vector lane.
 * Operands are offsets into an array {@code r}, and an output may alias an input.
 *
 * <p>An element is the sum of six limbs, each stored as one vector. Limb k is a signed multiple of
 * 2^o(k), where o = 0, 43, 85, 128, 170, 213, 255. An element has <i>magnitude</i> m if limb k is
 * at most m * (1 + 2^-26) * 2^(o(k+1) - 1) in absolute value. Products have magnitude 1, unpacked
 * elements have magnitude 2, and magnitudes add in sums and differences.
 *
 * <p><b>Bounds.</b> {@link #multiply} is exact if the product m of the operands' magnitudes is at
 * most {@link #MAX_MAGNITUDE_PRODUCT}. At 16 it returns wrong results without an error.
 *
 * <ol>
 *   <li>Every product in column k is a multiple of 2^o(k), because o(i) + o(j) >= o(i + j). The
 *       wrapped factors w = 19 * 2^-255 * g are exact, with at most 51 significant bits.
 *   <li>In units of m * 2^(o(k+1) + 40), the absolute values of the products in columns 0 to 5 sum
 *       to at most 135, 156, 81, 84, 27 and 12, apart from the factor (1 + 2^-26)^2. As 156 * 13 is
 *       below 2^11, an accumulator that starts at 1.5 * 2^(o(k+1) + 52) keeps its exponent, and
 *       each FMA rounds its product to a multiple of 2^o(k+1).
 *   <li>The difference of consecutive accumulator values is exact. A second FMA subtracts it from
 *       the product, and leaves a multiple of 2^o(k) of at most 2^(o(k+1) - 1), which is exact too.
 *   <li>Six such low parts and the high part of the preceding column sum to less than 2^(o(k) +
 *       52), also with the factor 19 in column 0, so the sum is exact.
 *   <li>One parallel carry rounds each sum to at most 2^(o(k+1) - 1), and adds less than 2^(o(k) +
 *       15), which gives magnitude 1.
 * </ol>
 *
 * <p><b>Compilation.</b> A vector that crosses a call which C2 does not inline is allocated on the
 * heap, and C2 stops inlining helpers in methods of this size. Each operation is therefore one
 * method without helper calls. Two multiplications in one method gain nothing, and four exceed the
 * size that HotSpot compiles.
 */
final class VectorField {
  private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> WORD_SPECIES = SPECIES.withLanes(long.class);

  static final int LANES = SPECIES.length();
  static final int LIMB_COUNT = 6;
  static final int ELEMENT_SIZE = LIMB_COUNT * LANES;
  static final int MAX_MAGNITUDE_PRODUCT = 13;

  private static final long MASK_42 = (1L << 42) - 1;
  private static final long MASK_43 = (1L << 43) - 1;

  /** The even positions of two concatenated vectors, followed by the odd positions. */
  private static final long[] UNZIP_INDEXES = LongStream.range(0, 2L * LANES).map(i -> 2 * (i % LANES) + i / LANES).toArray();

  private VectorField() {}

  /** Returns o(limb). */
  static int getBitOffset(int limb) {
    return (85 * limb + 1) / 2;
  }

  static void multiply(double[] r, int out, int f, int g) {
DoubleVector f0 = DoubleVector.fromArray(SPECIES, r, f);
DoubleVector f1 = DoubleVector.fromArray(SPECIES, r, f + LANES);
DoubleVector f2 = DoubleVector.fromArray(SPECIES, r, f + 2 * LANES);
DoubleVector f3 = DoubleVector.fromArray(SPECIES, r, f + 3 * LANES);
DoubleVector f4 = DoubleVector.fromArray(SPECIES, r, f + 4 * LANES);
DoubleVector f5 = DoubleVector.fromArray(SPECIES, r, f + 5 * LANES);
DoubleVector g0 = DoubleVector.fromArray(SPECIES, r, g);
DoubleVector g1 = DoubleVector.fromArray(SPECIES, r, g + LANES);
DoubleVector g2 = DoubleVector.fromArray(SPECIES, r, g + 2 * LANES);
DoubleVector g3 = DoubleVector.fromArray(SPECIES, r, g + 3 * LANES);
DoubleVector g4 = DoubleVector.fromArray(SPECIES, r, g + 4 * LANES);
DoubleVector g5 = DoubleVector.fromArray(SPECIES, r, g + 5 * LANES);
DoubleVector wrap = DoubleVector.broadcast(SPECIES, 19 * 0x1p-255);
DoubleVector w1 = g1.mul(wrap);
DoubleVector w2 = g2.mul(wrap);
DoubleVector w3 = g3.mul(wrap);
DoubleVector w4 = g4.mul(wrap);
DoubleVector w5 = g5.mul(wrap);

DoubleVector bias0 = DoubleVector.broadcast(SPECIES, 0x1.8p95);
DoubleVector a0 = f0.fma(g0, bias0);
DoubleVector a1 = f1.fma(w5, a0);
DoubleVector a2 = f2.fma(w4, a1);
DoubleVector a3 = f3.fma(w3, a2);
DoubleVector a4 = f4.fma(w2, a3);
DoubleVector a5 = f5.fma(w1, a4);
DoubleVector low0 = f0.fma(g0, bias0.sub(a0)).add(f1.fma(w5, a0.sub(a1)));
low0 = low0.add(f2.fma(w4, a1.sub(a2))).add(f3.fma(w3, a2.sub(a3)));
low0 = low0.add(f4.fma(w2, a3.sub(a4))).add(f5.fma(w1, a4.sub(a5)));
DoubleVector high0 = a5.sub(bias0);

DoubleVector bias1 = DoubleVector.broadcast(SPECIES, 0x1.8p137);
a0 = f0.fma(g1, bias1);
a1 = f1.fma(g0, a0);
a2 = f2.fma(w5, a1);
a3 = f3.fma(w4, a2);
a4 = f4.fma(w3, a3);
a5 = f5.fma(w2, a4);
DoubleVector low1 = f0.fma(g1, bias1.sub(a0)).add(f1.fma(g0, a0.sub(a1)));
low1 = low1.add(f2.fma(w5, a1.sub(a2))).add(f3.fma(w4, a2.sub(a3)));
low1 = low1.add(f4.fma(w3, a3.sub(a4))).add(f5.fma(w2, a4.sub(a5)));
DoubleVector high1 = a5.sub(bias1);

DoubleVector bias2 = DoubleVector.broadcast(SPECIES, 0x1.8p180);
a0 = f0.fma(g2, bias2);
a1 = f1.fma(g1, a0);
a2 = f2.fma(g0, a1);
a3 = f3.fma(w5, a2);
a4 = f4.fma(w4, a3);
a5 = f5.fma(w3, a4);
DoubleVector low2 = f0.fma(g2, bias2.sub(a0)).add(f1.fma(g1, a0.sub(a1)));
low2 = low2.add(f2.fma(g0, a1.sub(a2))).add(f3.fma(w5, a2.sub(a3)));
low2 = low2.add(f4.fma(w4, a3.sub(a4))).add(f5.fma(w3, a4.sub(a5)));
DoubleVector high2 = a5.sub(bias2);

DoubleVector bias3 = DoubleVector.broadcast(SPECIES, 0x1.8p222);
a0 = f0.fma(g3, bias3);
a1 = f1.fma(g2, a0);
a2 = f2.fma(g1, a1);
a3 = f3.fma(g0, a2);
a4 = f4.fma(w5, a3);
a5 = f5.fma(w4, a4);
DoubleVector low3 = f0.fma(g3, bias3.sub(a0)).add(f1.fma(g2, a0.sub(a1)));
low3 = low3.add(f2.fma(g1, a1.sub(a2))).add(f3.fma(g0, a2.sub(a3)));
low3 = low3.add(f4.fma(w5, a3.sub(a4))).add(f5.fma(w4, a4.sub(a5)));
DoubleVector high3 = a5.sub(bias3);

DoubleVector bias4 = DoubleVector.broadcast(SPECIES, 0x1.8p265);
a0 = f0.fma(g4, bias4);
a1 = f1.fma(g3, a0);
a2 = f2.fma(g2, a1);
a3 = f3.fma(g1, a2);
a4 = f4.fma(g0, a3);
a5 = f5.fma(w5, a4);
DoubleVector low4 = f0.fma(g4, bias4.sub(a0)).add(f1.fma(g3, a0.sub(a1)));
low4 = low4.add(f2.fma(g2, a1.sub(a2))).add(f3.fma(g1, a2.sub(a3)));
low4 = low4.add(f4.fma(g0, a3.sub(a4))).add(f5.fma(w5, a4.sub(a5)));
DoubleVector high4 = a5.sub(bias4);

DoubleVector bias5 = DoubleVector.broadcast(SPECIES, 0x1.8p307);
a0 = f0.fma(g5, bias5);
a1 = f1.fma(g4, a0);
a2 = f2.fma(g3, a1);
a3 = f3.fma(g2, a2);
a4 = f4.fma(g1, a3);
a5 = f5.fma(g0, a4);
DoubleVector low5 = f0.fma(g5, bias5.sub(a0)).add(f1.fma(g4, a0.sub(a1)));
low5 = low5.add(f2.fma(g3, a1.sub(a2))).add(f3.fma(g2, a2.sub(a3)));
low5 = low5.add(f4.fma(g1, a3.sub(a4))).add(f5.fma(g0, a4.sub(a5)));
DoubleVector high5 = a5.sub(bias5);

DoubleVector sum0 = high5.fma(wrap, low0);
DoubleVector sum1 = low1.add(high0);
DoubleVector sum2 = low2.add(high1);
DoubleVector sum3 = low3.add(high2);
DoubleVector sum4 = low4.add(high3);
DoubleVector sum5 = low5.add(high4);
DoubleVector carry0 = sum0.add(bias0).sub(bias0);
DoubleVector carry1 = sum1.add(bias1).sub(bias1);
DoubleVector carry2 = sum2.add(bias2).sub(bias2);
DoubleVector carry3 = sum3.add(bias3).sub(bias3);
DoubleVector carry4 = sum4.add(bias4).sub(bias4);
DoubleVector carry5 = sum5.add(bias5).sub(bias5);
carry5.fma(wrap, sum0.sub(carry0)).intoArray(r, out);
sum1.sub(carry1).add(carry0).intoArray(r, out + LANES);
sum2.sub(carry2).add(carry1).intoArray(r, out + 2 * LANES);
sum3.sub(carry3).add(carry2).intoArray(r, out + 3 * LANES);
sum4.sub(carry4).add(carry3).intoArray(r, out + 4 * LANES);
sum5.sub(carry5).add(carry4).intoArray(r, out + 5 * LANES);
  }

  /** Computes f + s * g and f - s * g, where s is the vector of small integers at {@code scale}. */
  static void addAndSubtract(double[] r, int sum, int difference, int f, int g, int scale) {
    DoubleVector factor = DoubleVector.fromArray(SPECIES, r, scale);
    DoubleVector negatedFactor = factor.neg();
DoubleVector f0 = DoubleVector.fromArray(SPECIES, r, f);
DoubleVector f1 = DoubleVector.fromArray(SPECIES, r, f + LANES);
DoubleVector f2 = DoubleVector.fromArray(SPECIES, r, f + 2 * LANES);
DoubleVector f3 = DoubleVector.fromArray(SPECIES, r, f + 3 * LANES);
DoubleVector f4 = DoubleVector.fromArray(SPECIES, r, f + 4 * LANES);
DoubleVector f5 = DoubleVector.fromArray(SPECIES, r, f + 5 * LANES);
DoubleVector g0 = DoubleVector.fromArray(SPECIES, r, g);
DoubleVector g1 = DoubleVector.fromArray(SPECIES, r, g + LANES);
DoubleVector g2 = DoubleVector.fromArray(SPECIES, r, g + 2 * LANES);
DoubleVector g3 = DoubleVector.fromArray(SPECIES, r, g + 3 * LANES);
DoubleVector g4 = DoubleVector.fromArray(SPECIES, r, g + 4 * LANES);
DoubleVector g5 = DoubleVector.fromArray(SPECIES, r, g + 5 * LANES);
g0.fma(factor, f0).intoArray(r, sum);
g1.fma(factor, f1).intoArray(r, sum + LANES);
g2.fma(factor, f2).intoArray(r, sum + 2 * LANES);
g3.fma(factor, f3).intoArray(r, sum + 3 * LANES);
g4.fma(factor, f4).intoArray(r, sum + 4 * LANES);
g5.fma(factor, f5).intoArray(r, sum + 5 * LANES);
g0.fma(negatedFactor, f0).intoArray(r, difference);
g1.fma(negatedFactor, f1).intoArray(r, difference + LANES);
g2.fma(negatedFactor, f2).intoArray(r, difference + 2 * LANES);
g3.fma(negatedFactor, f3).intoArray(r, difference + 3 * LANES);
g4.fma(negatedFactor, f4).intoArray(r, difference + 4 * LANES);
g5.fma(negatedFactor, f5).intoArray(r, difference + 5 * LANES);
  }

  /**
   * Converts consecutive elements, one for each lane, packed by {@link Field#pack}. The bits of limb k become the
   * fraction of the double 2^(o(k) + 52), which is then subtracted.
   */
  static void unpack(double[] r, int out, long[] words, int offset) {
LongVector even = LongVector.fromArray(WORD_SPECIES, UNZIP_INDEXES, 0);
LongVector odd = LongVector.fromArray(WORD_SPECIES, UNZIP_INDEXES, LANES);
LongVector v0 = LongVector.fromArray(WORD_SPECIES, words, offset);
LongVector v1 = LongVector.fromArray(WORD_SPECIES, words, offset + LANES);
LongVector v2 = LongVector.fromArray(WORD_SPECIES, words, offset + 2 * LANES);
LongVector v3 = LongVector.fromArray(WORD_SPECIES, words, offset + 3 * LANES);
// Separating even from odd positions twice puts word i of every element in vector wi.
LongVector lowEven = even.selectFrom(v0, v1);
LongVector lowOdd = odd.selectFrom(v0, v1);
LongVector highEven = even.selectFrom(v2, v3);
LongVector highOdd = odd.selectFrom(v2, v3);
LongVector w0 = even.selectFrom(lowEven, highEven);
LongVector w1 = even.selectFrom(lowOdd, highOdd);
LongVector w2 = odd.selectFrom(lowEven, highEven);
LongVector w3 = odd.selectFrom(lowOdd, highOdd);
LongVector bits0 = w0.and(MASK_43).or(1075L << 52);
LongVector bits1 = w0.lanewise(LSHR, 43).or(w1.lanewise(LSHL, 21)).and(MASK_42).or(1118L << 52);
LongVector bits2 = w1.lanewise(LSHR, 21).and(MASK_43).or(1160L << 52);
LongVector bits3 = w2.and(MASK_42).or(1203L << 52);
LongVector bits4 = w2.lanewise(LSHR, 42).or(w3.lanewise(LSHL, 22)).and(MASK_43).or(1245L << 52);
LongVector bits5 = w3.lanewise(LSHR, 21).or(1288L << 52);
bits0.reinterpretAsDoubles().sub(0x1p52).intoArray(r, out);
bits1.reinterpretAsDoubles().sub(0x1p95).intoArray(r, out + LANES);
bits2.reinterpretAsDoubles().sub(0x1p137).intoArray(r, out + 2 * LANES);
bits3.reinterpretAsDoubles().sub(0x1p180).intoArray(r, out + 3 * LANES);
bits4.reinterpretAsDoubles().sub(0x1p222).intoArray(r, out + 4 * LANES);
bits5.reinterpretAsDoubles().sub(0x1p265).intoArray(r, out + 5 * LANES);
  }

  /** Converts the lane at {@code offset}, of magnitude 1, to a reduced {@link Field} element. */
  static void extractLane(long[] out, double[] r, int offset) {
long limb0 = (long) r[offset];
long limb1 = (long) (r[offset + LANES] * 0x1p-43);
long limb2 = (long) (r[offset + 2 * LANES] * 0x1p-85);
long limb3 = (long) (r[offset + 3 * LANES] * 0x1p-128);
long limb4 = (long) (r[offset + 4 * LANES] * 0x1p-170);
long limb5 = (long) (r[offset + 5 * LANES] * 0x1p-213);
// Limb k starts at bit o(k) - 51 * (k - 1) of output limb k - 1.
out[4] = (limb5 << 9) + (limb4 >> 34);
out[3] = ((limb4 << 17) & Field.LIMB_MASK) + (limb3 >> 25);
out[2] = ((limb3 << 26) & Field.LIMB_MASK) + (limb2 >> 17);
out[1] = ((limb2 << 34) & Field.LIMB_MASK) + (limb1 >> 8);
out[0] = ((limb1 << 43) & Field.LIMB_MASK) + limb0;
  }
}
