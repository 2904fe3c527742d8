package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.protocol.committee.BankSet;

class RestartedLeaderTest {
  @Test
  void commitsBeforeTheViewLimitAfterARestartOfAllIdleReplicas() {
    var script =
        new ScriptedCluster(
            ScriptedCluster.createOptions(4, BankSet.EMPTY).withConfig(ReplicaConfig.DEFAULT));
    script.runUntil(() -> script.getHeight(0) > 5);
    long height = script.getHeight(0);
    long restartMillis = script.simulation.getTimeMillis();

    script.restartBanks(script.getBanks());
    script.runUntil(() -> script.getHeight(0) > height + 3);

    assertThat(script.simulation.getTimeMillis() - restartMillis)
        .as("simulated milliseconds until new commits")
        .isLessThan(5_000);
  }
}
