package org.zinnia.storage.payment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import org.jspecify.annotations.Nullable;

/** Allocates the filters outside the heap, and outside the limit of direct buffers. */
final class NativeMemory {
  static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final long HUGE_PAGE_BYTES = 2 << 20;

  @FunctionalInterface
  interface ArenaTask<T extends @Nullable Object> {
    T runTask(Arena arena) throws IOException;
  }

  private NativeMemory() {}

  /** The result owns the arena, which a failure closes. */
  @SuppressWarnings("MustBeClosedChecker")
  static <T extends @Nullable Object> T runWithArena(ArenaTask<T> task) throws IOException {
    Arena arena = Arena.ofShared();
    try {
      return task.runTask(arena);
    } catch (IOException | UncheckedIOException exception) {
      arena.close();
      throw exception;
    }
  }

  /** Returns zeros that begin at a cache line. Closing {@code arena} frees them. */
  static MemorySegment allocateBytes(Arena arena, long byteCount) throws IOException {
    try {
      return usesHugePages(byteCount)
          ? HugePages.mapBytes(arena, byteCount)
          : arena.allocate(byteCount, KeyFilter.BLOCK_BYTES);
    } catch (OutOfMemoryError error) {
      throw new IOException("cannot allocate " + byteCount + " bytes for the payment index", error);
    }
  }

  static long countResidentBytes(long byteCount) {
    return usesHugePages(byteCount) ? alignUp(byteCount) : byteCount;
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  static void addCloseAction(Arena arena, Runnable action) {
    MemorySegment _ = MemorySegment.NULL.reinterpret(arena, _ -> action.run());
  }

  /** The node's limits on inlining make a segment's accessors twice as slow as a buffer's. */
  static LongBuffer viewWords(MemorySegment segment) {
    return segment.asByteBuffer().order(WORD.order()).asLongBuffer();
  }

  private static boolean usesHugePages(long byteCount) {
    return byteCount >= HUGE_PAGE_BYTES / 2 && System.getProperty("os.name").equals("Linux");
  }

  private static long alignUp(long value) {
    return Math.ceilDiv(value, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
  }

  /** With small pages, each probe of a filter also misses the TLB. See journal/payment-index.md. */
  @SuppressWarnings("restricted")
  private static final class HugePages {
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final int MADV_HUGEPAGE = 14;
    private static final long MAP_FAILED = -1;
    private static final ValueLayout LONG = ValueLayout.JAVA_LONG;
    private static final ValueLayout INT = ValueLayout.JAVA_INT;
    private static final MethodHandle MMAP =
        findFunction("mmap", FunctionDescriptor.of(LONG, LONG, LONG, INT, INT, INT, LONG));
    private static final MethodHandle MADVISE =
        findFunction("madvise", FunctionDescriptor.ofVoid(LONG, LONG, INT));
    private static final MethodHandle MUNMAP =
        findFunction("munmap", FunctionDescriptor.ofVoid(LONG, LONG));

    static MemorySegment mapBytes(Arena arena, long byteCount) {
      long usedBytes = alignUp(byteCount);
      long mappedBytes = usedBytes + HUGE_PAGE_BYTES;
      long address =
          (long)
              callFunction(MMAP, 0L, mappedBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
      if (address == MAP_FAILED) {
        throw new OutOfMemoryError("mmap has refused " + mappedBytes + " bytes");
      }
      callFunction(MADVISE, alignUp(address), usedBytes, MADV_HUGEPAGE);
      return MemorySegment.ofAddress(alignUp(address))
          .reinterpret(byteCount, arena, _ -> callFunction(MUNMAP, address, mappedBytes));
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static Object callFunction(MethodHandle function, Object... arguments) {
      try {
        return function.invokeWithArguments(arguments);
      } catch (Throwable failure) {
        throw new IllegalStateException("a call of the C library has failed", failure);
      }
    }
  }
}
