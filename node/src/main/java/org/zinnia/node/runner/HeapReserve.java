package org.zinnia.node.runner;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;

/**
 * Detects an exhausted heap before the process ends. Every collector clears the soft references
 * before it throws an {@link OutOfMemoryError}, which also frees this reserve for the reaction.
 * Thread-safe.
 */
final class HeapReserve implements HeapGuard.Reserve {
  /** Below the size at which G1 needs contiguous regions. */
  private static final int PART_BYTES = 64 << 10;

  private final int partCount;
  private List<SoftReference<byte[]>> parts = List.of();

  HeapReserve(long byteCount) {
    partCount = (int) Math.ceilDiv(byteCount, PART_BYTES);
  }

  /** Call this often, because a collector also clears references that were not used recently. */
  @Override
  public synchronized boolean isFilled() {
    return !parts.isEmpty() && areUncleared(parts);
  }

  /** Returns false, and holds nothing, unless the heap has room for twice the reserve. */
  @Override
  public synchronized boolean tryFill() {
    parts = List.of();
    List<SoftReference<byte[]>> added = new ArrayList<>();
    while (added.size() < 2 * partCount) {
      added.add(new SoftReference<>(new byte[PART_BYTES]));
      if (added.getFirst().get() == null) {
        return false;
      }
    }
    parts = areUncleared(added) ? List.copyOf(added.subList(0, partCount)) : List.of();
    return !parts.isEmpty();
  }

  private static boolean areUncleared(List<SoftReference<byte[]>> references) {
    return references.stream().allMatch(reference -> reference.get() != null);
  }
}
