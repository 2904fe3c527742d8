package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.Host;

/** One honest replica commits a block, stops, and returns to a chain that conflicts with it. */
class ReplacedCommitTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final BankSet MALICIOUS = BankSet.of(Arrays.copyOfRange(LEADERS, 0, 3));
  private static final int TARGET = LEADERS[5];
  private static final int SECOND_VOTER = LEADERS[6];

  enum CatchUp {
    BLOCKS,
    SNAPSHOT,
    BLOCKS_AFTER_CORRUPTION
  }

  @ParameterizedTest
  @EnumSource
  void provesTheForkInsteadOfReplacingItsCommittedBlock(CatchUp catchUp) {
    var options = ScriptedCluster.createOptions(7, MALICIOUS);
    long snapshotSyncDistance = catchUp == CatchUp.SNAPSHOT ? 4 : 4_096;
    var script =
        new ScriptedCluster(
            options.withConfig(
                Records.replaceComponent(
                    options.config(), "snapshotSyncDistance", snapshotSyncDistance)));
    Host host = script.getHost(TARGET);
    HiddenLock lock = HiddenLock.createLock(script, BankSet.of(TARGET, SECOND_VOTER), true);
    BlockId committedId = lock.block().computeId();
    isolateVoters(script, lock.voters());
    host.callReplica(replica -> replica.submitCertificate(lock.createCommitCertificate()));
    script.runUntil(
        () ->
            committedId.equals(
                host.getDisk().copyWithSignerState(null).getCommittedId(committedId.height())));
    assertThat(Entries.findReceipt(host, HiddenLock.TRANSFER)).isNotNull();
    if (catchUp == CatchUp.BLOCKS_AFTER_CORRUPTION) {
      host.getDisk().corruptBlock(lock.parent().computeId());
      script.simulation.runFor(5_000);
    }
    lock.commitOtherBranch();
    host.crashReplica();
    script.healNetwork();
    script.runUntilAll(
        BankSet.of(SECOND_VOTER), status -> status.checkpointHeight() > committedId.height() + 30);

    // For 5 s the target reaches only the malicious replicas. They ignore its certificates, and
    // serve no header before it has taken a snapshot.
    script.dropMessages(
        (sender, _, message) ->
            sender == host
                && (ScriptedCluster.hasCertificate(message, _ -> true)
                    || (catchUp == CatchUp.SNAPSHOT
                        && message instanceof SyncMessage.HeaderRequest
                        && host.getDisk().getLowestHeight() == 0)));
    script
        .simulation
        .getNetwork()
        .partitionHosts(
            List.of(host),
            script.cluster.getHosts(script.cluster.getHonestBanks().subtract(BankSet.of(TARGET))),
            false);
    host.startReplica();
    script.simulation.runFor(5_000);
    script.healNetwork();
    script.simulation.runFor(60_000);

    assertThat(script.simulation.getMonitor().getProvenBanks())
        .as(
            "proven banks; the target's block is committed=%s, its state is %s",
            committedId.equals(host.getDisk().getCommittedId(committedId.height())),
            script.getStatus(TARGET).state())
        .isEqualTo(MALICIOUS);
  }

  /** The voters receive only empty answers to their hellos, so that they sign and sync. */
  private static void isolateVoters(ScriptedCluster script, BankSet voters) {
    script.dropMessages(
        (sender, receiver, message) -> {
          if (voters.contains(sender.getBank())
              && message instanceof GossipMessage.Hello(long nonce)) {
            script.injectMessage(
                receiver.getBank(),
                BankSet.of(sender.getBank()),
                ScriptedCluster.createStatus(nonce, List.of(), List.of()));
          }
          return voters.contains(sender.getBank()) || voters.contains(receiver.getBank());
        });
    script.simulation.getNetwork().healPartitions();
  }
}
