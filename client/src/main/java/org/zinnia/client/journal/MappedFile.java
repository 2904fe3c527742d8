package org.zinnia.client.journal;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * A read-only mapping of a whole file. Unlike a {@code MappedByteBuffer}, it can exceed 2 GiB, and
 * {@link #close} releases the space of a deleted file at once.
 *
 * <p>{@code java.lang.foreign} is a preview in Java 21, with the same methods as later. Reflection
 * reaches it there without {@code --enable-preview}.
 */
final class MappedFile implements AutoCloseable {
  private static final Method OPEN_ARENA;
  private static final Method CLOSE_ARENA;
  private static final Method MAP_FILE;
  private static final Method AS_SLICE;
  private static final Method AS_BYTE_BUFFER;

  static {
    try {
      Class<?> arenaType = Class.forName("java.lang.foreign.Arena");
      Class<?> segmentType = Class.forName("java.lang.foreign.MemorySegment");
      OPEN_ARENA = arenaType.getMethod("ofShared");
      CLOSE_ARENA = arenaType.getMethod("close");
      MAP_FILE =
          FileChannel.class.getMethod(
              "map", FileChannel.MapMode.class, long.class, long.class, arenaType);
      AS_SLICE = segmentType.getMethod("asSlice", long.class, long.class);
      AS_BYTE_BUFFER = segmentType.getMethod("asByteBuffer");
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("java.lang.foreign is not available", exception);
    }
  }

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

  private static Object invokeMethod(Method method, @Nullable Object target, Object... arguments) {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException exception) {
      Throwables.throwIfUnchecked(exception.getTargetException());
      throw new IllegalStateException(method.getName() + " failed", exception.getTargetException());
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot call " + method, exception);
    }
  }
}
