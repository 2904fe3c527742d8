package org.zinnia.storage.payment;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.disk.Checksums;

/** The end of a run's file, after {@code pageBytes} of pages. */
record RunFooter(BlockRange range, long keyCount, long pageBytes) {
  static final int LENGTH = 1 + 6 * Long.BYTES + Digest.LENGTH + Checksums.LENGTH;

  private static final int FORMAT_VERSION = 1;

  static RunFooter read(FileInput input) throws IOException {
    long offset = input.getLength() - LENGTH;
    byte[] bytes = input.readBytes(offset, LENGTH);
    input.requireIntact(
        Checksums.hasValidTrailer(offset, bytes, 0, LENGTH) && bytes[0] == FORMAT_VERSION, offset);
    ByteReader reader = new ByteReader(ByteBuffer.wrap(bytes).position(1));
    return new RunFooter(BlockRange.read(reader), reader.readLong(), offset);
  }

  byte[] encode() {
    byte[] bytes =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .write(range)
            .writeLong(keyCount)
            .writeInt(0)
            .toBytes();
    Checksums.writeTrailer(pageBytes, bytes, 0, LENGTH);
    return bytes;
  }

  long getFileLength() {
    return pageBytes + LENGTH;
  }
}
