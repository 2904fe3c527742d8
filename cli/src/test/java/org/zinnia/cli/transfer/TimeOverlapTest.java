package org.zinnia.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.cli.transfer.TimeOverlap.HeightRange;

class TimeOverlapTest {
  private static final long FINAL_HEIGHT = 9;

  /** The times are by height, from 0. Epochs start at the heights 4 and 7. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0 1 2 3 4 5 6 7 8 9",
        "0 1 4 7 2 4 6 7 8 9",
        "0 1 2 9 3 3 4 5 6 7",
        "0 5 6 7 1 2 9 3 4 8",
        "0 7 8 9 4 5 6 1 2 3"
      })
  void findsEveryBlockOfARangeFromAnyPairOfCrossings(String timeList) {
    long[] times = Arrays.stream(timeList.split(" ")).mapToLong(Long::parseLong).toArray();
    for (long from = 1; from <= 9; from++) {
      for (long to = from + 1; to <= 10; to++) {
        var overlap = new TimeOverlap(from, to, List.of(3L, 6L), height -> times[(int) height]);
        List<Long> expected =
            LongStream.rangeClosed(1, FINAL_HEIGHT)
                .filter(height -> overlap.containsTime(times[(int) height]))
                .boxed()
                .toList();
        for (long startHeight : listCrossings(times, from)) {
          assertThat(listHeights(overlap.listEarlierRanges(startHeight)))
              .isEqualTo(expected.stream().filter(height -> height <= startHeight).toList());
          for (long endHeight : listCrossings(times, to)) {
            var selected = new HeightRange(startHeight, endHeight);
            assertThat(listHeights(overlap.listCoveringRanges(selected, FINAL_HEIGHT)))
                .as("from %d to %d, %s", from, to, selected)
                .containsAll(expected)
                .doesNotHaveDuplicates()
                .isSorted();
          }
        }
      }
    }
  }

  private static long[] listCrossings(long[] times, long time) {
    return LongStream.rangeClosed(0, FINAL_HEIGHT)
        .filter(height -> times[(int) height] < time)
        .filter(height -> height == FINAL_HEIGHT || times[(int) height + 1] >= time)
        .toArray();
  }

  private static List<Long> listHeights(List<HeightRange> ranges) {
    return ranges.stream()
        .flatMap(
            range -> LongStream.rangeClosed(range.startHeight() + 1, range.endHeight()).boxed())
        .toList();
  }
}
