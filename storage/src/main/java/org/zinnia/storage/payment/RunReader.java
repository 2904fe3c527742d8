package org.zinnia.storage.payment;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.storage.disk.Disk;

/** Reads and checks the pages of a run in order. */
final class RunReader implements Closeable {
  private static final int BUFFER_BYTES = 128 << 10;

  private final FileInput input;
  private final RunFooter footer;
  private final Page page;
  private final KeyList keys = new KeyList(Page.MAXIMUM_KEY_COUNT);
  private final byte[] buffer;
  private long bufferOffset;
  private int bufferLength;
  private long nextOffset;

  RunReader(Disk disk, Path path, RunFooter footer) throws IOException {
    this.footer = footer;
    page = new Page(footer.range());
    buffer = new byte[(int) Math.min(BUFFER_BYTES, footer.pageBytes())];
    input = FileInput.open(disk, path);
  }

  /** Returns the list that each {@link #readPage} fills. */
  KeyList getKeys() {
    return keys;
  }

  Page getPage() {
    return page;
  }

  /** Returns false after the last page. */
  boolean readPage() throws CorruptRunException {
    if (nextOffset == footer.pageBytes()) {
      return false;
    }
    copyBytes(Page.HEADER_BYTES);
    copyBytes(page.getLength());
    input.requireIntact(page.isIntact(nextOffset), nextOffset);
    page.decodeKeys(keys);
    nextOffset += page.getLength();
    return true;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void copyBytes(int length) throws CorruptRunException {
    input.requireIntact(length >= 0 && nextOffset + length <= footer.pageBytes(), nextOffset);
    if (nextOffset + length > bufferOffset + bufferLength) {
      bufferOffset = nextOffset;
      bufferLength = (int) Math.min(buffer.length, footer.pageBytes() - nextOffset);
      input.readBytes(bufferOffset, buffer, bufferLength);
    }
    System.arraycopy(buffer, (int) (nextOffset - bufferOffset), page.getBytes(), 0, length);
  }
}
