package org.zinnia.protocol.crypto.fixedkey;

import java.util.Arrays;
import org.zinnia.protocol.crypto.curve.Point;
import org.zinnia.protocol.crypto.curve.Scalars;

/**
 * The layout of a signed-digit comb table (Hamburg, "Fast and compact elliptic-curve cryptography",
 * 2012), and the recoding of a scalar into references to its entries.
 *
 * <p>An odd scalar below 2^256 is the sum of 256 terms +2^i or -2^i. They form a matrix of 32 rows
 * and 8 columns, with term i in row i / 8 and column i % 8. Consecutive rows form a <i>block</i>.
 * For each block the table holds every signed sum of the points 2^(8 * row) P whose last term is
 * positive; the other sums are their negations. A multiplication then takes one addition for each
 * block and column, and one doubling between columns.
 *
 * <p>A <i>reference</i> is the {@link TableStore} address of an entry, which is even, plus 1 if the
 * entry is to be subtracted.
 */
public final class Comb {
  static final int COLUMN_COUNT = 8;
  static final int ROW_COUNT = 32;

  private final int[] rowCounts;
  private final int entryCount;

  /** Takes the number of rows of each block. */
  public Comb(int... rowCounts) {
    if (Arrays.stream(rowCounts).sum() != ROW_COUNT) {
      throw new IllegalArgumentException(
          "rowCounts=%s must sum to %d".formatted(Arrays.toString(rowCounts), ROW_COUNT));
    }
    this.rowCounts = rowCounts.clone();
    this.entryCount = Arrays.stream(rowCounts).map(rowCount -> 1 << (rowCount - 1)).sum();
  }

  int getBlockCount() {
    return rowCounts.length;
  }

  int getRowCount(int block) {
    return rowCounts[block];
  }

  public int getTableBytes() {
    return entryCount * Point.ENTRY_WORD_COUNT * Long.BYTES;
  }

  int getEntryCount() {
    return entryCount;
  }

  /**
   * Writes the reference for each block and column to {@code references[offset + block *
   * COLUMN_COUNT + column]}. The table's point must have order L.
   *
   * @param scalar a value below L; overwritten
   * @param tableAddress the address of the table's first entry
   */
  void recode(long[] scalar, int tableAddress, int[] references, int offset) {
    // For odd k, bit i of (k + 2^256 - 1) / 2 is set exactly if term i is positive.
    Scalars.makeOdd(scalar);
    long rows0 = transposeBits((scalar[0] >>> 1) | (scalar[1] << 63));
    long rows8 = transposeBits((scalar[1] >>> 1) | (scalar[2] << 63));
    long rows16 = transposeBits((scalar[2] >>> 1) | (scalar[3] << 63));
    long rows24 = transposeBits((scalar[3] >>> 1) | Long.MIN_VALUE);
    // The output range of the last block holds the 32-bit columns until it is overwritten.
    int lastBlockOffset = offset + (rowCounts.length - 1) * COLUMN_COUNT;
    for (int column = 0; column < COLUMN_COUNT; column++) {
      int shift = Byte.SIZE * column;
      references[lastBlockOffset + column] =
          ((int) (rows0 >>> shift) & 0xff)
              | (((int) (rows8 >>> shift) & 0xff) << 8)
              | (((int) (rows16 >>> shift) & 0xff) << 16)
              | ((int) (rows24 >>> shift) << 24);
    }
    int firstRow = 0;
    int blockAddress = tableAddress;
    for (int block = 0; block < rowCounts.length; block++) {
      int indexBits = rowCounts[block] - 1;
      int indexMask = (1 << indexBits) - 1;
      for (int column = 0; column < COLUMN_COUNT; column++) {
        int digit = references[lastBlockOffset + column] >>> firstRow;
        int signBit = ~(digit >>> indexBits) & 1;
        int address = blockAddress + ((digit ^ -signBit) & indexMask) * Point.ENTRY_WORD_COUNT;
        references[offset + block * COLUMN_COUNT + column] = address | signBit;
      }
      firstRow += rowCounts[block];
      blockAddress += Point.ENTRY_WORD_COUNT << indexBits;
    }
  }

  /** Transposes an 8 x 8 bit matrix that has one row in each byte. */
  private static long transposeBits(long matrix) {
    long result = swapBits(matrix, 0x00aa00aa00aa00aaL, 7);
    result = swapBits(result, 0x0000cccc0000ccccL, 14);
    return swapBits(result, 0x00000000f0f0f0f0L, 28);
  }

  private static long swapBits(long word, long mask, int distance) {
    long difference = (word ^ (word >>> distance)) & mask;
    return word ^ difference ^ (difference << distance);
  }
}
