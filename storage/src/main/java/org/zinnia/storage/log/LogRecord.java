package org.zinnia.storage.log;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.storage.disk.Checksums;

/**
 * A record within {@code bytes}, whose header checksum is valid.
 *
 * @param position the segment number in the high 32 bits, and the file offset in the low 32 bits
 * @param start the index of the record's first byte in {@code bytes}
 */
public record LogRecord(long position, byte[] bytes, int start) {
  static final int HEADER_BYTES = 17;
  public static final int MAXIMUM_PAYLOAD_BYTES = 64 << 20;

  private static final int LENGTH_OFFSET = 1;
  private static final int SYNCED_LENGTH_OFFSET = 5;
  private static final int PAYLOAD_CHECKSUM_OFFSET = 9;
  private static final Type[] TYPES = Type.values();

  /** The type code is the ordinal plus 1, so that zero padding is never a record. */
  public enum Type {
    SEGMENT_START,
    SEGMENT_END,
    BLOCK,
    COMMIT,
    ROLLBACK,
    RESET,
    BACKFILL,
    DOCUMENT,
    JOIN,
    COMPACT_BLOCK;

    public boolean isBlock() {
      return this == BLOCK || this == COMPACT_BLOCK;
    }
  }

  static long createPosition(int segment, int offset) {
    return (long) segment << 32 | offset;
  }

  public static int getSegment(long position) {
    return (int) (position >>> 32);
  }

  public static int getOffset(long position) {
    return (int) position;
  }

  /**
   * Fills in the header of a record whose payload follows it in {@code bytes}.
   *
   * @param syncedLength the length of the segment that is known to be durable
   */
  static LogRecord createRecord(
      long position, Type type, int syncedLength, byte[] bytes, int payloadLength) {
    ByteBuffer.wrap(bytes)
        .put((byte) (type.ordinal() + 1))
        .putInt(payloadLength)
        .putInt(syncedLength)
        .putInt(Checksums.computeChecksum(position, bytes, HEADER_BYTES, payloadLength));
    Checksums.writeTrailer(position, bytes, 0, HEADER_BYTES);
    return new LogRecord(position, bytes, 0);
  }

  /** Returns null unless a valid header is at {@code start}. */
  static @Nullable LogRecord parseHeader(long position, byte[] bytes, int start) {
    if (bytes.length - start < HEADER_BYTES || bytes[start] < 1 || bytes[start] > TYPES.length) {
      return null;
    }
    LogRecord record = new LogRecord(position, bytes, start);
    int payloadLength = record.readField(LENGTH_OFFSET);
    boolean isValid =
        payloadLength >= 0
            && payloadLength <= MAXIMUM_PAYLOAD_BYTES
            && Checksums.hasValidTrailer(position, bytes, start, HEADER_BYTES);
    return isValid ? record : null;
  }

  public Type getType() {
    return TYPES[bytes[start] - 1];
  }

  public int getLength() {
    return HEADER_BYTES + readField(LENGTH_OFFSET);
  }

  int getSyncedLength() {
    return readField(SYNCED_LENGTH_OFFSET);
  }

  boolean hasValidPayload() {
    return getLength() <= bytes.length - start
        && Checksums.computeChecksum(
                position, bytes, start + HEADER_BYTES, readField(LENGTH_OFFSET))
            == readField(PAYLOAD_CHECKSUM_OFFSET);
  }

  public ByteReader createPayloadReader() {
    return new ByteReader(ByteBuffer.wrap(bytes, start + HEADER_BYTES, readField(LENGTH_OFFSET)));
  }

  /** Decodes what follows the id in a record of a block. */
  public FullBlock readBlock(ByteReader reader) {
    return getType() == Type.BLOCK
        ? FullBlock.read(reader)
        : CompactBlock.read(reader).decodeBlock();
  }

  private int readField(int offset) {
    return ByteBuffer.wrap(bytes).getInt(start + offset);
  }
}
