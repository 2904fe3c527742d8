package org.zinnia.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.function.Function;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.storage.disk.Checksums;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;

/**
 * Reads the frames of one of the {@link SnapshotFiles}: its label, and then its chunks. Throws
 * {@link InvalidDataException} if the file is corrupt or has an unreadable page.
 */
final class SnapshotReader implements Iterator<byte[]>, Closeable {
  private static final int MAXIMUM_FRAME_BYTES = 16 << 20;
  private static final int BUFFER_BYTES = 256 << 10;

  private final Disk disk;
  private final Path path;
  private final RandomAccessFile file;
  private final long fileLength;
  private final ByteBuffer buffer;
  private long fileOffset;
  private int nextIndex = -1;
  private int chunkCount;

  SnapshotReader(Disk disk, Path path) throws IOException {
    this.disk = disk;
    this.path = path;
    file = Disk.openForReading(path);
    fileLength = file.length();
    buffer = ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, fileLength)).limit(0);
  }

  long getFileLength() {
    return fileLength;
  }

  /** Call it first. */
  <T> T readLabel(Function<ByteReader, T> decoder) {
    ByteReader header = new ByteReader(ByteBuffer.wrap(next()));
    header.readVersion("snapshot", DataDirectory.FORMAT_VERSION);
    T label = decoder.apply(header);
    chunkCount = header.readInt();
    return label;
  }

  @Override
  public boolean hasNext() {
    return nextIndex < chunkCount;
  }

  @Override
  public byte[] next() {
    int index = nextIndex++;
    int length = readInt();
    InvalidDataException.require(
        length >= 0 && length <= MAXIMUM_FRAME_BYTES, "frame %d has length %d", index, length);
    byte[] content = readBytes(length);
    InvalidDataException.require(
        readInt() == Checksums.computeChecksum(index, content, 0, length),
        "frame %d has a wrong checksum",
        index);
    return content;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private int readInt() {
    return ByteBuffer.wrap(readBytes(Integer.BYTES)).getInt();
  }

  private byte[] readBytes(int length) {
    byte[] bytes = new byte[length];
    for (int offset = 0; offset < length; ) {
      if (!buffer.hasRemaining()) {
        fillBuffer();
      }
      int byteCount = Math.min(length - offset, buffer.remaining());
      buffer.get(bytes, offset, byteCount);
      offset += byteCount;
    }
    return bytes;
  }

  private void fillBuffer() {
    int length = (int) Math.min(buffer.capacity(), fileLength - fileOffset);
    InvalidDataException.require(
        length > 0 && disk.tryReadBytes(path, file, fileOffset, buffer.array(), 0, length),
        "file is truncated or unreadable from offset %d",
        fileOffset);
    fileOffset += length;
    buffer.position(0).limit(length);
  }
}
