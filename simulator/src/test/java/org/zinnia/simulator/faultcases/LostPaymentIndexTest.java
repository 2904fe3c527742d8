package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.simulator.invariant.Invariant;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;

/** All replicas lose their payment indexes, and restart without the ids in memory. */
class LostPaymentIndexTest {
  private static final EntryContent PAYMENT =
      Payments.createPayment(Payments.FIRST_GATEWAY, "a", 10, 7);

  private final ScriptedCluster script =
      new ScriptedCluster(new ClusterOptions(3, 4, BankSet.EMPTY));
  private BlockId paymentBlock;

  @BeforeEach
  void loseIndexes() {
    paymentBlock = Entries.saveEntry(script, 0, PAYMENT).blockProof().header().computeId();
    script.runUnderLoad(60);
    script.cluster.getHosts().forEach(Host::crashReplica);
    script.cluster.getHosts().forEach(host -> host.getDisk().losePaymentIndex());
  }

  @Test
  void rebuildsEachIndexAlthoughOneReplicaAloneHasABlock() {
    damagePaymentBlock(BankSet.of(0, 1, 2));

    assertThat(script.simulation.finishRun()).isNotNull();

    assertThat(script.cluster.getHosts())
        .extracting(host -> Entries.findHeight(host, PAYMENT))
        .containsOnly(paymentBlock.height());
  }

  @Test
  void detectsAnIndexThatNoReplicaCanRebuild() {
    damagePaymentBlock(script.getBanks());

    assertThatThrownBy(script.simulation::finishRun)
        .hasMessageStartingWith(Invariant.WRITES_RESUME.name());
  }

  private void damagePaymentBlock(BankSet banks) {
    script.cluster.getHosts(banks).forEach(host -> host.getDisk().damageRecord(paymentBlock));
  }
}
