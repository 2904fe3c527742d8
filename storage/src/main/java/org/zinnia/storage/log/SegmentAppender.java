package org.zinnia.storage.log;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector.FileOperation;

/** Appends to the open segment in whole pages. The last partial page is padded and rewritten. */
final class SegmentAppender implements Closeable {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final byte[] ZEROS = new byte[Disk.PAGE_BYTES];

  private final Disk disk;
  private final SegmentFiles files;
  private final ByteBuffer buffer = Disk.allocateAlignedBuffer(BUFFER_BYTES);
  private Disk.OpenFile file;
  private int segment;

  /** The file offset of the buffer's first byte. */
  private long bufferOffset;

  /** Continues the segment file that ends at {@code endPosition}. */
  SegmentAppender(Disk disk, SegmentFiles files, long endPosition) throws IOException {
    this.disk = disk;
    this.files = files;
    segment = LogRecord.getSegment(endPosition);
    byte[] partialPage = new byte[LogRecord.getOffset(endPosition) % Disk.PAGE_BYTES];
    bufferOffset = (long) LogRecord.getOffset(endPosition) - partialPage.length;
    try (RandomAccessFile input = new RandomAccessFile(files.getLocalPath(segment).toFile(), "r")) {
      input.seek(bufferOffset);
      input.readFully(partialPage);
    }
    buffer.put(partialPage);
    file = disk.openAligned(files.getLocalPath(segment));
  }

  void appendRecord(LogRecord record) throws IOException {
    byte[] bytes = record.bytes();
    for (int offset = 0; offset < record.getLength(); ) {
      int length = Math.min(buffer.remaining(), record.getLength() - offset);
      buffer.put(bytes, offset, length);
      offset += length;
      if (!buffer.hasRemaining()) {
        writeBuffer();
      }
    }
    if (record.getType() == LogRecord.Type.SEGMENT_END) {
      startNextSegment();
    }
  }

  void writeBuffer() throws IOException {
    int length = buffer.position();
    int alignedLength = Disk.alignLength(length);
    buffer.put(ZEROS, 0, alignedLength - length);
    disk.runLogOperation(FileOperation.WRITE, () -> file.writeBytes(buffer.flip(), bufferOffset));
    int completeLength = length - length % Disk.PAGE_BYTES;
    buffer.position(completeLength).limit(length).compact();
    bufferOffset += completeLength;
  }

  void syncData() throws IOException {
    disk.runLogOperation(FileOperation.SYNC, file::syncData);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** A segment is durable before its successor exists; recovery and backups depend on that. */
  private void startNextSegment() throws IOException {
    writeBuffer();
    syncData();
    file.close();
    segment++;
    Path path = Files.createFile(files.getLocalPath(segment));
    disk.syncPath(files.logDirectory());
    file = disk.openAligned(path);
    buffer.clear();
    bufferOffset = 0;
  }
}
