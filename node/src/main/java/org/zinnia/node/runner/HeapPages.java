package org.zinnia.node.runner;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Makes Linux back the heap with memory. The first use of a page costs seconds for each gigabyte on
 * a virtual machine. {@code -XX:+AlwaysPreTouch} would pay that before each start of the node.
 */
final class HeapPages {
  /** The kernel holds a lock of the address space during each call. */
  private static final long STEP_BYTES = 2 << 20;

  /**
   * The pause after a step, as a multiple of its duration. Without it, the page faults of other
   * threads wait behind the steps, and a leader times out.
   */
  private static final int PAUSE_FACTOR = 3;

  /** Since Linux 5.14. It changes no content. */
  private static final int MADV_POPULATE_WRITE = 23;

  private record Mapping(long start, long length) {}

  private HeapPages() {}

  /** Returns the number of populated bytes, which is 0 on a system without this function. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  static long populateHeap(long maximumBytes) {
    long populatedBytes = 0;
    try {
      Mapping heap = findHeap().orElseThrow();
      Linker linker = Linker.nativeLinker();
      MethodHandle madvise =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
      while (populatedBytes + STEP_BYTES <= Math.min(heap.length, maximumBytes)) {
        long startNanos = System.nanoTime();
        if ((int) madvise.invokeExact(heap.start + populatedBytes, STEP_BYTES, MADV_POPULATE_WRITE)
            != 0) {
          break;
        }
        populatedBytes += STEP_BYTES;
        LockSupport.parkNanos(PAUSE_FACTOR * (System.nanoTime() - startNanos));
      }
    } catch (Error error) {
      throw error;
    } catch (Throwable _) {
      // The pages are then populated at their first use.
    }
    return populatedBytes;
  }

  /** The committed heap is the largest private anonymous mapping that is writable. */
  private static Optional<Mapping> findHeap() throws IOException {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/maps"))) {
      return lines
          .map(line -> line.trim().split("[ -]+", -1))
          .filter(fields -> fields.length == 7 && fields[2].equals("rw") && fields[3].equals("p"))
          .map(
              fields -> {
                long start = Long.parseUnsignedLong(fields[0], 16);
                return new Mapping(start, Long.parseUnsignedLong(fields[1], 16) - start);
              })
          .max(Comparator.comparingLong(Mapping::length));
    }
  }
}
