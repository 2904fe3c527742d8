package org.zinnia.protocol.crypto.fixedkey;

import java.util.Arrays;
import org.zinnia.protocol.crypto.curve.Field;
import org.zinnia.protocol.crypto.curve.FieldInverter;
import org.zinnia.protocol.crypto.curve.Point;

/** Computes the entries of a {@link Comb} table. Not thread-safe. */
final class TableBuilder {
  /** The number of entries that share one inversion. */
  private static final int CHUNK_SIZE = 128;

  private final Point.Scratch scratch = new Point.Scratch();
  private final FieldInverter inverter = new FieldInverter();
  private final Point power = new Point();
  private final Point sum = new Point();
  private final Point[] rowSteps = createPoints(Comb.ROW_COUNT);
  private final Point[] chunk = createPoints(CHUNK_SIZE);
  private final int[] chunkOffsets = new int[CHUNK_SIZE];
  private final long[][] denominators = Field.createElements(CHUNK_SIZE);
  private final long[][] inverses = Field.createElements(CHUNK_SIZE);

  static Point[] createPoints(int count) {
    Point[] points = new Point[count];
    Arrays.setAll(points, i -> new Point());
    return points;
  }

  /** Writes the table of {@code point} to {@code words}, starting at {@code offset}. */
  void buildTable(Point point, Comb comb, long[] words, int offset) {
    power.copyFrom(point);
    int blockOffset = offset;
    for (int block = 0; block < comb.getBlockCount(); block++) {
      int rowCount = comb.getRowCount(block);
      int entryCount = 1 << (rowCount - 1);
      startBlock(rowCount);
      for (int first = 0; first < entryCount; first += CHUNK_SIZE) {
        int count = Math.min(CHUNK_SIZE, entryCount - first);
        computeChunk(first, count, blockOffset);
        packChunk(count, words);
      }
      blockOffset += entryCount * Point.ENTRY_WORD_COUNT;
    }
  }

  /**
   * Sets {@code sum} to entry 0, in which only the last row is positive, and {@code rowSteps} to
   * the points that change a row from negative to positive. Advances {@code power} past the block.
   */
  private void startBlock(int rowCount) {
    sum.setIdentity();
    for (int row = 0; row < rowCount; row++) {
      if (row == rowCount - 1) {
        sum.negate();
      }
      sum.setSum(sum, power, scratch);
      power.doubleInPlace(scratch);
      rowSteps[row].copyFrom(power);
      for (int column = 1; column < Comb.COLUMN_COUNT; column++) {
        power.doubleInPlace(scratch);
      }
    }
  }

  /** Visits entries in Gray code order, in which consecutive entries differ in one row. */
  private void computeChunk(int first, int count, int blockOffset) {
    for (int i = 0; i < count; i++) {
      int position = first + i;
      if (position > 0) {
        Point step = rowSteps[Integer.numberOfTrailingZeros(position)];
        sum.setSum(sum, step, scratch);
        step.negate();
      }
      chunk[i].copyFrom(sum);
      chunkOffsets[i] = blockOffset + (position ^ (position >>> 1)) * Point.ENTRY_WORD_COUNT;
      Field.copy(denominators[i], sum.z);
    }
  }

  private void packChunk(int count, long[] words) {
    if (!inverter.invertAll(inverses, denominators, count)) {
      throw new IllegalStateException("table entry has Z=0, which no curve point has");
    }
    for (int i = 0; i < count; i++) {
      chunk[i].packEntry(words, chunkOffsets[i], inverses[i], scratch);
    }
  }
}
