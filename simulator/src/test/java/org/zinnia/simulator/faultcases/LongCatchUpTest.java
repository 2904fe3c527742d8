package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.protocol.committee.BankSet;

/** While one of four seats is down, no checkpoint is certified, so it cannot take a snapshot. */
class LongCatchUpTest {
  private static final int MISSED_BLOCK_COUNT = 5_000;

  @Test
  void holdsOnlySomeOfTheMissedHeaders() {
    var config = new ReplicaConfig(10, 10, 10_000, 300, 5_000, 250, 32, 16 << 20);
    var script =
        new ScriptedCluster(ScriptedCluster.createOptions(4, BankSet.EMPTY).withConfig(config));
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 20);
    script.getHost(3).crashReplica();
    long endHeight = script.getHeight(0) + MISSED_BLOCK_COUNT;
    while (script.getHeight(0) < endHeight) {
      long height = script.getHeight(0);
      script.runUntil(() -> script.getHeight(0) > height + 50);
    }

    script.getHost(3).startReplica();
    script.runUntil(
        () -> {
          assertThat(script.getHost(3).getReplica())
              .extracting("parts.fetcher.headers", InstanceOfAssertFactories.MAP)
              .size()
              .isLessThan(MISSED_BLOCK_COUNT / 2);
          return script.getStatus(3).checkpointHeight() > endHeight;
        });

    script.assertNothingIsDisplaced();
  }

  @Test
  void catchesUpWithTheLowestSnapshotDistance() {
    var config = new ReplicaConfig(50, 50, 10_000, 300, 5_000, 500, 1, 16 << 20);
    var script =
        new ScriptedCluster(ScriptedCluster.createOptions(4, BankSet.EMPTY).withConfig(config));
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 20);
    script.getHost(3).crashReplica();
    script.simulation.runFor(30_000);
    long endHeight = script.getHeight(0);

    script.getHost(3).startReplica();
    script.simulation.runFor(10_000);

    assertThat(script.getHeight(3)).isGreaterThan(endHeight);
  }
}
