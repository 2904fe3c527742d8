package org.zinnia.storage.index;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.storage.disk.Checksums;

/** Writes an index table, an immutable B+ tree, from keys in ascending order. */
final class TableWriter {
  static final int TRAILER_BYTES = 8;
  private static final int PAGE_BYTES = 4000;

  private final OutputStream output;

  /** The incomplete page of each level; the leaves are level 0. */
  private final List<ByteWriter> pages = new ArrayList<>();

  private final List<IndexTable.KeyRange> keyRanges = new ArrayList<>();
  private byte[] lastKey = new byte[0];
  private long fileLength;

  TableWriter(OutputStream output) {
    this.output = output;
  }

  void addEntry(byte[] key, byte[] value) throws IOException {
    boolean isSameKind = !keyRanges.isEmpty() && lastKey[0] == key[0];
    byte[] firstKey = isSameKind ? keyRanges.removeLast().firstKey() : key;
    keyRanges.add(new IndexTable.KeyRange(firstKey, key));
    lastKey = key;
    addToPage(0, value);
  }

  /** Writes the incomplete pages and the footer. The table must have at least one entry. */
  void finishTable() throws IOException {
    for (int level = 0; level < pages.size() - 1; level++) {
      if (pages.get(level).getLength() > 0) {
        addToPage(level + 1, writePage(pages.get(level)).encode());
      }
    }
    IndexTable.Footer footer =
        new IndexTable.Footer(writePage(pages.getLast()), pages.size() - 1, keyRanges);
    long footerOffset = writePage(new ByteWriter().write(footer)).offset();
    output.write(new ByteWriter(TRAILER_BYTES).writeLong(footerOffset).toBytes());
  }

  /** The key of an interior entry is the last key of its child, which is the last key added. */
  private void addToPage(int level, byte[] value) throws IOException {
    if (level == pages.size()) {
      pages.add(new ByteWriter(2 * PAGE_BYTES));
    }
    ByteWriter page =
        pages.get(level).writeByte(lastKey.length).writeBytes(lastKey).writeSizedBytes(value);
    if (page.getLength() >= PAGE_BYTES) {
      addToPage(level + 1, writePage(page).encode());
    }
  }

  private IndexTable.PageLocation writePage(ByteWriter page) throws IOException {
    int length = page.writeInt(0).getLength();
    byte[] bytes = page.toBuffer().array();
    IndexTable.PageLocation location = new IndexTable.PageLocation(fileLength, length);
    Checksums.writeTrailer(fileLength, bytes, 0, length);
    output.write(bytes, 0, length);
    fileLength += length;
    page.clear();
    return location;
  }
}
