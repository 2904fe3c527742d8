package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.client.read.TimeSearch;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.hash.Digest;

class TimeSearchTest {
  /** By height. The time falls at the start of epoch 1, at height 4. */
  private static final long[] TIMES = {0, 10, 20, 50, 30, 40, 60};

  @ParameterizedTest
  @CsvSource({"15, 2, false", "25, 3, false", "35, 3, true", "35, 5, true", "55, 6, false"})
  void detectsATimeThatTheChainPassedTwice(long timeMillis, long height, boolean expected) {
    assertThat(
            TimeSearch.isAmbiguous(
                createHeader(height),
                timeMillis,
                List.of(createHeader(3)),
                TimeSearchTest::createHeader))
        .isEqualTo(expected);
  }

  @Test
  void takesNoAnswerThatOnlyFaultyReplicasCanHaveGiven() {
    var future = Optional.of(createHeader(3));
    var correct = Optional.of(createHeader(5));

    assertThat(TimeSearch.selectAnswer(List.of(future, correct, correct), 1))
        .isEqualTo(createHeader(5));
    assertThat(TimeSearch.selectAnswer(List.of(future, Optional.empty(), Optional.empty()), 1))
        .isNull();
    assertThatThrownBy(() -> TimeSearch.selectAnswer(List.of(future, correct), 1))
        .isInstanceOf(UnavailableException.class);
  }

  private static BlockHeader createHeader(long height) {
    Digest zero = Digest.ZERO;
    return new BlockHeader(
        zero,
        height < 4 ? 0 : 1,
        Instance.MAIN,
        1,
        height,
        zero,
        Rank.ZERO,
        zero,
        zero,
        zero,
        0,
        zero,
        0,
        0,
        0,
        TIMES[(int) height],
        null);
  }
}
