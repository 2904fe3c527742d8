package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.simulator.adversary.Forgery;
import org.zinnia.simulator.world.Host;

/** A replica that has taken a snapshot does not know which batches the latest blocks hold. */
class RepeatAfterSnapshotTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final int SUCCESSOR = LEADERS[1];
  private static final int ORIGIN = LEADERS[4];
  private static final BankSet MALICIOUS = BankSet.of(ORIGIN, LEADERS[5]);
  private static final ReplicaConfig CONFIG =
      new ReplicaConfig(150, 400, 10_000, 300, 1_000, 250, 4, 1 << 20);

  private final ScriptedCluster script =
      new ScriptedCluster(ScriptedCluster.createOptions(7, MALICIOUS).withConfig(CONFIG));

  @Test
  void neitherAwaitsNorProposesABatchThatItsSnapshotCovers() {
    script.hideDistances();
    script.runUnderLoad(2);
    Host successor = script.getHost(SUCCESSOR);
    successor.crashReplica();
    Batch batch = Forgery.createJunkBatch(0, ORIGIN, 1, 1);
    script.injectMessage(ORIGIN, script.getBanks(), new BatchMessage(batch));
    script.simulation.runFor(5_000);
    successor.startReplica();
    script.runUntilAll(script.getBanks(), ReplicaStatus::isWritable);
    assertThat(script.getHost(LEADERS[0]).getReplica().isBatchKnown(batch.getDigest())).isTrue();
    assertThat(successor.getReplica().isBatchKnown(batch.getDigest())).isFalse();

    script.injectMessage(ORIGIN, script.getBanks(), new BatchMessage(batch));
    var heartbeat =
        new Heartbeat(
            new Heartbeat.State(
                0, Instance.MAIN, false, false, true, Integer.MAX_VALUE, 0, false, 0),
            0,
            List.of(new Heartbeat.Acknowledgement(batch.getDigest(), 20_000, true)));
    for (int bank : MALICIOUS.toArray()) {
      script.injectMessage(bank, script.getBanks(), heartbeat);
    }
    script.simulation.runFor(2_000);

    assertThat(successor.getReplica().isBatchKnown(batch.getDigest())).isTrue();
    assertThat(script.listHonestVotes(vote -> vote.kind() == StatementKind.TIMEOUT)).isEmpty();
    script.simulation.moveLeadTo(SUCCESSOR);
    script.simulation.runFor(2_000);
    script.injectMessage(ORIGIN, script.getBanks(), new BatchMessage(batch));
    script.simulation.runFor(2_000);
    assertThat(script.getStatus(LEADERS[0]).leader()).isEqualTo(SUCCESSOR);
    assertThat(script.getRejections()).isEmpty();
  }
}
