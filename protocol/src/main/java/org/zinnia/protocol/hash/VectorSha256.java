package org.zinnia.protocol.hash;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * SHA-256 (FIPS 180-4) of the leaves and nodes of a Merkle tree, one in each vector lane. It is far
 * slower than the library until C2 has compiled it; see {@link MerkleTree#warmUpVectorKernel}. Not
 * thread-safe.
 */
final class VectorSha256 {
  private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;
  static final int LANES = SPECIES.length();

  /** A payment's leaf with its prefix. With the first padding byte it fills one block. */
  static final int LEAF_LENGTH = 63;

  private static final int NODE_LENGTH = 1 + 2 * Digest.LENGTH;
  private static final int BLOCK_WORDS = 16;
  private static final int STATE_WORDS = 8;
  private static final int ROUND_COUNT = 64;
  private static final int[] INITIAL_STATE = computeRootFractions(StrictMath::sqrt, STATE_WORDS);
  private static final int[] ROUND_CONSTANTS = computeRootFractions(StrictMath::cbrt, ROUND_COUNT);
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final int[] state = new int[STATE_WORDS * LANES];
  private final int[] schedule = new int[ROUND_COUNT * LANES];

  /** {@code input} has {@link #LEAF_LENGTH} bytes. */
  void loadLeaf(int lane, byte[] input) {
    int fullWordCount = LEAF_LENGTH / Integer.BYTES;
    for (int word = 0; word < fullWordCount; word++) {
      schedule[word * LANES + lane] = (int) WORDS.get(input, word * Integer.BYTES);
    }
    schedule[fullWordCount * LANES + lane] =
        (int) WORDS.get(input, LEAF_LENGTH - Integer.BYTES) << Byte.SIZE | 0x80;
  }

  /** Writes the hashes of the first {@code count} loaded leaves from {@code firstIndex} on. */
  void hashLeaves(int count, byte[] hashes, int firstIndex) {
    resetState();
    expandSchedule(schedule);
    compressBlock(state, schedule);
    finishInputs(0, LEAF_LENGTH);
    storeHashes(count, hashes, firstIndex);
  }

  /** Computes {@link #LANES} nodes from {@code firstIndex} on. */
  void hashNodes(byte[] children, byte[] nodes, int firstIndex) {
    resetState();
    for (int lane = 0; lane < LANES; lane++) {
      loadChildren(lane, children, (firstIndex + lane) * 2 * Digest.LENGTH);
    }
    expandSchedule(schedule);
    compressBlock(state, schedule);
    for (int lane = 0; lane < LANES; lane++) {
      schedule[lane] = children[(firstIndex + lane + 1) * 2 * Digest.LENGTH - 1] << 24 | 0x80 << 16;
    }
    finishInputs(1, NODE_LENGTH);
    storeHashes(LANES, nodes, firstIndex);
  }

  private void loadChildren(int lane, byte[] children, int offset) {
    schedule[lane] = Merkle.NODE_PREFIX << 24 | (int) WORDS.get(children, offset) >>> Byte.SIZE;
    for (int word = 1; word < BLOCK_WORDS; word++) {
      schedule[word * LANES + lane] = (int) WORDS.get(children, offset + word * Integer.BYTES - 1);
    }
  }

  private void resetState() {
    for (int word = 0; word < STATE_WORDS; word++) {
      IntVector.broadcast(SPECIES, INITIAL_STATE[word]).intoArray(state, word * LANES);
    }
  }

  /** Pads the last block, which has {@code wordCount} words, and compresses it. */
  private void finishInputs(int wordCount, int inputLength) {
    int lengthStart = (BLOCK_WORDS - 1) * LANES;
    Arrays.fill(schedule, wordCount * LANES, lengthStart, 0);
    Arrays.fill(schedule, lengthStart, lengthStart + LANES, inputLength * Byte.SIZE);
    expandSchedule(schedule);
    compressBlock(state, schedule);
  }

  private void storeHashes(int count, byte[] hashes, int firstIndex) {
    for (int lane = 0; lane < count; lane++) {
      int offset = (firstIndex + lane) * Digest.LENGTH;
      for (int word = 0; word < STATE_WORDS; word++) {
        WORDS.set(hashes, offset + word * Integer.BYTES, state[word * LANES + lane]);
      }
    }
  }

  private static void expandSchedule(int[] w) {
    for (int i = BLOCK_WORDS * LANES; i < ROUND_COUNT * LANES; i += LANES) {
      IntVector x = IntVector.fromArray(SPECIES, w, i - 15 * LANES);
      IntVector y = IntVector.fromArray(SPECIES, w, i - 2 * LANES);
      IntVector sigma0 =
          x.lanewise(ROR, 7).lanewise(XOR, x.lanewise(ROR, 18)).lanewise(XOR, x.lanewise(LSHR, 3));
      IntVector sigma1 =
          y.lanewise(ROR, 17)
              .lanewise(XOR, y.lanewise(ROR, 19))
              .lanewise(XOR, y.lanewise(LSHR, 10));
      IntVector.fromArray(SPECIES, w, i - 16 * LANES)
          .add(IntVector.fromArray(SPECIES, w, i - 7 * LANES))
          .add(sigma0)
          .add(sigma1)
          .intoArray(w, i);
    }
  }

  private static void compressBlock(int[] state, int[] w) {
    IntVector a = IntVector.fromArray(SPECIES, state, 0);
    IntVector b = IntVector.fromArray(SPECIES, state, LANES);
    IntVector c = IntVector.fromArray(SPECIES, state, 2 * LANES);
    IntVector d = IntVector.fromArray(SPECIES, state, 3 * LANES);
    IntVector e = IntVector.fromArray(SPECIES, state, 4 * LANES);
    IntVector f = IntVector.fromArray(SPECIES, state, 5 * LANES);
    IntVector g = IntVector.fromArray(SPECIES, state, 6 * LANES);
    IntVector h = IntVector.fromArray(SPECIES, state, 7 * LANES);
    for (int round = 0; round < ROUND_COUNT; round++) {
      IntVector sum0 =
          a.lanewise(ROR, 2).lanewise(XOR, a.lanewise(ROR, 13)).lanewise(XOR, a.lanewise(ROR, 22));
      IntVector sum1 =
          e.lanewise(ROR, 6).lanewise(XOR, e.lanewise(ROR, 11)).lanewise(XOR, e.lanewise(ROR, 25));
      IntVector choice = f.lanewise(XOR, g).and(e).lanewise(XOR, g);
      IntVector majority = b.or(c).and(a).or(b.and(c));
      IntVector input = IntVector.fromArray(SPECIES, w, round * LANES);
      IntVector t1 = input.add(ROUND_CONSTANTS[round]).add(h).add(choice).add(sum1);
      h = g;
      g = f;
      f = e;
      e = d.add(t1);
      d = c;
      c = b;
      b = a;
      a = sum0.add(majority).add(t1);
    }
    a.add(IntVector.fromArray(SPECIES, state, 0)).intoArray(state, 0);
    b.add(IntVector.fromArray(SPECIES, state, LANES)).intoArray(state, LANES);
    c.add(IntVector.fromArray(SPECIES, state, 2 * LANES)).intoArray(state, 2 * LANES);
    d.add(IntVector.fromArray(SPECIES, state, 3 * LANES)).intoArray(state, 3 * LANES);
    e.add(IntVector.fromArray(SPECIES, state, 4 * LANES)).intoArray(state, 4 * LANES);
    f.add(IntVector.fromArray(SPECIES, state, 5 * LANES)).intoArray(state, 5 * LANES);
    g.add(IntVector.fromArray(SPECIES, state, 6 * LANES)).intoArray(state, 6 * LANES);
    h.add(IntVector.fromArray(SPECIES, state, 7 * LANES)).intoArray(state, 7 * LANES);
  }

  /** Returns the first 32 fraction bits of the roots of the first {@code count} primes. */
  private static int[] computeRootFractions(DoubleUnaryOperator root, int count) {
    return Stream.iterate(BigInteger.TWO, BigInteger::nextProbablePrime)
        .limit(count)
        .mapToInt(prime -> (int) (long) (root.applyAsDouble(prime.doubleValue()) * 0x1p32))
        .toArray();
  }
}
