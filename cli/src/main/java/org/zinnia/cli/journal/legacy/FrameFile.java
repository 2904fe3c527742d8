package org.zinnia.cli.journal.legacy;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;

/** A file of checksummed frames. Each was synced before the next, so only the last can be torn. */
final class FrameFile {
  /** The payload length, the payload checksum, and the checksum of those two. */
  private static final int HEADER_LENGTH = 12;

  private FrameFile() {}

  /** Throws {@link InvalidDataException} if an intact frame follows a damaged one. */
  static void readFrames(Path path, Consumer<ByteBuffer> consumer) throws IOException {
    try (FileChannel file = FileChannel.open(path);
        Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
      long offset = 0;
      for (ByteBuffer payload = findPayload(bytes, 0);
          payload != null;
          payload = findPayload(bytes, offset)) {
        offset += HEADER_LENGTH + payload.remaining();
        consumer.accept(payload);
      }
      for (long later = offset + 1; later < bytes.byteSize(); later++) {
        if (findPayload(bytes, later) != null) {
          throw new InvalidDataException("the frame at offset " + offset + " is corrupt");
        }
      }
    }
  }

  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  private static @Nullable ByteBuffer findPayload(MemorySegment bytes, long offset) {
    long remaining = bytes.byteSize() - offset - HEADER_LENGTH;
    if (remaining < 0) {
      return null;
    }
    ByteBuffer header = copySlice(bytes, offset, HEADER_LENGTH);
    int length = header.getInt(0);
    if (length <= 0
        || length > remaining
        || header.getInt(8) != computeChecksum(header.slice(0, 8))) {
      return null;
    }
    ByteBuffer payload = copySlice(bytes, offset + HEADER_LENGTH, length);
    return header.getInt(4) == computeChecksum(payload.duplicate()) ? payload : null;
  }

  private static ByteBuffer copySlice(MemorySegment bytes, long offset, int length) {
    return ByteBuffer.wrap(bytes.asSlice(offset, length).toArray(ValueLayout.JAVA_BYTE));
  }
}
