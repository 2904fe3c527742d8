package org.zinnia.protocol.crypto.fixedkey;

import static org.zinnia.protocol.crypto.fixedkey.VectorField.ELEMENT_SIZE;
import static org.zinnia.protocol.crypto.fixedkey.VectorField.LANES;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import org.zinnia.protocol.crypto.curve.Field;
import org.zinnia.protocol.crypto.curve.Point;

/**
 * The kernel that processes one signature in each vector lane. It requires the module {@code
 * jdk.incubator.vector}, and is about 100 times slower than {@link ScalarKernel} until C2 has
 * compiled it.
 *
 * <p>The point formulas are those of {@link Point}. Comments give the magnitudes of the factors, as
 * {@link VectorField} defines them; the largest product is 8.
 */
public final class VectorKernel implements Kernel {
  // Offsets of elements in the registers.
  private static final int X = 0;
  private static final int Y = X + ELEMENT_SIZE;
  private static final int Z = Y + ELEMENT_SIZE;
  private static final int T = Z + ELEMENT_SIZE;
  private static final int A = T + ELEMENT_SIZE;
  private static final int B = A + ELEMENT_SIZE;
  private static final int C = B + ELEMENT_SIZE;
  private static final int E = C + ELEMENT_SIZE;
  private static final int F = E + ELEMENT_SIZE;
  private static final int G = F + ELEMENT_SIZE;
  private static final int H = G + ELEMENT_SIZE;
  private static final int ZERO = H + ELEMENT_SIZE;
  private static final int DISCARDED = ZERO + ELEMENT_SIZE;

  // Offsets of vectors with one factor for each lane.
  private static final int ONES = DISCARDED + ELEMENT_SIZE;
  private static final int TWOS = ONES + LANES;
  private static final int SIGNS = TWOS + LANES;

  private static final VectorSpecies<Long> PACKED_SPECIES = LongVector.SPECIES_256;
  private static final int PACKED_SIZE = Field.WORD_COUNT * LANES;

  // A step is the addition of one entry in every lane.
  private static final int STEP_SIZE = Point.ENTRY_WORD_COUNT * LANES;
  private static final int MAX_STEP_COUNT = TableStore.MAX_BLOCK_COUNT * Comb.COLUMN_COUNT;

  private final double[] registers = new double[SIGNS + MAX_STEP_COUNT * LANES];
  private final long[] stagedWords = new long[MAX_STEP_COUNT * STEP_SIZE];
  private final VectorSha512 sha512 = new VectorSha512();
  private final Point partialSum = new Point();
  private final Point.Scratch scratch = new Point.Scratch();

  public VectorKernel() {
    Arrays.fill(registers, ONES, ONES + LANES, 1);
    Arrays.fill(registers, TWOS, TWOS + LANES, 2);
  }

  @Override
  public int getGroupSize() {
    return LANES;
  }

  @Override
  public void hashInputs(byte[] inputs, int inputLength, int count, long[] digests) {
    sha512.hashInputs(inputs, inputLength, count, digests);
  }

  /** If lanes would be idle, each signature's blocks are divided between several lanes. */
  @Override
  public void sumEntries(
      TableStore tables, int[] references, int count, Point[] sums, int firstSum) {
    int blockCount = tables.getBlockCount();
    int lanesPerSignature = LANES / count;
    while (blockCount % lanesPerSignature != 0) {
      lanesPerSignature--;
    }
    int blocksPerLane = blockCount / lanesPerSignature;
    for (int lane = 0; lane < count * lanesPerSignature; lane++) {
      for (int block = 0; block < blocksPerLane; block++) {
        int first = (lane * blocksPerLane + block) * Comb.COLUMN_COUNT;
        stageBlock(tables.getSlab(references[first]), references, first, block, lane);
      }
    }
    evaluateCombs(blocksPerLane);
    for (int i = 0; i < count; i++) {
      Point sum = sums[firstSum + i];
      extractPoint(sum, i * lanesPerSignature);
      for (int part = 1; part < lanesPerSignature; part++) {
        extractPoint(partialSum, i * lanesPerSignature + part);
        sum.setSum(sum, partialSum, scratch);
      }
    }
  }

