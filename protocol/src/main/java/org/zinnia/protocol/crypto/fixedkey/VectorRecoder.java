package org.zinnia.protocol.crypto.fixedkey;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.zinnia.protocol.crypto.curve.Scalars.LIMB_BITS;
import static org.zinnia.protocol.crypto.curve.Scalars.LIMB_MASK;
import static org.zinnia.protocol.crypto.curve.Scalars.LOW_LIMB_COUNT;
import static org.zinnia.protocol.crypto.fixedkey.VectorField.LANES;
import static org.zinnia.protocol.crypto.fixedkey.VectorField.SPECIES;

import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.LongVector;
import org.zinnia.protocol.crypto.curve.Point;
import org.zinnia.protocol.crypto.curve.Scalars;

/**
 * {@link Scalars#reduceDigest} and {@link Comb#recode} for one scalar in each vector lane, with the
 * same limbs and bounds. Each word or limb of an array is one vector. Not thread-safe.
 */
final class VectorRecoder {
  private static final int DIGEST_LIMB_COUNT = Scalars.SCRATCH_LENGTH;
  private static final int SCALAR_LIMB_COUNT = LOW_LIMB_COUNT + 1;

  /** The limbs of c = L - 2^252. */
  private static final int FACTOR_LIMB_COUNT = 5;

  private static final long[] ORDER_LIMBS =
      IntStream.range(0, SCALAR_LIMB_COUNT).mapToLong(Scalars::getOrderLimb).toArray();

  private final long[] limbs = new long[DIGEST_LIMB_COUNT * LANES];
  private final long[] foldedLimbs = new long[DIGEST_LIMB_COUNT * LANES];
  private final long[] rows = new long[(Scalars.WORD_COUNT + 1) * LANES];
  private final long[] columns = new long[Comb.COLUMN_COUNT * LANES];

  /** Takes the residues modulo L of eight words, which a word of zeros follows. */
  void loadDigests(long[] words) {
    splitWords(words, foldedLimbs, DIGEST_LIMB_COUNT);
    foldHighLimbs(foldedLimbs, limbs, 10, 13);
    foldHighLimbs(limbs, foldedLimbs, 5, 9);
    foldHighLimbs(foldedLimbs, limbs, 1, 9);
  }

  /** Takes four words, which a word of zeros follows. Values of L or more recode to any entries. */
  void loadScalars(long[] words) {
    splitWords(words, limbs, SCALAR_LIMB_COUNT);
  }

  /** Writes the vector of references of each block and column, from {@code offset}. */
  void recodeScalars(Comb comb, long[] tableAddresses, long[] references, int offset) {
    makeOdd(limbs);
    Arrays.fill(rows, 0);
    packLimbs(limbs, rows);
    transposeRows(rows);
    selectColumns(rows, columns);
    for (int block = 0, firstRow = 0, firstEntry = 0; block < comb.getBlockCount(); block++) {
      int indexBits = comb.getRowCount(block) - 1;
      int blockOffset = offset + block * Comb.COLUMN_COUNT * LANES;
      recodeBlock(firstRow, indexBits, firstEntry, tableAddresses, references, blockOffset);
      firstRow += indexBits + 1;
      firstEntry += 1 << indexBits;
    }
  }

  private static void splitWords(long[] words, long[] limbs, int limbCount) {
    for (int limb = 0; limb < limbCount; limb++) {
      int offset = limb * LIMB_BITS / Long.SIZE * LANES;
      int shift = limb * LIMB_BITS % Long.SIZE;
      LongVector upper = LongVector.fromArray(SPECIES, words, offset + LANES);
      LongVector.fromArray(SPECIES, words, offset)
          .lanewise(LSHR, shift)
          .or(upper.add(upper).lanewise(LSHL, Long.SIZE - 1 - shift))
          .and(LIMB_MASK)
          .intoArray(limbs, limb * LANES);
    }
  }

  private static void foldHighLimbs(long[] source, long[] target, int highCount, int topIndex) {
    System.arraycopy(source, 0, target, 0, LOW_LIMB_COUNT * LANES);
    Arrays.fill(target, LOW_LIMB_COUNT * LANES, (topIndex + 1) * LANES, 0);
    for (int high = 0; high < highCount; high++) {
      LongVector limb = LongVector.fromArray(SPECIES, source, (LOW_LIMB_COUNT + high) * LANES);
      for (int factor = 0; factor < FACTOR_LIMB_COUNT; factor++) {
        int offset = (high + factor) * LANES;
        LongVector.fromArray(SPECIES, target, offset)
            .sub(limb.mul(ORDER_LIMBS[factor]))
            .intoArray(target, offset);
      }
    }
    propagateCarries(target, topIndex);
  }

