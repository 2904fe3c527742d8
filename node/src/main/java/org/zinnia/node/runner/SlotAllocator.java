package org.zinnia.node.runner;

import java.lang.ref.PhantomReference;
import java.lang.ref.ReferenceQueue;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides large buffers into slots of one size, and reuses a slot once its buffer is collected.
 * Otherwise one page that never changes would keep a whole file. Not thread-safe.
 */
final class SlotAllocator {
  private static final class Region {
    final long sequence;
    final ByteBuffer memory;
    final BitSet usedSlots = new BitSet();

    /** A reference is enqueued only while it is reachable itself. */
    final @Nullable Slot[] slots;

    Region(long sequence, ByteBuffer memory, int slotCount) {
      this.sequence = sequence;
      this.memory = memory;
      slots = new Slot[slotCount];
    }
  }

  private static final class Slot extends PhantomReference<ByteBuffer> {
    final Region region;
    final int index;

    Slot(ByteBuffer buffer, ReferenceQueue<ByteBuffer> queue, Region region, int index) {
      super(buffer, queue);
      this.region = region;
      this.index = index;
    }
  }

  private final int slotBytes;
  private final Supplier<ByteBuffer> regionSource;
  private final ReferenceQueue<ByteBuffer> collectedSlots = new ReferenceQueue<>();
  private final Set<Region> regions = new HashSet<>();

  /** Those with a free slot. The oldest is filled first, so that the newer ones become empty. */
  private final NavigableSet<Region> openRegions =
      new TreeSet<>(Comparator.comparingLong(region -> region.sequence));

  private long nextSequence;
  private int usedSlotCount;

  SlotAllocator(int slotBytes, Supplier<ByteBuffer> regionSource) {
    this.slotBytes = slotBytes;
    this.regionSource = regionSource;
  }

  ByteBuffer allocateSlot() {
    releaseCollectedSlots();
    if (openRegions.isEmpty()) {
      ByteBuffer memory = regionSource.get();
      Region added = new Region(nextSequence++, memory, memory.capacity() / slotBytes);
      regions.add(added);
      openRegions.add(added);
    }
    Region region = openRegions.getFirst();
    int index = region.usedSlots.nextClearBit(0);
    ByteBuffer buffer = region.memory.slice(index * slotBytes, slotBytes);
    region.usedSlots.set(index);
    usedSlotCount++;
    region.slots[index] = new Slot(buffer, collectedSlots, region, index);
    if (region.usedSlots.nextClearBit(index) == region.slots.length) {
      openRegions.remove(region);
    }
    return buffer;
  }

  /** Leaves each region that this empties to the collector. Returns the number of used slots. */
  int releaseCollectedSlots() {
    while (collectedSlots.poll() instanceof Slot slot) {
      Region region = slot.region;
      region.usedSlots.clear(slot.index);
      region.slots[slot.index] = null;
      usedSlotCount--;
      if (region.usedSlots.isEmpty()) {
        regions.remove(region);
        openRegions.remove(region);
      } else {
        openRegions.add(region);
      }
    }
    return usedSlotCount;
  }
}
