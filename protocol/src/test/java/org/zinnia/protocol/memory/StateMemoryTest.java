package org.zinnia.protocol.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StateMemoryTest {
  private static final int OBJECT_BYTES = 4096;
  private static final int LIMIT_BYTES = 4 << 20;

  private final StateMemory memory = new StateMemory();
  private final List<byte[]> objects = new ArrayList<>();

  @Test
  @Timeout(60)
  void overflowsAtTheLimitUntilTheObjectsAreCollected() {
    memory.setOverflowStore(ByteBuffer::allocate, () -> LIMIT_BYTES);
    while (memory.allocateIfFull(OBJECT_BYTES) == null) {
      objects.add(memory.trackObject(new byte[OBJECT_BYTES], OBJECT_BYTES));
    }
    assertThat(objects).hasSize(LIMIT_BYTES / OBJECT_BYTES);

    objects.clear();
    while (memory.getUsedBytes() > 0) {
      System.gc();
    }

    assertThat(memory.allocateIfFull(OBJECT_BYTES)).isNull();
  }

  @Test
  void keepsTheStoreOfALaterNode() {
    StateMemory.OverflowStore earlier = ByteBuffer::allocateDirect;
    StateMemory.OverflowStore later = ByteBuffer::allocate;
    memory.setOverflowStore(earlier, () -> 0);
    memory.setOverflowStore(later, () -> 0);

    memory.removeOverflowStore(earlier);
    assertThat(memory.allocateIfFull(OBJECT_BYTES).isDirect()).isFalse();

    memory.removeOverflowStore(later);
    assertThat(memory.allocateIfFull(OBJECT_BYTES)).isNull();
  }
}