  /** Adds L to an even value and 2L to an odd one, which also makes a folded value positive. */
  private static void makeOdd(long[] limbs) {
    LongVector multiple = LongVector.fromArray(SPECIES, limbs, 0).and(1).add(1);
    for (int limb = 0; limb < SCALAR_LIMB_COUNT; limb++) {
      LongVector.fromArray(SPECIES, limbs, limb * LANES)
          .add(multiple.mul(ORDER_LIMBS[limb]))
          .intoArray(limbs, limb * LANES);
    }
    propagateCarries(limbs, LOW_LIMB_COUNT);
  }

  private static void propagateCarries(long[] limbs, int topIndex) {
    LongVector sum = LongVector.fromArray(SPECIES, limbs, 0);
    for (int offset = 0; offset < topIndex * LANES; offset += LANES) {
      sum.and(LIMB_MASK).intoArray(limbs, offset);
      sum = LongVector.fromArray(SPECIES, limbs, offset + LANES).add(sum.lanewise(ASHR, LIMB_BITS));
    }
    sum.intoArray(limbs, topIndex * LANES);
  }

  /** Adds the limbs to {@code words}, and sets bit 256. */
  private static void packLimbs(long[] limbs, long[] words) {
    for (int limb = 0; limb < SCALAR_LIMB_COUNT; limb++) {
      int offset = limb * LIMB_BITS / Long.SIZE * LANES;
      int shift = limb * LIMB_BITS % Long.SIZE;
      LongVector value = LongVector.fromArray(SPECIES, limbs, limb * LANES);
      LongVector.fromArray(SPECIES, words, offset)
          .or(value.lanewise(LSHL, shift))
          .intoArray(words, offset);
      value
          .lanewise(LSHR, 1)
          .lanewise(LSHR, Long.SIZE - 1 - shift)
          .intoArray(words, offset + LANES);
    }
    LongVector.broadcast(SPECIES, 1).intoArray(words, Scalars.WORD_COUNT * LANES);
  }

  /** Halves the value, and transposes the 8 x 8 bits of each word. */
  private static void transposeRows(long[] words) {
    for (int offset = 0; offset < Scalars.WORD_COUNT * LANES; offset += LANES) {
      LongVector upper = LongVector.fromArray(SPECIES, words, offset + LANES).lanewise(LSHL, 63);
      LongVector bits = LongVector.fromArray(SPECIES, words, offset).lanewise(LSHR, 1).or(upper);
      LongVector swap = bits.lanewise(LSHR, 7).lanewise(XOR, bits).and(0x00aa00aa00aa00aaL);
      bits = bits.lanewise(XOR, swap).lanewise(XOR, swap.lanewise(LSHL, 7));
      swap = bits.lanewise(LSHR, 14).lanewise(XOR, bits).and(0x0000cccc0000ccccL);
      bits = bits.lanewise(XOR, swap).lanewise(XOR, swap.lanewise(LSHL, 14));
      swap = bits.lanewise(LSHR, 28).lanewise(XOR, bits).and(0x00000000f0f0f0f0L);
      bits.lanewise(XOR, swap).lanewise(XOR, swap.lanewise(LSHL, 28)).intoArray(words, offset);
    }
  }

  private static void selectColumns(long[] words, long[] columns) {
    LongVector rows0 = LongVector.fromArray(SPECIES, words, 0);
    LongVector rows8 = LongVector.fromArray(SPECIES, words, LANES);
    LongVector rows16 = LongVector.fromArray(SPECIES, words, 2 * LANES);
    LongVector rows24 = LongVector.fromArray(SPECIES, words, 3 * LANES);
    for (int column = 0; column < Comb.COLUMN_COUNT; column++) {
      int shift = Byte.SIZE * column;
      rows0
          .lanewise(LSHR, shift)
          .and(0xff)
          .or(rows8.lanewise(LSHR, shift).and(0xff).lanewise(LSHL, 8))
          .or(rows16.lanewise(LSHR, shift).and(0xff).lanewise(LSHL, 16))
          .or(rows24.lanewise(LSHR, shift).lanewise(LSHL, 24))
          .intoArray(columns, column * LANES);
    }
  }

  private void recodeBlock(
      int firstRow, int indexBits, int firstEntry, long[] addresses, long[] target, int offset) {
    LongVector blockAddress =
        LongVector.fromArray(SPECIES, addresses, 0).add((long) firstEntry * Point.ENTRY_WORD_COUNT);
    for (int column = 0; column < Comb.COLUMN_COUNT; column++) {
      LongVector digit =
          LongVector.fromArray(SPECIES, columns, column * LANES).lanewise(LSHR, firstRow);
      LongVector signMask = digit.lanewise(LSHR, indexBits).and(1).sub(1);
      digit
          .lanewise(XOR, signMask)
          .and((1L << indexBits) - 1)
          .mul(Point.ENTRY_WORD_COUNT)
          .add(blockAddress)
          .sub(signMask)
          .intoArray(target, offset + column * LANES);
    }
  }
}
