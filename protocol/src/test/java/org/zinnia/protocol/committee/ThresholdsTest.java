package org.zinnia.protocol.committee;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVORS;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.entry.Ids;

class ThresholdsTest {
  @ParameterizedTest
  @CsvSource({
    "31, 10, 21, 25",
    "20, 6, 14, 16",
    "17, 5, 12, 14",
    "7, 2, 5, 6",
    "4, 1, 3, 4",
    "1, 0, 1, 1"
  })
  void computesThresholds(int size, int faultBound, int quorum, int supermajority) {
    assertThat(Thresholds.getFaultBound(size)).isEqualTo(faultBound);
    assertThat(Thresholds.getQuorum(size)).isEqualTo(quorum);
    assertThat(Thresholds.getSupermajority(size)).isEqualTo(supermajority);
  }

  @Test
  void computesRecoveryLimitsOf31Replicas() {
    assertThat(Thresholds.getFreezeCount(31)).isEqualTo(4);
    assertThat(Thresholds.getMaximumFreshSeats(31)).isEqualTo(14);
  }

  @Property
  void twoQuorumsShareMoreThanTheFaultBound(
      @ForAll @IntRange(min = 1, max = Ids.MAXIMUM_BANK_COUNT) int size) {
    int quorum = Thresholds.getQuorum(size);

    assertThat(2 * quorum - size).isGreaterThan(Thresholds.getFaultBound(size));
    assertThat(Thresholds.getSupermajority(size)).isBetween(quorum, size);
    assertThat(quorum + Thresholds.getFreezeCount(size))
        .isGreaterThanOrEqualTo(Thresholds.getSupermajority(size));
  }

  @Test
  void countsOnlySeatsTowardAThreshold() {
    Committee committee = createHistory(1).getCommittee();

    assertThat(committee.isSufficient(BankSet.of(3, 4, 5))).isTrue();
    assertThat(committee.isSufficient(BankSet.of(0, 1, 2, 3, 4))).isFalse();
    assertThat(committee.getCheckpointRule().isSufficient(SURVIVORS)).isTrue();
    assertThat(committee.getCheckpointRule().isSufficient(BankSet.of(0, 3, 4, 5))).isFalse();
  }
}
