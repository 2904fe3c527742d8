package org.zinnia.storage.payment;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.zinnia.storage.disk.Checksums;

/**
 * The codec of a run's pages. A page has sorted keys of one namespace. It stores the high words and
 * the positions as differences, in the fewest whole bytes that hold its largest one.
 */
final class Page {
  static final int MAXIMUM_KEY_COUNT = 256;
  static final int HEADER_BYTES = 14;

  /** Includes the slack of one word, which a field at the end of a page is accessed with. */
  static final int BUFFER_BYTES =
      HEADER_BYTES + 3 * Long.BYTES * MAXIMUM_KEY_COUNT + 2 * Long.BYTES;

  private static final int NAMESPACE_OFFSET = 0;
  private static final int COUNT_OFFSET = 2;
  private static final int HIGH_BYTES_OFFSET = 3;
  private static final int POSITION_BYTES_OFFSET = 4;
  private static final int LEAF_BITS_OFFSET = 5;
  private static final int FIRST_HIGH_OFFSET = 6;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final BlockRange range;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

  Page(BlockRange range) {
    this.range = range;
  }

  byte[] getBytes() {
    return buffer.array();
  }

  /** Needs only the header. Returns -1 if that is invalid. */
  int getLength() {
    int highBytes = Byte.toUnsignedInt(buffer.get(HIGH_BYTES_OFFSET));
    int positionBytes = Byte.toUnsignedInt(buffer.get(POSITION_BYTES_OFFSET));
    return highBytes > Long.BYTES || positionBytes > Long.BYTES
        ? -1
        : HEADER_BYTES
            + getKeyCount() * (highBytes + Long.BYTES + positionBytes)
            + Checksums.LENGTH;
  }

  /** Returns the page's length. */
  int encodeKeys(KeyList keys, long fileOffset) {
    long firstPosition = range.firstHeight() << KeyList.LEAF_BITS;
    long usedBits = 0;
    for (int index = 0; index < keys.getSize(); index++) {
      usedBits |= keys.getPosition(index) - firstPosition;
    }
    int leafBits = countBits(usedBits & KeyList.LEAF_MASK);
    int positionBytes = countBytes(leafBits + countBits(usedBits >>> KeyList.LEAF_BITS));
    long firstHigh = keys.getHigh(0);
    int highBytes = countBytes(countBits(keys.getHigh(keys.getSize() - 1) - firstHigh));
    buffer
        .putShort(NAMESPACE_OFFSET, (short) keys.getNamespace(0))
        .put(COUNT_OFFSET, (byte) (keys.getSize() - 1))
        .put(HIGH_BYTES_OFFSET, (byte) highBytes)
        .put(POSITION_BYTES_OFFSET, (byte) positionBytes)
        .put(LEAF_BITS_OFFSET, (byte) leafBits)
        .putLong(FIRST_HIGH_OFFSET, firstHigh);
    byte[] bytes = getBytes();
    int offset = HEADER_BYTES;
    for (int index = 0, count = keys.getSize(); index < count; index++) {
      long position = keys.getPosition(index) - firstPosition;
      long packed = position >>> KeyList.LEAF_BITS << leafBits | (position & KeyList.LEAF_MASK);
      writeField(bytes, offset, highBytes, keys.getHigh(index) - firstHigh);
      writeField(bytes, offset + highBytes, Long.BYTES, keys.getLow(index));
      writeField(bytes, offset + highBytes + Long.BYTES, positionBytes, packed);
      offset += highBytes + Long.BYTES + positionBytes;
    }
    int length = offset + Checksums.LENGTH;
    Checksums.writeTrailer(getChecksumSeed(fileOffset), getBytes(), 0, length);
    return length;
  }

  boolean isIntact(long fileOffset) {
    int length = getLength();
    return length >= 0
        && Checksums.hasValidTrailer(getChecksumSeed(fileOffset), getBytes(), 0, length);
  }

  /**
   * Returns the highest position of the first key of {@code bound} up to that key's own, or {@link
   * KeyQuery#ABSENT}. The page is intact, and its first key is not after that one.
   */
  long findPosition(KeyList bound) {
    KeyList key = new KeyList(1);
    int index = 0;
    for (int limit = getKeyCount(); limit - index > 1; ) {
      int middle = (index + limit) >>> 1;
      decodeKeys(middle, middle + 1, key);
      if (key.compareKey(0, bound, 0) <= 0) {
        index = middle;
      } else {
        limit = middle;
      }
    }
    decodeKeys(index, index + 1, key);
    return key.hasSameKey(0, bound, 0) ? key.getPosition(0) : KeyQuery.ABSENT;
  }

  /** Returns whether this intact page begins after the first key of {@code bound}. */
  boolean startsAfter(KeyList bound) {
    KeyList key = new KeyList(1);
    decodeKeys(0, 1, key);
    return key.compareKey(0, bound, 0) > 0;
  }

  /** Replaces the content of {@code keys}. The page is intact. */
  void decodeKeys(KeyList keys) {
    decodeKeys(0, getKeyCount(), keys);
  }

  private void decodeKeys(int startIndex, int endIndex, KeyList keys) {
    int namespace = buffer.getShort(NAMESPACE_OFFSET);
    int highBytes = buffer.get(HIGH_BYTES_OFFSET);
    int positionBytes = buffer.get(POSITION_BYTES_OFFSET);
    int leafBits = buffer.get(LEAF_BITS_OFFSET);
    long firstHigh = buffer.getLong(FIRST_HIGH_OFFSET);
    int keyBytes = highBytes + Long.BYTES + positionBytes;
    long firstHeight = range.firstHeight();
    byte[] bytes = getBytes();
    keys.setSize(endIndex - startIndex);
    for (int index = 0; index < endIndex - startIndex; index++) {
      int offset = HEADER_BYTES + (startIndex + index) * keyBytes;
      long packed = readField(bytes, offset + highBytes + Long.BYTES, positionBytes);
      long height = firstHeight + (packed >>> leafBits);
      keys.setKey(
          index,
          namespace,
          firstHigh + readField(bytes, offset, highBytes),
          readField(bytes, offset + highBytes, Long.BYTES),
          height << KeyList.LEAF_BITS | (packed & ((1L << leafBits) - 1)));
    }
  }

  private int getKeyCount() {
    return Byte.toUnsignedInt(buffer.get(COUNT_OFFSET)) + 1;
  }

  /** Makes an intact page of another run invalid. */
  private long getChecksumSeed(long fileOffset) {
    return fileOffset + range.firstHeight() + range.lastId().hash().word0();
  }

  private static void writeField(byte[] bytes, int offset, int byteCount, long value) {
    WORDS.set(bytes, offset, value << (Long.SIZE - Byte.SIZE * byteCount));
  }

  private static long readField(byte[] bytes, int offset, int byteCount) {
    return (long) WORDS.get(bytes, offset) >>> (Long.SIZE - Byte.SIZE * byteCount);
  }

  private static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  private static int countBytes(int bitCount) {
    return Math.max(1, Math.ceilDiv(bitCount, Byte.SIZE));
  }
}
