package org.zinnia.client.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * An append-only file of checksummed frames. The writer syncs each appended frame before the next,
 * so a crash can tear only the last one.
 */
final class FrameFile {
  /** The payload length, the payload checksum, and the checksum of those two. */
  private static final int HEADER_LENGTH = 12;

  interface PayloadConsumer {
    void accept(ByteBuffer payload) throws IOException;
  }

  private record FrameRange(long startOffset, long endOffset) {}

  private FrameFile() {}

  static void writeFrame(FileChannel file, ByteBuffer payload) throws IOException {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_LENGTH)
            .putInt(payload.remaining())
            .putInt(computeChecksum(payload));
    header.putInt(computeChecksum(header.slice(0, 8))).flip();
    ByteBuffer[] buffers = {header, payload};
    while (header.hasRemaining() || payload.hasRemaining()) {
      file.write(buffers);
    }
  }

  /**
   * Passes each payload to {@code consumer} and returns the length of the intact frames. Throws
   * {@link InvalidDataException} if an intact frame follows a damaged one, which no crash causes.
   *
   * <p>It writes the last frame again, for the caller to sync. After a failed fsync, Linux keeps
   * the pages readable but marks them clean, so no later fsync would write them.
   */
  static long recoverFrames(FileChannel file, PayloadConsumer consumer) throws IOException {
    try (MappedFile bytes = new MappedFile(file)) {
      FrameRange last = scanFrames(bytes, consumer);
      ByteBuffer lastFrame =
          bytes.copySlice(last.startOffset, Math.toIntExact(last.endOffset - last.startOffset));
      while (lastFrame.hasRemaining()) {
        file.write(lastFrame, last.startOffset + lastFrame.position());
      }
      return last.endOffset;
    }
  }

  /** Like {@link #recoverFrames}, and writes nothing. */
  static void readFrames(FileChannel file, PayloadConsumer consumer) throws IOException {
    try (MappedFile bytes = new MappedFile(file)) {
      scanFrames(bytes, consumer);
    }
  }

  /** Returns the range of the last intact frame, which is empty if there is none. */
  private static FrameRange scanFrames(MappedFile bytes, PayloadConsumer consumer)
      throws IOException {
    long offset = 0;
    long lastOffset = 0;
    for (ByteBuffer payload = findPayload(bytes, 0);
        payload != null;
        payload = findPayload(bytes, offset)) {
      lastOffset = offset;
      offset += HEADER_LENGTH + payload.remaining();
      consumer.accept(payload);
    }
    for (long later = offset + 1; later < bytes.getLength(); later++) {
      if (findPayload(bytes, later) != null) {
        throw new InvalidDataException("the frame at offset " + offset + " is corrupt");
      }
    }
    return new FrameRange(lastOffset, offset);
  }

  private static @Nullable ByteBuffer findPayload(MappedFile bytes, long offset) {
    long remaining = bytes.getLength() - offset - HEADER_LENGTH;
    if (remaining < 0) {
      return null;
    }
    ByteBuffer header = bytes.copySlice(offset, HEADER_LENGTH);
    int length = header.getInt(0);
    if (length <= 0
        || length > remaining
        || header.getInt(8) != computeChecksum(header.slice(0, 8))) {
      return null;
    }
    ByteBuffer payload = bytes.copySlice(offset + HEADER_LENGTH, length);
    return header.getInt(4) == computeChecksum(payload) ? payload : null;
  }

  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }
}
