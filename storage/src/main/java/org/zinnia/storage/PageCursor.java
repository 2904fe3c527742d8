package org.zinnia.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A position within a verified page of an index table. */
final class PageCursor {
  private final byte[] page;
  private int offset;

  PageCursor(byte[] page) {
    this.page = page;
  }

  boolean isExhausted() {
    return offset == page.length - Checksums.LENGTH;
  }

  int compareKey(byte[] key) {
    return Arrays.compareUnsigned(page, offset + 1, getKeyEnd(), key, 0, key.length);
  }

  byte[] getKey() {
    return Arrays.copyOfRange(page, offset + 1, getKeyEnd());
  }

  byte[] getValue() {
    return Arrays.copyOfRange(page, getKeyEnd() + Integer.BYTES, getValueEnd());
  }

  void skipEntry() {
    offset = getValueEnd();
  }

  private int getKeyEnd() {
    return offset + 1 + (page[offset] & 0xff);
  }

  private int getValueEnd() {
    return getKeyEnd() + Integer.BYTES + ByteBuffer.wrap(page).getInt(getKeyEnd());
  }
}
