package org.zinnia.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * Reads a long file in aligned parts, and holds only those of the last range. Ascending ranges read
 * each part once. One thread uses it.
 */
public final class FileWindow implements Closeable {
  /** Fills a range of {@code bytes}. Returns false if zeros stand for unreadable pages. */
  @FunctionalInterface
  public interface PartReader {
    boolean readPart(int fileOffset, byte[] bytes, int offset, int length) throws IOException;
  }

  private final int fileLength;
  private final int partBytes;
  private final PartReader reader;
  private final Closeable file;
  private byte[] bytes = new byte[0];
  private int startOffset;
  private boolean hasUnreadablePage;

  public FileWindow(int fileLength, int partBytes, PartReader reader, Closeable file) {
    this.fileLength = fileLength;
    this.partBytes = partBytes;
    this.reader = reader;
    this.file = file;
  }

  public int getLength() {
    return fileLength;
  }

  /** Returns whether a range so far had zeros for a page that the device could not read. */
  public boolean hasUnreadablePage() {
    return hasUnreadablePage;
  }

  /**
   * Returns the range, as far as the file has it, between the position and the limit of a buffer.
   * Its array has only bytes of the file, and is never changed.
   */
  public ByteBuffer readRange(int offset, int length) throws IOException {
    int start = Math.min(offset, fileLength);
    int end = start + Math.min(length, fileLength - start);
    if (start < startOffset || end > startOffset + bytes.length) {
      moveWindow(start, end);
    }
    return ByteBuffer.wrap(bytes, start - startOffset, end - start);
  }

  /** Returns the rest of the part that has {@code offset}, up to {@code endOffset}. */
  public ByteBuffer readPart(int offset, int endOffset) throws IOException {
    return readRange(offset, Math.min(partBytes - offset % partBytes, endOffset - offset));
  }

  /** Reads the parts after the last range, so that it throws if one of them is lost. */
  public void readRemainingParts() throws IOException {
    while (startOffset + bytes.length < fileLength) {
      readPart(startOffset + bytes.length, fileLength);
    }
  }

  /** Writes up to {@code length} bytes from the start of the file. */
  public void copyBytes(int length, OutputStream output) throws IOException {
    for (int offset = 0; offset < Math.min(length, fileLength); offset += partBytes) {
      ByteBuffer part = readPart(offset, length);
      output.write(part.array(), part.position(), part.remaining());
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void moveWindow(int start, int end) throws IOException {
    int keptBytes = start < startOffset ? 0 : Math.max(0, startOffset + bytes.length - start);
    int nextStart = keptBytes > 0 ? start : start - start % partBytes;
    int nextEnd = Math.min(fileLength, Math.ceilDiv(end, partBytes) * partBytes);
    byte[] next = new byte[nextEnd - nextStart];
    System.arraycopy(bytes, bytes.length - keptBytes, next, 0, keptBytes);
    for (int offset = keptBytes; offset < next.length; offset += partBytes) {
      int length = Math.min(partBytes, next.length - offset);
      hasUnreadablePage |= !reader.readPart(nextStart + offset, next, offset, length);
    }
    bytes = next;
    startOffset = nextStart;
  }
}
