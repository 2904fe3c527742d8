package org.zinnia.node.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SlotAllocatorTest {
  private static final int SLOT_COUNT = 64;

  private final List<ByteBuffer> regions = new ArrayList<>();
  private final SlotAllocator allocator =
      new SlotAllocator(
          Long.BYTES,
          () -> {
            regions.add(ByteBuffer.allocateDirect(SLOT_COUNT * Long.BYTES));
            return regions.getLast();
          });

  /** Each round fills half a region with pages, of which one never changes again. */
  @Test
  @Timeout(120)
  void reusesTheSlotsAroundThoseThatStayInUse() {
    List<ByteBuffer> retained = new ArrayList<>();
    for (int round = 0; round < 8; round++) {
      retained.add(allocator.allocateSlot().putLong(0, round));
      IntStream.range(0, SLOT_COUNT / 2).forEach(_ -> allocator.allocateSlot().putLong(0, -1));
      while (allocator.releaseCollectedSlots() > retained.size()) {
        System.gc();
      }
    }

    assertThat(regions).hasSize(1);
    assertThat(retained)
        .map(slot -> slot.getLong(0))
        .containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L);
  }
}
