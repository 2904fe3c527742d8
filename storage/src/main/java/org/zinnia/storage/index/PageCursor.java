package org.zinnia.storage.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.zinnia.storage.disk.Checksums;

/** A position within a verified page of an index table. */
final class PageCursor {
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] page;
  private int offset;

  PageCursor(byte[] page) {
    this.page = page;
  }

  /** Returns the offset of each entry. */
  static int[] listOffsets(byte[] page) {
    IntArrayList offsets = new IntArrayList();
    for (PageCursor cursor = new PageCursor(page); !cursor.isExhausted(); cursor.skipEntry()) {
      offsets.add(cursor.offset);
    }
    return offsets.toIntArray();
  }

  /** Moves to the first entry whose key is not below {@code key}, which must exist. */
  void seekKey(byte[] key, int[] offsets) {
    int low = 0;
    int high = offsets.length - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      offset = offsets[middle];
      if (compareKey(key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    offset = offsets[low];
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
    return getKeyEnd() + Integer.BYTES + (int) INT_VIEW.get(page, getKeyEnd());
  }
}
