package org.zinnia.protocol.crypto.fixedkey;

import static org.zinnia.protocol.crypto.fixedkey.VectorField.ELEMENT_SIZE;
import static org.zinnia.protocol.crypto.fixedkey.VectorField.LANES;

import java.math.BigInteger;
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
 * <p>The point formulas are those of {@link Point}, in its scaled coordinates. Comments give the
 * magnitudes of the factors, as {@link VectorField} defines them.
 */
public final class VectorKernel implements Kernel {
  private static final int ELEMENT_COUNT = 15;

  // A step adds one entry in every lane. Its input is two packed elements.
  private static final int PACKED_SIZE = Field.WORD_COUNT * LANES;
  private static final int STEP_SIZE = 2 * PACKED_SIZE;
  private static final int MAX_STEP_COUNT = TableStore.MAX_BLOCK_COUNT * Comb.COLUMN_COUNT;
  private static final int BLOCK_SIZE = Comb.COLUMN_COUNT * LANES;

  private static final VectorSpecies<Long> PACKED_SPECIES = LongVector.SPECIES_256;
  private static final long[] BASE_ADDRESSES =
      LongStream.range(0, LANES).map(lane -> TableStore.BASE_ADDRESS).toArray();

  private final AlignedWords memory =
      AlignedWords.allocateWords(ELEMENT_COUNT * ELEMENT_SIZE + MAX_STEP_COUNT * STEP_SIZE);
  private final long[] registers = memory.array();

  // Offsets of elements in the registers.
  private final int x = memory.offset();
  private final int y = x + ELEMENT_SIZE;
  private final int z = y + ELEMENT_SIZE;
  private final int t = z + ELEMENT_SIZE;
  private final int a = t + ELEMENT_SIZE;
  private final int b = a + ELEMENT_SIZE;
  private final int c = b + ELEMENT_SIZE;
  private final int e = c + ELEMENT_SIZE;
  private final int f = e + ELEMENT_SIZE;
  private final int g = f + ELEMENT_SIZE;
  private final int h = g + ELEMENT_SIZE;
  private final int scale = h + ELEMENT_SIZE;
  private final int inverseScale = scale + ELEMENT_SIZE;
  private final int halfScale = inverseScale + ELEMENT_SIZE;
  private final int twoInverseScale = halfScale + ELEMENT_SIZE;

  /** The offset of the inputs of the steps, by block and then column. */
  private final int firstStep = x + ELEMENT_COUNT * ELEMENT_SIZE;

  /** One vector for each block and column. */
  private final long[] references = new long[TableStore.MAX_BLOCK_COUNT * BLOCK_SIZE];

  private final boolean hasAlignedTables;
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

