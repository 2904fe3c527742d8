package org.zinnia.protocol.crypto.fixedkey;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.REVERSE_BYTES;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.zinnia.protocol.crypto.fixedkey.VectorField.LANES;
import static org.zinnia.protocol.crypto.fixedkey.VectorField.SPECIES;

import java.math.BigInteger;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import org.zinnia.protocol.crypto.curve.Words;

/** SHA-512 (FIPS 180-4) of inputs of equal length, one in each vector lane. Not thread-safe. */
final class VectorSha512 {
  private static final int BLOCK_WORDS = 16;
  private static final int STATE_WORDS = 8;
  private static final int ROUND_COUNT = 80;
  private static final long[] INITIAL_STATE = computeRootFractions(2, STATE_WORDS);
  private static final long[] ROUND_CONSTANTS = computeRootFractions(3, ROUND_COUNT);

  private final long[] state = new long[STATE_WORDS * LANES];
  private final long[] schedule = new long[ROUND_COUNT * LANES];

  /** Returns the first 64 fraction bits of the roots of the first {@code count} primes. */
  private static long[] computeRootFractions(int degree, int count) {
    long[] fractions = new long[count];
    BigInteger prime = BigInteger.ONE;
    for (int i = 0; i < count; i++) {
      prime = prime.nextProbablePrime();
      BigInteger radicand = prime.shiftLeft(Long.SIZE * degree);
      BigInteger root = BigInteger.ZERO;
      for (int bit = radicand.bitLength() / degree; bit >= 0; bit--) {
        if (root.setBit(bit).pow(degree).compareTo(radicand) <= 0) {
          root = root.setBit(bit);
        }
      }
      fractions[i] = root.longValue();
    }
    return fractions;
  }

  /**
   * Hashes {@code count} concatenated inputs of at least 8 bytes. {@code digests} gets one vector
   * for each little-endian word.
   */
  void hashInputs(byte[] inputs, int inputLength, int count, long[] digests) {
    for (int word = 0; word < STATE_WORDS; word++) {
      Arrays.fill(state, word * LANES, (word + 1) * LANES, INITIAL_STATE[word]);
    }
    // The padding is the byte 0x80, zeros, and the bit length in 16 bytes.
    int blockCount = Math.ceilDiv(inputLength + 17, BLOCK_WORDS * Long.BYTES);
    for (int block = 0; block < blockCount; block++) {
      loadBlock(inputs, inputLength, count, block);
      if (block == blockCount - 1) {
        long bitLength = (long) inputLength * Byte.SIZE;
        Arrays.fill(schedule, (BLOCK_WORDS - 1) * LANES, BLOCK_WORDS * LANES, bitLength);
      }
      expandSchedule(schedule);
      compressBlock(state, schedule);
    }
    for (int offset = 0; offset < state.length; offset += LANES) {
      LongVector.fromArray(SPECIES, state, offset)
          .lanewise(REVERSE_BYTES)
          .intoArray(digests, offset);
    }
  }

  private void loadBlock(byte[] inputs, int inputLength, int count, int block) {
    int start = block * BLOCK_WORDS * Long.BYTES;
    int fullWordCount = Math.clamp((inputLength - start) >> 3, 0, BLOCK_WORDS);
    int tailLength = inputLength - start - fullWordCount * Long.BYTES;
    Arrays.fill(schedule, fullWordCount * LANES, BLOCK_WORDS * LANES, 0);
    for (int lane = 0; lane < count; lane++) {
      for (int word = 0; word < fullWordCount; word++) {
        long bytes = Words.readWord(inputs, lane * inputLength + start + word * Long.BYTES);
        schedule[word * LANES + lane] = Long.reverseBytes(bytes);
      }
      if (fullWordCount < BLOCK_WORDS && tailLength >= 0) {
        long lastBytes = Words.readWord(inputs, (lane + 1) * inputLength - Long.BYTES);
        long terminated = (Long.reverseBytes(lastBytes) << Byte.SIZE) | 0x80;
        schedule[fullWordCount * LANES + lane] = terminated << (Byte.SIZE * (7 - tailLength));
      }
    }
  }

  private static void expandSchedule(long[] w) {
    for (int i = BLOCK_WORDS * LANES; i < ROUND_COUNT * LANES; i += LANES) {
      LongVector x = LongVector.fromArray(SPECIES, w, i - 15 * LANES);
      LongVector y = LongVector.fromArray(SPECIES, w, i - 2 * LANES);
      LongVector sigma0 =
          x.lanewise(ROR, 1).lanewise(XOR, x.lanewise(ROR, 8)).lanewise(XOR, x.lanewise(LSHR, 7));
      LongVector sigma1 =
          y.lanewise(ROR, 19).lanewise(XOR, y.lanewise(ROR, 61)).lanewise(XOR, y.lanewise(LSHR, 6));
      LongVector.fromArray(SPECIES, w, i - 16 * LANES)
          .add(LongVector.fromArray(SPECIES, w, i - 7 * LANES))
          .add(sigma0)
          .add(sigma1)
          .intoArray(w, i);
    }
  }

  private static void compressBlock(long[] state, long[] w) {
    LongVector a = LongVector.fromArray(SPECIES, state, 0);
    LongVector b = LongVector.fromArray(SPECIES, state, LANES);
    LongVector c = LongVector.fromArray(SPECIES, state, 2 * LANES);
    LongVector d = LongVector.fromArray(SPECIES, state, 3 * LANES);
    LongVector e = LongVector.fromArray(SPECIES, state, 4 * LANES);
    LongVector f = LongVector.fromArray(SPECIES, state, 5 * LANES);
    LongVector g = LongVector.fromArray(SPECIES, state, 6 * LANES);
    LongVector h = LongVector.fromArray(SPECIES, state, 7 * LANES);
    for (int round = 0; round < ROUND_COUNT; round++) {
      LongVector sum0 =
          a.lanewise(ROR, 28).lanewise(XOR, a.lanewise(ROR, 34)).lanewise(XOR, a.lanewise(ROR, 39));
      LongVector sum1 =
          e.lanewise(ROR, 14).lanewise(XOR, e.lanewise(ROR, 18)).lanewise(XOR, e.lanewise(ROR, 41));
      LongVector choice = f.lanewise(XOR, g).and(e).lanewise(XOR, g);
      LongVector majority = b.or(c).and(a).or(b.and(c));
      LongVector input = LongVector.fromArray(SPECIES, w, round * LANES);
      LongVector t1 = input.add(ROUND_CONSTANTS[round]).add(h).add(choice).add(sum1);
      h = g;
      g = f;
      f = e;
      e = d.add(t1);
      d = c;
      c = b;
      b = a;
      a = sum0.add(majority).add(t1);
    }
    a.add(LongVector.fromArray(SPECIES, state, 0)).intoArray(state, 0);
    b.add(LongVector.fromArray(SPECIES, state, LANES)).intoArray(state, LANES);
    c.add(LongVector.fromArray(SPECIES, state, 2 * LANES)).intoArray(state, 2 * LANES);
    d.add(LongVector.fromArray(SPECIES, state, 3 * LANES)).intoArray(state, 3 * LANES);
    e.add(LongVector.fromArray(SPECIES, state, 4 * LANES)).intoArray(state, 4 * LANES);
    f.add(LongVector.fromArray(SPECIES, state, 5 * LANES)).intoArray(state, 5 * LANES);
    g.add(LongVector.fromArray(SPECIES, state, 6 * LANES)).intoArray(state, 6 * LANES);
    h.add(LongVector.fromArray(SPECIES, state, 7 * LANES)).intoArray(state, 7 * LANES);
  }
}
