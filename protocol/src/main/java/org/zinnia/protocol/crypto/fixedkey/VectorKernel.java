package org.zinnia.protocol.crypto.fixedkey;

import static org.zinnia.protocol.crypto.fixedkey.VectorField.ELEMENT_SIZE;
import static org.zinnia.protocol.crypto.fixedkey.VectorField.LANES;

import java.util.Arrays;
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

  private static final int PACKED_SIZE = Field.WORD_COUNT * LANES;

  private final double[] registers = new double[SIGNS + LANES];
  private final long[] stagedWords = new long[Point.ENTRY_WORD_COUNT * LANES];
  private final int[] laneOffsets = new int[LANES];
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
    for (int lane = 0; lane < LANES; lane++) {
      // A lane that is still idle repeats the work of lane 0.
      boolean isIdle = lane >= count * lanesPerSignature;
      laneOffsets[lane] = isIdle ? 0 : lane * blocksPerLane * Comb.COLUMN_COUNT;
    }
    evaluateCombs(tables, references, blocksPerLane);
    for (int i = 0; i < count; i++) {
      Point sum = sums[firstSum + i];
      extractPoint(sum, i * lanesPerSignature);
      for (int part = 1; part < lanesPerSignature; part++) {
        extractPoint(partialSum, i * lanesPerSignature + part);
        sum.setSum(sum, partialSum, scratch);
      }
    }
  }

  private void evaluateCombs(TableStore tables, int[] references, int blocksPerLane) {
    Arrays.fill(registers, X, T + ELEMENT_SIZE, 0);
    Arrays.fill(registers, Y, Y + LANES, 1);
    Arrays.fill(registers, Z, Z + LANES, 1);
    stageEntries(tables, references, Comb.COLUMN_COUNT - 1);
    for (int column = Comb.COLUMN_COUNT - 1; column >= 0; column--) {
      for (int block = 0; block < blocksPerLane; block++) {
        startAddition();
        // The next entries are staged early: a vector load stalls on recent scalar stores.
        if (block + 1 < blocksPerLane) {
          stageEntries(tables, references, (block + 1) * Comb.COLUMN_COUNT + column);
          multiplyOutputs(true);
        } else if (column > 0) {
          stageEntries(tables, references, column - 1);
          multiplyOutputs(false);
          startDoubling();
          multiplyOutputs(true);
        } else {
          multiplyOutputs(true);
        }
      }
    }
  }

  /** Transposes one entry for each lane into {@code stagedWords}, and its sign into SIGNS. */
  private void stageEntries(TableStore tables, int[] references, int referenceOffset) {
    for (int lane = 0; lane < LANES; lane++) {
      int reference = references[laneOffsets[lane] + referenceOffset];
      int signBit = reference & 1;
      long[] slab = tables.getSlab(reference >>> 1);
      int offset = TableStore.getWordOffset(reference >>> 1);
      // Negation swaps y + x with y - x.
      stageElement(lane, slab, offset + signBit * Field.WORD_COUNT);
      stageElement(PACKED_SIZE + lane, slab, offset + (1 - signBit) * Field.WORD_COUNT);
      stageElement(2 * PACKED_SIZE + lane, slab, offset + 2 * Field.WORD_COUNT);
      registers[SIGNS + lane] = 1 - 2 * signBit;
    }
  }

  private void stageElement(int target, long[] slab, int offset) {
    for (int word = 0; word < Field.WORD_COUNT; word++) {
      stagedWords[target + word * LANES] = slab[offset + word];
    }
  }

  private void startAddition() {
    double[] r = registers;
    VectorField.unpack(r, C, stagedWords, 2 * PACKED_SIZE);
    VectorField.unpack(r, A, stagedWords, PACKED_SIZE);
    VectorField.unpack(r, B, stagedWords, 0);
    VectorField.addAndSubtract(r, H, E, Y, X, ONES);
    VectorField.multiply(r, A, E, A); // 2 * 2
    VectorField.multiply(r, B, H, B); // 2 * 2
    VectorField.multiply(r, C, T, C); // 1 * 2
    VectorField.addAndSubtract(r, H, E, B, A, ONES);
    VectorField.addAndSubtract(r, G, F, Z, C, SIGNS);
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