  /** {@code hasAlignedTables} changes only the speed; see {@link TableStore#preloadEntry}. */
  public VectorKernel(boolean hasAlignedTables) {
    this.hasAlignedTables = hasAlignedTables;
    BigInteger inverse = Point.SCALE.modInverse(Field.MODULUS);
    setConstant(scale, Point.SCALE);
    setConstant(inverseScale, inverse);
    setConstant(halfScale, inverse.shiftLeft(1).modInverse(Field.MODULUS));
    setConstant(twoInverseScale, inverse.shiftLeft(1));
  }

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
    stageEntries(tables, blocksPerLane);
    evaluateCombs(blocksPerLane);
    VectorField.multiply(registers, z, z, scale);
    if (lanesPerSignature > 1) {
      VectorField.multiply(registers, t, t, inverseScale);
      sumLanes(group.count, lanesPerSignature);
    }
    encoder.setPoints(group.firstSlot, registers, x);
  }

  @Override
  public boolean encodePoints(int count, long[] encodings) {
    return encoder.encodePoints(count, encodings);
  }

  private void setConstant(int offset, BigInteger value) {
    long[] element = Field.createElement(value);
    for (int lane = 0; lane < LANES; lane++) {
      VectorField.insertLane(registers, offset + lane, element);
    }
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
          checksum +=
              TableStore.preloadEntry(
                  slab, (int) references[first + column * LANES], hasAlignedTables);
        }
      }
    }
    preloadChecksum = checksum;
  }

  /** Copies the entries into the inputs of their steps. */
  private void stageEntries(TableStore tables, int blockCount) {
    long[] r = registers;
    for (int block = 0; block < blockCount; block++) {
      for (int lane = 0; lane < LANES; lane++) {
        int first = block * BLOCK_SIZE + lane;
        long[] slab = tables.getSlab((int) references[first]);
        int firstTarget = getStepOffset(block, 0) + lane * Field.WORD_COUNT;
        for (int column = 0; column < Comb.COLUMN_COUNT; column++) {
          int reference = (int) references[first + column * LANES];
          int source = TableStore.getWordOffset(reference);
          int target = firstTarget + column * STEP_SIZE;
          // Negation swaps y + x with y - x.
          int swap = (reference & 1) * Field.WORD_COUNT;
          LongVector.fromArray(PACKED_SPECIES, slab, source + swap).intoArray(r, target);
          LongVector.fromArray(PACKED_SPECIES, slab, source + Field.WORD_COUNT - swap)
              .intoArray(r, target + PACKED_SIZE);
        }
      }
    }
  }

  private int getStepOffset(int block, int column) {
    return firstStep + (block * Comb.COLUMN_COUNT + column) * STEP_SIZE;
  }

  private void evaluateCombs(int blockCount) {
    int lastColumn = Comb.COLUMN_COUNT - 1;
    setPoints(getStepOffset(0, lastColumn));
    for (int column = lastColumn; column >= 0; column--) {
      for (int block = column == lastColumn ? 1 : 0; block < blockCount; block++) {
        startAddition(getStepOffset(block, column));
        // A doubling does not read T.
        multiplyOutputs(block < blockCount - 1 || column == 0);
      }
      if (column > 0) {
        startDoubling();
        multiplyOutputs(true);
      }
    }
  }

  /** The point (2x, 2y, 2, 2xy). Y gets magnitude 2, and Y + X and Y - X too. */
  private void setPoints(int step) {
    long[] r = registers;
    VectorField.unpack(r, b, step);
    VectorField.unpack(r, a, step + PACKED_SIZE);
    VectorField.addAndSubtract(r, y, x, b, a);
    VectorField.multiply(r, t, x, y); // 1 * 2
    VectorField.multiply(r, t, t, halfScale); // 1 * 1
    System.arraycopy(r, twoInverseScale, r, z, ELEMENT_SIZE);
  }

  private void startAddition(int step) {
    long[] r = registers;
    VectorField.unpack(r, b, step);
    VectorField.unpack(r, a, step + PACKED_SIZE);
    VectorField.addAndSubtract(r, g, f, b, a);
    VectorField.addAndSubtract(r, h, e, y, x);
    VectorField.multiply(r, c, g, f); // 2 * 1
    VectorField.multiply(r, a, e, a); // 2 * 1
    VectorField.multiply(r, b, h, b); // 2 * 1
    VectorField.multiply(r, c, t, c); // 1 * 1
    VectorField.doubleElement(r, z, z);
    VectorField.addAndSubtract(r, h, e, b, a);
    VectorField.addAndSubtract(r, g, f, z, c);
  }

  private void startDoubling() {
    long[] r = registers;
    VectorField.multiply(r, c, z, z); // 1 * 1
    VectorField.multiply(r, a, x, x); // 1 * 1
    VectorField.multiply(r, b, y, y); // 1 * 1
    VectorField.multiply(r, e, x, y); // 1 * 1
    VectorField.addAndSubtract(r, h, g, b, a);
    VectorField.multiply(r, c, c, scale); // 1 * 1
    VectorField.multiply(r, g, g, inverseScale); // 1 * 1
    VectorField.doubleElement(r, e, e);
    VectorField.doubleElement(r, c, c);
    VectorField.addAndSubtract(r, a, f, c, g);
  }

  /** E, F, G and H have magnitudes 1, 2, 3, 2 in an addition and 2, 2, 1, 2 in a doubling. */
  private void multiplyOutputs(boolean computesT) {
    long[] r = registers;
    VectorField.multiply(r, y, g, h);
    VectorField.multiply(r, x, e, f);
    if (computesT) {
      VectorField.multiply(r, t, e, h);
    }
    VectorField.multiply(r, z, f, g);
  }

  /** Moves the sum of each signature's lanes to the lane of its index. */
  private void sumLanes(int count, int lanesPerSignature) {
    for (int index = 0; index < count; index++) {
      extractPoint(sum, index * lanesPerSignature);
      for (int part = 1; part < lanesPerSignature; part++) {
        extractPoint(partialSum, index * lanesPerSignature + part);
        sum.setSum(sum, partialSum, scratch);
      }
      VectorField.insertLane(registers, x + index, sum.x);
      VectorField.insertLane(registers, y + index, sum.y);
      VectorField.insertLane(registers, z + index, sum.z);
    }
  }

  private void extractPoint(Point out, int lane) {
    VectorField.extractLane(out.x, registers, x + lane);
    VectorField.extractLane(out.y, registers, y + lane);
    VectorField.extractLane(out.z, registers, z + lane);
    VectorField.extractLane(out.t, registers, t + lane);
  }
}
