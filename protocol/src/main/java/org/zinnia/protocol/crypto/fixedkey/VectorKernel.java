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
 * jdk.incubator.vector}, and is much slower than {@link ScalarKernel} until C2 has compiled it.
 *
 * <p>The point formulas are those of {@link Point}. Comments give the magnitudes of the factors, as
 * {@link VectorField} defines them.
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
  private static final int DISCARDED = H + ELEMENT_SIZE;

  // A step adds one entry in every lane. Its input is three packed elements and a sign mask.
  private static final int FIRST_STEP = DISCARDED + ELEMENT_SIZE;
  private static final int PACKED_SIZE = Field.WORD_COUNT * LANES;
  private static final int SIGN_MASK = 3 * PACKED_SIZE;
  private static final int STEP_SIZE = SIGN_MASK + LANES;
  private static final int MAX_STEP_COUNT = TableStore.MAX_BLOCK_COUNT * Comb.COLUMN_COUNT;

  private static final VectorSpecies<Long> PACKED_SPECIES = LongVector.SPECIES_256;

  private final long[] registers = new long[FIRST_STEP + MAX_STEP_COUNT * STEP_SIZE];
  private final VectorSha512 sha512 = new VectorSha512();
  private final Point partialSum = new Point();
  private final Point.Scratch scratch = new Point.Scratch();

  /** Returns whether this processor's vectors hold a packed element. */
  public static boolean hasSufficientVectorSize() {
    return LANES >= Field.WORD_COUNT;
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
        startAddition(getStepOffset(block, column));
        multiplyOutputs(!precedesDoubling);
      }
      if (column > 0) {
        startDoubling();
        multiplyOutputs(true);
      }
    }
  }

  private static int getStepOffset(int block, int column) {
    return FIRST_STEP + (block * Comb.COLUMN_COUNT + column) * STEP_SIZE;
  }

  /** Copies the entries of one block into one lane of the steps' inputs. */
  private void stageBlock(long[] slab, int[] references, int first, int block, int lane) {
    long[] r = registers;
    for (int column = 0; column < Comb.COLUMN_COUNT; column++) {
      int reference = references[first + column];
      int source = TableStore.getWordOffset(reference);
      int target = getStepOffset(block, column) + lane * Field.WORD_COUNT;
      // Negation swaps y + x with y - x.
      int swap = (reference & 1) * Field.WORD_COUNT;
      LongVector.fromArray(PACKED_SPECIES, slab, source + swap).intoArray(r, target);
      LongVector.fromArray(PACKED_SPECIES, slab, source + Field.WORD_COUNT - swap)
          .intoArray(r, target + PACKED_SIZE);
      LongVector.fromArray(PACKED_SPECIES, slab, source + 2 * Field.WORD_COUNT)
          .intoArray(r, target + 2 * PACKED_SIZE);
    }
    for (int column = 0; column < Comb.COLUMN_COUNT; column++) {
      r[getStepOffset(block, column) + SIGN_MASK + lane] = -(references[first + column] & 1);
    }
  }

  private void startAddition(int step) {
    long[] r = registers;
    VectorField.unpack(r, B, step);
    VectorField.unpack(r, A, step + PACKED_SIZE);
    VectorField.unpack(r, C, step + 2 * PACKED_SIZE);
    VectorField.addAndSubtract(r, H, E, Y, X);
    VectorField.negateLanes(r, C, step + SIGN_MASK);
    VectorField.multiply(r, A, E, A); // 1 * 1
    VectorField.multiply(r, B, H, B); // 2 * 1
    VectorField.multiply(r, C, T, C); // 1 * 1
    VectorField.addAndSubtract(r, H, E, B, A);
    VectorField.addAndSubtract(r, G, F, Z, C);
  }

  private void startDoubling() {
    long[] r = registers;
    VectorField.multiply(r, A, X, X); // 1 * 1
    VectorField.multiply(r, B, Y, Y); // 1 * 1
    VectorField.multiply(r, E, X, Y); // 1 * 1
    VectorField.multiply(r, C, Z, Z); // 1 * 1
    VectorField.addAndSubtract(r, H, G, B, A);
    VectorField.addAndSubtract(r, E, DISCARDED, E, E);
    VectorField.addAndSubtract(r, C, DISCARDED, C, C);
    VectorField.addAndSubtract(r, DISCARDED, F, C, G);
  }

  /** E, F, G and H have magnitudes 1, 1, 2, 2 in an addition and 2, 3, 1, 2 in a doubling. */
  private void multiplyOutputs(boolean computesT) {
    long[] r = registers;
    VectorField.multiply(r, Y, G, H);
    VectorField.multiply(r, X, E, F);
    if (computesT) {
      VectorField.multiply(r, T, E, H);
    }
    VectorField.multiply(r, Z, F, G);
  }

  private void extractPoint(Point out, int lane) {
    VectorField.extractLane(out.x, registers, X + lane);
    VectorField.extractLane(out.y, registers, Y + lane);
    VectorField.extractLane(out.z, registers, Z + lane);
    VectorField.extractLane(out.t, registers, T + lane);
  }
}
