package org.zinnia.storage.disk;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

public final class Checksums {
  public static final int LENGTH = Integer.BYTES;

  private Checksums() {}

  /**
   * Returns the CRC-32C of {@code position} and the bytes. The position makes intact data at a
   * wrong location invalid.
   */
  public static int computeChecksum(long position, byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(position).array());
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Sets the last four bytes of the range to the checksum of the others. */
  public static void writeTrailer(long position, byte[] bytes, int offset, int length) {
    int checksum = computeChecksum(position, bytes, offset, length - LENGTH);
    ByteBuffer.wrap(bytes).putInt(offset + length - LENGTH, checksum);
  }

  public static boolean hasValidTrailer(long position, byte[] bytes, int offset, int length) {
    return computeChecksum(position, bytes, offset, length - LENGTH)
        == ByteBuffer.wrap(bytes).getInt(offset + length - LENGTH);
  }
}
