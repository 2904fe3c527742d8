package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.invariant.Invariant;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.GovernancePlan;
import org.zinnia.simulator.world.Trace;

class GovernanceScenarioTest {
  private static final int MAXIMUM_SEED = 1_000;

  @Test
  void reachesEachRareCaseInARandomRun() {
    var missingEvents =
        new HashSet<>(Set.of("refused a change", "waiver of epoch", "abandoned blocks"));
    for (long seed = 1; seed <= MAXIMUM_SEED && !missingEvents.isEmpty(); seed++) {
      ClusterOptions options = RandomScenario.createOptions(seed, 7, null);
      if (options.governance() != null) {
        RunResult result =
            RunResult.executeRun(
                options, Trace.Level.EVENTS, line -> missingEvents.removeIf(line::contains));
        assertThat(result.report()).as(result.formatCommand()).isEmpty();
      }
    }

    assertThat(missingEvents).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "CHECKPOINT_IS_NEVER_REVERTED, 18, 14",
    "EPOCH_HAS_ONE_SUCCESSOR, 18, 14",
    "SAVED_TRANSFER_IS_FOUND, 14, 10"
  })
  void countsMaliciousAndFreshSeatsTogether(Invariant invariant, int bound, int waivedBound) {
    assertThat(invariant.isPromised(createOptions(10, bound - 10, false))).isTrue();
    assertThat(invariant.isPromised(createOptions(10, bound - 9, false))).isFalse();
    assertThat(invariant.isPromised(createOptions(10, waivedBound - 10, true))).isTrue();
    assertThat(invariant.isPromised(createOptions(10, waivedBound - 9, true))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"4, false, true", "5, false, false", "0, true, true", "1, true, false"})
  void requiresProofsUpToFourFreshSeats(int freshCount, boolean hasWaiver, boolean isPromised) {
    assertThat(Invariant.REVERSAL_HAS_PROOF.isPromised(createOptions(14, freshCount, hasWaiver)))
        .isEqualTo(isPromised);
  }

  private static ClusterOptions createOptions(
      int maliciousCount, int freshCount, boolean hasWaiver) {
    var plan =
        new GovernancePlan(BankSet.of(IntStream.range(31 - freshCount, 31).toArray()), hasWaiver);
    return new ClusterOptions(
        1,
        31,
        BankSet.of(IntStream.range(0, maliciousCount).toArray()),
        ClusterOptions.DEFAULT_CONFIG,
        30,
        false,
        plan,
        false,
        null);
  }
}
