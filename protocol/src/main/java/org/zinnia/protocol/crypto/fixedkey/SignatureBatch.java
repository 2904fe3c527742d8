package org.zinnia.protocol.crypto.fixedkey;

import java.util.Arrays;
import org.zinnia.protocol.crypto.curve.Field;
import org.zinnia.protocol.crypto.curve.FieldInverter;
import org.zinnia.protocol.crypto.curve.Point;
import org.zinnia.protocol.crypto.curve.Scalars;
import org.zinnia.protocol.crypto.curve.Words;

/**
 * Verifies signatures that share one field inversion. Each signature (R, S) gets its own result: S
 * must be below L, and the encoding of [S]B - [k]A must equal R, where k is SHA-512(R, A, message).
 * Reusable and not thread-safe.
 */
public final class SignatureBatch {
  public static final int CAPACITY = 128;

  private static final int POINT_LENGTH = 32;
  private static final int SIGNATURE_LENGTH = 64;

  private final Kernel kernel;
  private final int[] indexes = new int[CAPACITY];
  private final int[] tableAddresses = new int[CAPACITY];
  private final byte[] keys = new byte[CAPACITY * POINT_LENGTH];
  private final Point[] sums = TableBuilder.createPoints(CAPACITY);
  private final long[][] denominators = new long[CAPACITY][];
  private final long[][] inverses = Field.createElements(CAPACITY);
  private final FieldInverter inverter = new FieldInverter();
  private final long[] scalar = new long[Scalars.WORD_COUNT];
  private final long[] scalarScratch = new long[Scalars.SCRATCH_LENGTH];
  private final long[] words = new long[Field.WORD_COUNT];
  private final long[] digests;
  private final int[] references;
  private byte[] hashInputs = new byte[0];

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the preload.
  private long preloadChecksum;

  public SignatureBatch(Kernel kernel) {
    this.kernel = kernel;
    this.digests = new long[kernel.getGroupSize() * Scalars.DIGEST_WORD_COUNT];
    this.references =
        new int[kernel.getGroupSize() * TableStore.MAX_BLOCK_COUNT * Comb.COLUMN_COUNT];
    Arrays.setAll(denominators, i -> sums[i].z);
  }

  /**
   * Assigns a signature to {@code slot}.
   *
   * @param index its position in the arrays that are passed to {@link #verify}
   * @param tableAddress the result of {@link TableStore#addKey} for {@code key}
   */
  public void setSlot(int slot, int index, byte[] key, int tableAddress) {
    indexes[slot] = index;
    tableAddresses[slot] = tableAddress;
    System.arraycopy(key, 0, keys, slot * POINT_LENGTH, POINT_LENGTH);
  }

  /** Writes the results of the first {@code count} slots. {@code count} must be positive. */
  public void verify(
      TableStore tables,
      int count,
      byte[] messages,
      int messageLength,
      byte[] signatures,
      boolean[] results) {
    int groupSize = kernel.getGroupSize();
    for (int first = 0; first < count; first += groupSize) {
      int groupCount = Math.min(groupSize, count - first);
      hashGroup(first, groupCount, messages, messageLength, signatures);
      for (int i = 0; i < groupCount; i++) {
        results[indexes[first + i]] = recodeScalars(tables, first + i, i, signatures);
      }
      preloadEntries(tables, groupCount);
      kernel.sumEntries(tables, references, groupCount, sums, first);
    }
    // A zero would make every inverse zero, and with it accept forgeries whose R is all zeros.
    if (!inverter.invertAll(inverses, denominators, count)) {
      for (int slot = 0; slot < count; slot++) {
        results[indexes[slot]] = false;
      }
      throw new IllegalStateException("computed point has Z=0; the key tables are corrupt");
    }
    for (int slot = 0; slot < count; slot++) {
      results[indexes[slot]] &= isEncodingEqual(slot, signatures);
    }
  }

  private void hashGroup(
      int first, int count, byte[] messages, int messageLength, byte[] signatures) {
    int inputLength = 2 * POINT_LENGTH + messageLength;
    if (hashInputs.length < count * inputLength) {
      hashInputs = new byte[kernel.getGroupSize() * inputLength];
    }
    for (int i = 0; i < count; i++) {
      int index = indexes[first + i];
      int offset = i * inputLength;
      System.arraycopy(signatures, index * SIGNATURE_LENGTH, hashInputs, offset, POINT_LENGTH);
      offset += POINT_LENGTH;
      System.arraycopy(keys, (first + i) * POINT_LENGTH, hashInputs, offset, POINT_LENGTH);
      offset += POINT_LENGTH;
      System.arraycopy(messages, index * messageLength, hashInputs, offset, messageLength);
    }
    kernel.hashInputs(hashInputs, inputLength, count, digests);
  }

  /** Writes the references for k and S, and returns whether S is below L. */
  private boolean recodeScalars(TableStore tables, int slot, int groupIndex, byte[] signatures) {
    int offset = groupIndex * tables.getBlockCount() * Comb.COLUMN_COUNT;
    Scalars.reduceDigest(scalar, digests, groupIndex * Scalars.DIGEST_WORD_COUNT, scalarScratch);
    tables.getKeyComb().recode(scalar, tableAddresses[slot], references, offset);

    offset += tables.getKeyComb().getBlockCount() * Comb.COLUMN_COUNT;
    int scalarOffset = indexes[slot] * SIGNATURE_LENGTH + POINT_LENGTH;
    Words.readWords(scalar, 0, signatures, scalarOffset, Scalars.WORD_COUNT);
    boolean isCanonical = Scalars.isBelowOrder(scalar);
    // Any 256 bits recode to valid references, so a rejected S needs no separate path.
    TableStore.BASE_COMB.recode(scalar, TableStore.BASE_ADDRESS, references, offset);
    return isCanonical;
  }

  /**
   * Reads the cache lines of every entry in a short loop, so that the cache misses overlap. An
   * entry has three unless the collector aligns its slab.
   */
  private void preloadEntries(TableStore tables, int count) {
    long checksum = 0;
    int end = count * tables.getBlockCount() * Comb.COLUMN_COUNT;
    for (int first = 0; first < end; first += Comb.COLUMN_COUNT) {
      long[] slab = tables.getSlab(references[first]);
      for (int column = 0; column < Comb.COLUMN_COUNT; column++) {
        int offset = TableStore.getWordOffset(references[first + column]);
        checksum +=
            slab[offset]
                + slab[offset + Point.ENTRY_WORD_COUNT / 2]
                + slab[offset + Point.ENTRY_WORD_COUNT - 1];
      }
    }
    preloadChecksum = checksum;
  }

  private boolean isEncodingEqual(int slot, byte[] signatures) {
    Point sum = sums[slot];
    Field.multiply(sum.x, sum.x, inverses[slot]);
    Field.multiply(sum.y, sum.y, inverses[slot]);
    Field.pack(words, 0, sum.x);
    long signBit = words[0] << 63;
    Field.pack(words, 0, sum.y);
    words[Field.WORD_COUNT - 1] |= signBit;
    long difference = 0;
    for (int i = 0; i < Field.WORD_COUNT; i++) {
      int offset = indexes[slot] * SIGNATURE_LENGTH + i * Long.BYTES;
      difference |= words[i] ^ Words.readWord(signatures, offset);
    }
    return difference == 0;
  }
}
