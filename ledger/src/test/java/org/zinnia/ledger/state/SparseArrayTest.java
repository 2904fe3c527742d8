package org.zinnia.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SparseArrayTest {
  private static final int PAGE_INDEX_COUNT = 1 << 23;

  @ParameterizedTest
  @ValueSource(ints = {10, 10_000, PAGE_INDEX_COUNT})
  void matchesASortedMap(int indexCount) {
    var random = new Random(indexCount);
    var array = new SparseArray<Integer>();
    var expected = new TreeMap<Integer, Integer>();
    for (int step = 0; step < 50_000; step++) {
      int index = random.nextInt(indexCount);
      Integer value = random.nextInt(4) == 0 ? null : step;
      assertThat(array.get(index)).isEqualTo(expected.get(index));
      array.put(index, value);
      expected.compute(index, (_, _) -> value);
      assertThat(array.get(index)).isEqualTo(value);
    }
    assertThat(array.getSize()).isEqualTo(expected.size());
    assertThat(array.listValues()).isEqualTo(expected.values().stream().toList());
  }

  @Test
  void allocatesInProportionToTheNumberOfScatteredElements() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int[] indexes = new Random(1).ints(4_000, 0, PAGE_INDEX_COUNT).toArray();
    var array = new SparseArray<String>();
    array.put(0, "page");

    long startByteCount = threads.getCurrentThreadAllocatedBytes();
    for (int index : indexes) {
      array.put(index, "page");
    }
    long byteCount = threads.getCurrentThreadAllocatedBytes() - startByteCount;

    assertThat(byteCount / indexes.length).isLessThan(256);
  }
}
