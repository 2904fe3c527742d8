package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.consensus.chain.RecoveryDryRun;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.memory.HeapBudget;
import org.zinnia.protocol.memory.StateSize;
import org.zinnia.simulator.world.Host;

/** The rehearsal shares account pages and keys with the running replica. */
class RecoveryDryRunTest {
  private final ScriptedCluster script = new ScriptedCluster(4, BankSet.EMPTY);

  @Test
  void leavesTheReplicaInAgreementWithTheOthers() {
    Host host = script.getHost(0);
    long replayedCount = 0;

    for (int round = 0; round < 20; round++) {
      script.runUnderLoad(5);
      replayedCount +=
          RecoveryDryRun.runRecoverySteps(
              script.getHead(0),
              host.getDisk(),
              host.getReplica().getGatewayKeys(),
              HeapBudget.UNLIMITED);
    }

    assertThat(replayedCount).isPositive();
    var shortBudget = new HeapBudget(896 << 20, new StateSize(400 << 20, 60 << 20));
    assertThat(
            RecoveryDryRun.runRecoverySteps(
                script.getHead(0), host.getDisk(), host.getReplica().getGatewayKeys(), shortBudget))
        .isZero();
    long height = script.getHeight(0);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > height);
    script.runUntilWritable(script.getBanks(), 0);
  }
}
