package org.zinnia.protocol.crypto.fixedkey;

import static org.zinnia.protocol.crypto.fixedkey.VectorField.ELEMENT_SIZE;
import static org.zinnia.protocol.crypto.fixedkey.VectorField.LANES;

import java.util.Arrays;
import java.util.stream.LongStream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import org.zinnia.protocol.crypto.curve.Field;
import org.zinnia.protocol.crypto.curve.Point;
import org.zinnia.protocol.crypto.curve.Scalars;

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
  private static final int BLOCK_SIZE = Comb.COLUMN_COUNT * LANES;

  private static final VectorSpecies<Long> PACKED_SPECIES = LongVector.SPECIES_256;
  private static final long[] BASE_ADDRESSES =
      LongStream.range(0, LANES).map(lane -> TableStore.BASE_ADDRESS).toArray();

  /** The inputs of two steps alternate, so that one is copied while the other is added. */
  private final long[] registers = new long[FIRST_STEP + 2 * STEP_SIZE];

  /** One vector for each block and column. */
  private final long[] references = new long[TableStore.MAX_BLOCK_COUNT * BLOCK_SIZE];

  private final long[] undividedReferences = new long[references.length];
  private final long[] digests = new long[(Scalars.DIGEST_WORD_COUNT + 1) * LANES];
  private final long[] scalars = new long[(Scalars.WORD_COUNT + 1) * LANES];
  private final long[] tableAddresses = new long[LANES];
  private final VectorSha512 sha512 = new VectorSha512();
  private final VectorRecoder recoder = new VectorRecoder();
  private final VectorEncoder encoder = new VectorEncoder();
  private final Point sum = new Point();
  private final Point partialSum = new Point();
  private final Point.Scratch scratch = new Point.Scratch();

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the preload.
  private long preloadChecksum;

  /** Returns whether this processor's vectors hold a packed element. */
  public static boolean hasSufficientVectorSize() {
    return LANES >= Field.WORD_COUNT;
  }

  @Override
  public int getGroupSize() {
    return LANES;
  }

  /** If lanes would be idle, each signature's blocks are divided between several lanes. */
  @Override
  public void computePoints(TableStore tables, SignatureGroup group) {
    recodeScalars(tables, group);
    int lanesPerSignature = LANES / group.count;
    while (tables.getBlockCount() % lanesPerSignature != 0) {
      lanesPerSignature--;
    }
    int blocksPerLane = tables.getBlockCount() / lanesPerSignature;
    if (group.count < LANES) {
      divideBlocks(group.count, lanesPerSignature, blocksPerLane);
    }
    preloadEntries(tables, blocksPerLane);
    evaluateCombs(tables, blocksPerLane);
    if (lanesPerSignature > 1) {
      sumLanes(group.count, lanesPerSignature);
    }
    encoder.setPoints(group.firstSlot, registers);
  }

  @Override
  public boolean encodePoints(int count, long[] encodings) {
    return encoder.encodePoints(count, encodings);
  }

  private void recodeScalars(TableStore tables, SignatureGroup group) {
    for (int lane = 0; lane < group.count; lane++) {
      tableAddresses[lane] = group.tableAddresses[lane];
      for (int word = 0; word < Scalars.WORD_COUNT; word++) {
        scalars[word * LANES + lane] = group.scalars[lane * Scalars.WORD_COUNT + word];
      }
    }
    sha512.hashInputs(group.hashInputs, group.hashInputLength, group.count, digests);
    recoder.loadDigests(digests);
    recoder.recodeScalars(tables.getKeyComb(), tableAddresses, references, 0);
    recoder.loadScalars(scalars);
    int baseOffset = tables.getKeyComb().getBlockCount() * BLOCK_SIZE;
    recoder.recodeScalars(TableStore.BASE_COMB, BASE_ADDRESSES, references, baseOffset);
  }

  /** Lanes that remain idle repeat the first one. */
  private void divideBlocks(int count, int lanesPerSignature, int blocksPerLane) {
    int laneLength = blocksPerLane * BLOCK_SIZE;
    System.arraycopy(references, 0, undividedReferences, 0, lanesPerSignature * laneLength);
    for (int lane = 0; lane < LANES; lane++) {
      int source =
          lane < count * lanesPerSignature
              ? lane % lanesPerSignature * laneLength + lane / lanesPerSignature
              : 0;
      for (int offset = 0; offset < laneLength; offset += LANES) {
        references[offset + lane] = undividedReferences[source + offset];
      }
    }
  }

  private void preloadEntries(TableStore tables, int blockCount) {
    long checksum = 0;
    for (int lane = 0; lane < LANES; lane++) {
      for (int first = lane; first < blockCount * BLOCK_SIZE; first += BLOCK_SIZE) {
        long[] slab = tables.getSlab((int) references[first]);
        for (int column = 0; column < Comb.COLUMN_COUNT; column++) {
          checksum += TableStore.preloadEntry(slab, (int) references[first + column * LANES]);
        }
      }
    }
    preloadChecksum = checksum;
  }

  private void evaluateCombs(TableStore tables, int blockCount) {
    int step = FIRST_STEP;
    int lastColumn = Comb.COLUMN_COUNT - 1;
    stageEntries(tables, lastColumn * LANES, step);
    for (int column = lastColumn; column >= 0; column--) {
      for (int block = 0; block < blockCount; block++) {
        int nextStep = 2 * FIRST_STEP + STEP_SIZE - step;
        boolean precedesDoubling = block == blockCount - 1 && column > 0;
        if (precedesDoubling) {
          stageEntries(tables, (column - 1) * LANES, nextStep);
        } else if (block < blockCount - 1) {
          stageEntries(tables, (block + 1) * BLOCK_SIZE + column * LANES, nextStep);
        }
        if (column == lastColumn && block == 0) {
          setPoints(step);
        } else {
          startAddition(step);
          multiplyOutputs(!precedesDoubling);
        }
        step = nextStep;
      }
      if (column > 0) {
        startDoubling();
        multiplyOutputs(true);
      }
    }
  }

  /** Copies the entries of one vector of references into the input of a step. */
  private void stageEntries(TableStore tables, int first, int step) {
    long[] r = registers;
    for (int lane = 0; lane < LANES; lane++) {
      int reference = (int) references[first + lane];
      long[] slab = tables.getSlab(reference);
      int source = TableStore.getWordOffset(reference);
      int target = step + lane * Field.WORD_COUNT;
      // Negation swaps y + x with y - x.
      int swap = (reference & 1) * Field.WORD_COUNT;
      LongVector.fromArray(PACKED_SPECIES, slab, source + swap).intoArray(r, target);
      LongVector.fromArray(PACKED_SPECIES, slab, source + Field.WORD_COUNT - swap)
          .intoArray(r, target + PACKED_SIZE);
      LongVector.fromArray(PACKED_SPECIES, slab, source + 2 * Field.WORD_COUNT)
          .intoArray(r, target + 2 * PACKED_SIZE);
    }
    LongVector.fromArray(VectorField.SPECIES, references, first)
        .and(1)
        .neg()
        .intoArray(r, step + SIGN_MASK);
  }

  /** Y gets magnitude 2, and so do Y + X and Y - X, which the next products permit. */
  private void setPoints(int step) {
    long[] r = registers;
    VectorField.unpack(r, B, step);
    VectorField.unpack(r, A, step + PACKED_SIZE);
    VectorField.addAndSubtract(r, Y, X, B, A);
    VectorField.multiply(r, T, X, Y); // 1 * 2
    Arrays.fill(r, Z, Z + LANES, 1);
    Arrays.fill(r, Z + LANES, Z + ELEMENT_SIZE, 0);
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

  /** Moves the sum of each signature's lanes to the lane of its index. */
  private void sumLanes(int count, int lanesPerSignature) {
    for (int index = 0; index < count; index++) {
      extractPoint(sum, index * lanesPerSignature);
      for (int part = 1; part < lanesPerSignature; part++) {
        extractPoint(partialSum, index * lanesPerSignature + part);
        sum.setSum(sum, partialSum, scratch);
      }
      VectorField.insertLane(registers, X + index, sum.x);
      VectorField.insertLane(registers, Y + index, sum.y);
      VectorField.insertLane(registers, Z + index, sum.z);
    }
  }

  private void extractPoint(Point out, int lane) {
    VectorField.extractLane(out.x, registers, X + lane);
    VectorField.extractLane(out.y, registers, Y + lane);
    VectorField.extractLane(out.z, registers, Z + lane);
    VectorField.extractLane(out.t, registers, T + lane);
  }
}
