package org.zinnia.storage.payment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyListTest {
  /** Half of the keys are in one namespace. Many have few leading bits, or equal words. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 1_000, 100_000})
  void sortsRandomAndChosenKeysLikeAComparisonSort(int keyCount) {
    var random = new SplittableRandom(keyCount);
    var keys = new KeyList(keyCount);
    for (int index = 0; index < keyCount; index++) {
      int namespace = random.nextBoolean() ? 255 : random.nextInt(256);
      long high = random.nextLong() >> (random.nextBoolean() ? 0 : random.nextInt(Long.SIZE));
      keys.addKey(namespace, high, random.nextInt(-1, 2), keyCount - index);
    }
    int[] expected =
        IntStream.range(0, keyCount)
            .boxed()
            .sorted((first, second) -> keys.compareKey(first, keys, second))
            .mapToInt(Integer::intValue)
            .toArray();

    assertThat(keys.sortIndexes()).isEqualTo(expected);
  }
}