  /** Lanes that are idle add stale entries, and their results are ignored. */
  private void evaluateCombs(int blocksPerLane) {
    Arrays.fill(registers, X, T + ELEMENT_SIZE, 0);
    Arrays.fill(registers, Y, Y + LANES, 1);
    Arrays.fill(registers, Z, Z + LANES, 1);
    for (int column = Comb.COLUMN_COUNT - 1; column >= 0; column--) {
      for (int block = 0; block < blocksPerLane; block++) {
        boolean precedesDoubling = block == blocksPerLane - 1 && column > 0;
        startAddition(block * Comb.COLUMN_COUNT + column);
        multiplyOutputs(!precedesDoubling);
      }
      if (column > 0) {
        startDoubling();
        multiplyOutputs(true);
      }
    }
  }

  /** Copies the entries of one block to {@code stagedWords}, and their signs to SIGNS. */
  private void stageBlock(long[] slab, int[] references, int first, int block, int lane) {
    long[] words = stagedWords;
    int firstStep = block * Comb.COLUMN_COUNT;
    for (int column = 0; column < Comb.COLUMN_COUNT; column++) {
      int reference = references[first + column];
      int source = TableStore.getWordOffset(reference);
      int target = (firstStep + column) * STEP_SIZE + lane * Field.WORD_COUNT;
      // Negation swaps y + x with y - x.
      int swap = (reference & 1) * Field.WORD_COUNT;
      LongVector.fromArray(PACKED_SPECIES, slab, source + swap).intoArray(words, target);
      LongVector.fromArray(PACKED_SPECIES, slab, source + Field.WORD_COUNT - swap).intoArray(words, target + PACKED_SIZE);
      LongVector.fromArray(PACKED_SPECIES, slab, source + 2 * Field.WORD_COUNT).intoArray(words, target + 2 * PACKED_SIZE);
    }
    for (int column = 0; column < Comb.COLUMN_COUNT; column++) {
      registers[SIGNS + (firstStep + column) * LANES + lane] = 1 - 2 * (references[first + column] & 1);
    }
  }

  private void startAddition(int step) {
    double[] r = registers;
    VectorField.unpack(r, C, stagedWords, step * STEP_SIZE + 2 * PACKED_SIZE);
    VectorField.unpack(r, A, stagedWords, step * STEP_SIZE + PACKED_SIZE);
    VectorField.unpack(r, B, stagedWords, step * STEP_SIZE);
    VectorField.addAndSubtract(r, H, E, Y, X, ONES);
    VectorField.multiply(r, A, E, A); // 2 * 2
    VectorField.multiply(r, B, H, B); // 2 * 2
    VectorField.multiply(r, C, T, C); // 1 * 2
    VectorField.addAndSubtract(r, H, E, B, A, ONES);
    VectorField.addAndSubtract(r, G, F, Z, C, SIGNS + step * LANES);
  }

  /** Computes the negations of E and G, which negates all four outputs and so keeps the point. */
  private void startDoubling() {
    double[] r = registers;
    VectorField.multiply(r, A, X, X); // 1 * 1
    VectorField.multiply(r, B, Y, Y); // 1 * 1
    VectorField.multiply(r, E, X, Y); // 1 * 1
    VectorField.multiply(r, C, Z, Z); // 1 * 1
    VectorField.addAndSubtract(r, H, G, A, B, ONES);
    VectorField.addAndSubtract(r, DISCARDED, E, ZERO, E, TWOS);
    VectorField.addAndSubtract(r, F, DISCARDED, G, C, TWOS);
  }

  /** F has magnitude 4 in a doubling and 2 in an addition. A doubling does not read T. */
  private void multiplyOutputs(boolean computesT) {
    double[] r = registers;
    VectorField.multiply(r, Y, G, H); // 2 * 2
    VectorField.multiply(r, X, E, F); // 2 * 4
    if (computesT) {
      VectorField.multiply(r, T, E, H); // 2 * 2
    }
    VectorField.multiply(r, Z, F, G); // 4 * 2
  }

  private void extractPoint(Point out, int lane) {
    VectorField.extractLane(out.x, registers, X + lane);
    VectorField.extractLane(out.y, registers, Y + lane);
    VectorField.extractLane(out.z, registers, Z + lane);
    VectorField.extractLane(out.t, registers, T + lane);
  }
}
