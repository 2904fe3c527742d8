package org.zinnia.history.receipt;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockTimesTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "10, 1", "11, 2", "20, 2", "22, 4", "26, 5", "35, 6", "60, 7", "61, -1"})
  void findsTheFirstBlockAtATime(long hour, long expectedHeight) {
    assertThat(findHeight(hour, 10, 20, 20, 25, 30, 40, 60)).isEqualTo(expectedHeight);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1",
    "10, 1",
    "11, 2",
    "20, 2",
    "25, 4",
    "35, 6",
    "51, 7",
    "61, -1",
    "9000, -1",
    "9001, -1"
  })
  void ignoresAFutureTimeThatTheNextEpochCorrected(long hour, long expectedHeight) {
    assertThat(findHeight(hour, 10, 20, 20, 9_000, 30, 40, 60)).isEqualTo(expectedHeight);
  }

  @ParameterizedTest
  @CsvSource({"9011, 2", "9022, 4", "9026, 7", "9061, -1"})
  void ignoresABackdatedStartOfAnEpoch(long hour, long expectedHeight) {
    assertThat(findHeight(hour, 9_010, 9_020, 9_020, 9_025, 1, 2, 9_060)).isEqualTo(expectedHeight);
  }

  /** Both epochs pass the seconds 16 to 40, and the first has the smaller gaps. */
  @ParameterizedTest
  @CsvSource({"15, 2", "16, 6", "25, 6", "35, 6", "36, 7", "40, 7", "41, 7", "61, -1"})
  void takesTheLaterEpochIfBothPassATimeWithRegularGaps(long second, long expectedHeight) {
    long[] blockSeconds = {10, 20, 30, 40, 15, 35, 60};

    assertThat(
            BlockTimes.findFirstHeight(
                1_000 * second,
                1,
                blockSeconds.length,
                List.of(4L),
                height -> 1_000 * blockSeconds[(int) height - 1]))
        .isEqualTo(expectedHeight);
  }

  /** {@code blockHours} are the times from height 1 on. Epoch 1 starts at height 5. */
  private static long findHeight(long hour, long... blockHours) {
    return BlockTimes.findFirstHeight(
        HOURS.toMillis(hour),
        1,
        blockHours.length,
        List.of(4L),
        height -> HOURS.toMillis(blockHours[(int) height - 1]));
  }
}
