package org.zinnia.history.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockTimesTest {
  /** By height. The time falls at the start of epoch 1, at height 5. */
  private static final long[] TIMES = {0, 10, 20, 20, 50, 30, 40, 60, 70};

  @ParameterizedTest
  @CsvSource({"0, 1", "10, 1", "11, 2", "20, 2", "35, 4", "51, 7", "61, -1"})
  void findsTheFirstBlockEvenIfTheTimeFalls(long timeMillis, long expectedHeight) {
    assertThat(
            BlockTimes.findFirstHeight(
                timeMillis, 1, 7, List.of(4L), height -> TIMES[(int) height]))
        .isEqualTo(expectedHeight);
  }
}
