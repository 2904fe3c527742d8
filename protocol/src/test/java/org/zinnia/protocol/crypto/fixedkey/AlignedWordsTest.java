package org.zinnia.protocol.crypto.fixedkey;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AlignedWordsTest {
  private static final int WORD_COUNT = 100_001;

  @Test
  void allocatesDisjointRangesAcrossSeveralArrays() {
    List<AlignedWords> ranges =
        Stream.generate(() -> AlignedWords.allocateWords(WORD_COUNT)).limit(25).toList();
    for (AlignedWords range : ranges) {
      int end = range.offset() + WORD_COUNT;
      assertThat(range.offset() % 8).isEqualTo(TableStore.PADDING_WORDS);
      assertThat(Arrays.stream(range.array(), range.offset(), end).sum()).isZero();
      Arrays.fill(range.array(), range.offset(), end, 1);
    }
  }
}
