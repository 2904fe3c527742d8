package org.zinnia.client.journal;

import static org.zinnia.client.journal.ForeignApi.ARENA;
import static org.zinnia.client.journal.ForeignApi.AS_BYTE_BUFFER;
import static org.zinnia.client.journal.ForeignApi.MEMORY_SEGMENT;
import static org.zinnia.client.journal.ForeignApi.getMethod;
import static org.zinnia.client.journal.ForeignApi.invokeMethod;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * A read-only mapping of a whole file. Unlike a {@code MappedByteBuffer}, it can exceed 2 GiB, and
 * {@link #close} releases the space of a deleted file at once.
 */
final class MappedFile implements AutoCloseable {
  private static final Method OPEN_ARENA = getMethod(ARENA, "ofShared");
  private static final Method CLOSE_ARENA = getMethod(ARENA, "close");
  private static final Method MAP_FILE =
      getMethod(FileChannel.class, "map", FileChannel.MapMode.class, long.class, long.class, ARENA);
  private static final Method AS_SLICE =
      getMethod(MEMORY_SEGMENT, "asSlice", long.class, long.class);

  private final Object arena = invokeMethod(OPEN_ARENA, null);
  private final Object segment;
  private final long length;

  /** The mapping outlives {@code file}. */
  MappedFile(FileChannel file) throws IOException {
    length = file.size();
    try {
      segment = invokeMethod(MAP_FILE, file, FileChannel.MapMode.READ_ONLY, 0L, length, arena);
    } catch (IllegalStateException exception) {
      throw new IOException("cannot map " + length + " bytes: " + exception.getCause(), exception);
    }
  }

  long getLength() {
    return length;
  }

  /** Returns a copy, because Java 21 cannot compute a checksum over a view of a shared mapping. */
  ByteBuffer copySlice(long offset, int sliceLength) {
    Object slice = invokeMethod(AS_SLICE, segment, offset, (long) sliceLength);
    return ByteBuffer.allocate(sliceLength)
        .put((ByteBuffer) invokeMethod(AS_BYTE_BUFFER, slice))
        .flip();
  }

  @Override
  public void close() {
    invokeMethod(CLOSE_ARENA, arena);
  }
}
