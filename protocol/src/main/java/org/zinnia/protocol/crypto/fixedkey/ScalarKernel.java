package org.zinnia.protocol.crypto.fixedkey;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import org.zinnia.protocol.crypto.curve.Field;
import org.zinnia.protocol.crypto.curve.FieldInverter;
import org.zinnia.protocol.crypto.curve.Point;
import org.zinnia.protocol.crypto.curve.Scalars;
import org.zinnia.protocol.crypto.curve.Words;

/** The kernel that runs on every JVM. It processes one signature at a time. */
public final class ScalarKernel implements Kernel {
  private final Point.Scratch scratch = new Point.Scratch();
  private final byte[] digest = new byte[Scalars.DIGEST_WORD_COUNT * Long.BYTES];
  private final MessageDigest sha512;
  private final long[] digestWords = new long[Scalars.DIGEST_WORD_COUNT];
  private final long[] scalar = new long[Scalars.WORD_COUNT];
  private final long[] scalarScratch = new long[Scalars.SCRATCH_LENGTH];
  private final int[] references = new int[TableStore.MAX_BLOCK_COUNT * Comb.COLUMN_COUNT];
  private final Point[] sums = TableBuilder.createPoints(SignatureBatch.CAPACITY);
  private final long[][] denominators = new long[SignatureBatch.CAPACITY][];
  private final long[][] inverses = Field.createElements(SignatureBatch.CAPACITY);
  private final FieldInverter inverter = new FieldInverter();

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the preload.
  private long preloadChecksum;

  public ScalarKernel() {
    Arrays.setAll(denominators, i -> sums[i].z);
    try {
      sha512 = MessageDigest.getInstance("SHA-512", "SUN");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not provide SHA-512", e);
    }
  }

  @Override
  public int getGroupSize() {
    return 1;
  }

  @Override
  public void computePoints(TableStore tables, SignatureGroup group) {
    sha512.update(group.hashInputs, 0, group.hashInputLength);
    try {
      sha512.digest(digest, 0, digest.length);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("digest.length=" + digest.length + " is too short", e);
    }
    Words.readWords(digestWords, 0, digest, 0, digestWords.length);
    Scalars.reduceDigest(scalar, digestWords, 0, scalarScratch);
    tables.getKeyComb().recode(scalar, group.tableAddresses[0], references, 0);
    int baseOffset = tables.getKeyComb().getBlockCount() * Comb.COLUMN_COUNT;
    TableStore.BASE_COMB.recode(group.scalars, TableStore.BASE_ADDRESS, references, baseOffset);
    long checksum = 0;
    for (int i = 0; i < tables.getBlockCount() * Comb.COLUMN_COUNT; i++) {
      int reference = references[i];
      checksum +=
          TableStore.preloadEntry(tables.getSlab(reference), reference, /* isAligned= */ false);
    }
    preloadChecksum = checksum;
    sumEntries(tables, sums[group.firstSlot]);
  }

  @Override
  public boolean encodePoints(int count, long[] encodings) {
    if (!inverter.invertAll(inverses, denominators, count)) {
      return false;
    }
    for (int slot = 0; slot < count; slot++) {
      Point sum = sums[slot];
      Field.multiply(sum.x, sum.x, inverses[slot]);
      Field.multiply(sum.y, sum.y, inverses[slot]);
      sum.encodeAffine(encodings, slot * Field.WORD_COUNT);
    }
    return true;
  }

  private void sumEntries(TableStore tables, Point sum) {
    sum.setIdentity();
    sum.applyScale();
    for (int column = Comb.COLUMN_COUNT - 1; column >= 0; column--) {
      for (int block = 0; block < tables.getBlockCount(); block++) {
        int reference = references[block * Comb.COLUMN_COUNT + column];
        sum.addEntry(
            tables.getSlab(reference), TableStore.getWordOffset(reference), reference & 1, scratch);
      }
      if (column > 0) {
        sum.doubleScaled(scratch);
      }
    }
    sum.removeScale();
  }
}
