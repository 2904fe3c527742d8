package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.simulator.world.ClusterOptions;

/** Random runs seldom take the seat of an honest bank that has a feed consumer. */
class RetiredBankFeedTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void keepsTheBooksOfABankThatGivesUpItsSeat(long seed) {
    var simulation =
        Clusters.startCluster(
            new ClusterOptions(
                seed,
                7,
                BankSet.EMPTY,
                ClusterOptions.DEFAULT_CONFIG,
                30,
                false,
                null,
                true,
                null));
    try (var clients = new ClientScenario(simulation)) {
      simulation.runFor(5_000);
      simulation.getGovernanceDriver().submitChange(0, List.of(new SeatChange(0, null)));
      simulation.runFor(30_000);
      assertThat(simulation.getStatus(1).committee().getBanks().contains(0)).isFalse();

      clients.endFaults();
      simulation.finishRun();
      clients.auditClients();
    }
  }
}
