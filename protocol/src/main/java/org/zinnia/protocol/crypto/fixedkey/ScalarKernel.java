package org.zinnia.protocol.crypto.fixedkey;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import org.zinnia.protocol.crypto.curve.Point;
import org.zinnia.protocol.crypto.curve.Scalars;
import org.zinnia.protocol.crypto.curve.Words;

/** The kernel that runs on every JVM. It processes one signature at a time. */
public final class ScalarKernel implements Kernel {
  private final Point.Scratch scratch = new Point.Scratch();
  private final byte[] digest = new byte[Scalars.DIGEST_WORD_COUNT * Long.BYTES];
  private final MessageDigest sha512;

  public ScalarKernel() {
    try {
      sha512 = MessageDigest.getInstance("SHA-512", "SUN");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not provide SHA-512", e);
    }
  }

  @Override
  public int getGroupSize() {
    return 4;
  }

  @Override
  public void hashInputs(byte[] inputs, int inputLength, int count, long[] digests) {
    for (int i = 0; i < count; i++) {
      sha512.update(inputs, i * inputLength, inputLength);
      try {
        sha512.digest(digest, 0, digest.length);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("digest.length=" + digest.length + " is too short", e);
      }
      Words.readWords(digests, i * Scalars.DIGEST_WORD_COUNT, digest, 0, Scalars.DIGEST_WORD_COUNT);
    }
  }

  @Override
  public void sumEntries(
      TableStore tables, int[] references, int count, Point[] sums, int firstSum) {
    int blockCount = tables.getBlockCount();
    for (int i = 0; i < count; i++) {
      Point sum = sums[firstSum + i];
      sum.setIdentity();
      for (int column = Comb.COLUMN_COUNT - 1; column >= 0; column--) {
        for (int block = 0; block < blockCount; block++) {
          int reference = references[(i * blockCount + block) * Comb.COLUMN_COUNT + column];
          sum.addEntry(
              tables.getSlab(reference),
              TableStore.getWordOffset(reference),
              reference & 1,
              scratch);
        }
        if (column > 0) {
          sum.doubleInPlace(scratch);
        }
      }
    }
  }
}
