package org.zinnia.storage.log;

import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * A record that has a position in the log. The thread that writes it encodes its immutable payload.
 */
public record QueuedRecord(
    long position, LogRecord.Type type, int syncedLength, int payloadLength, Encodable payload) {
  private static final byte[] EMPTY_HEADER = new byte[LogRecord.HEADER_BYTES];

  public QueuedRecord {
    if (payloadLength > LogRecord.MAXIMUM_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          type
              + " record of "
              + payloadLength
              + " bytes exceeds "
              + LogRecord.MAXIMUM_PAYLOAD_BYTES);
    }
  }

  public int getLength() {
    return LogRecord.HEADER_BYTES + payloadLength;
  }

  /** The result is in the array of {@code writer}, until that is used again. */
  LogRecord encodeRecord(ByteWriter writer) {
    writer.clear().writeBytes(EMPTY_HEADER).write(payload);
    if (writer.getLength() != getLength()) {
      throw new IllegalStateException(
          type + " record has " + writer.getLength() + " bytes, expected " + getLength());
    }
    return LogRecord.createRecord(
        position, type, syncedLength, writer.toBuffer().array(), payloadLength);
  }
}
