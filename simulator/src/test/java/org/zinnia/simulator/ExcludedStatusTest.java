package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.evidence.Proof;

class ExcludedStatusTest {
  @Test
  void reportsTheExclusionOfAReplicaThatHasLoadedItsNextKey() {
    var simulation = Clusters.startCluster(1, 7, BankSet.of(6));
    simulation.runUntilCommitted(3);
    simulation.getGovernanceDriver().rekeyReplica(simulation.getHost(6), 0);
    Proof proof = simulation.signEquivocation(BankSet.of(6));

    simulation.getHost(6).callReplica(replica -> replica.submitProof(proof));
    simulation.runFor(5_000);

    assertThat(simulation.getHost(6).getReplicaKeys()).hasSize(2);
    assertThat(simulation.getStatus(6).state()).isEqualTo(ReplicaState.EXCLUDED);
  }
}
