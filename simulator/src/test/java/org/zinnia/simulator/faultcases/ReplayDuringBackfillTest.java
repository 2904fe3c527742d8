package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

/** A replica has a new disk whose backfill never gets a block, and the decision needs its votes. */
class ReplayDuringBackfillTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final int STOPPED = LEADERS[4];
  private static final int TARGET = LEADERS[5];
  private static final int VOTER = LEADERS[6];

  /** The log has used the id of the abandoned block's rejected transfer below the checkpoint. */
  @Test
  void decidesAndReplaysAnOldAbandonedBlockWithARejectedTransfer() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    EntryContent overdraft =
        Entries.createTransfer(HiddenLock.TRANSFER.gatewayId(), 1, 1, 1L << 40);
    HiddenLock lock =
        HiddenLock.createLock(script, BankSet.of(VOTER), List.of(overdraft, HiddenLock.TRANSFER));
    lock.commitOtherBranch();
    script.healNetwork();
    assertThat(Entries.saveEntry(script, LEADERS[1], overdraft).outcome())
        .isEqualTo(Outcome.REJECTED_INSUFFICIENT_FUNDS);
    script.simulation.runUntil(() -> script.getStatus(TARGET).checkpointHeight() > 300, 300_000);
    Host target = script.getHost(TARGET);
    script.dropMessages(
        (sender, _, message) ->
            sender == target
                && message instanceof SyncMessage.BlockRequest request
                && request.ids().getFirst().height() > lock.block().height()
                && request.ids().getFirst().height() < target.getDisk().getLowestHeight());
    target.crashReplica();
    script.restartWithDisk(TARGET, new MemoryDisk(target.getDisk().getSignerState()));
    script.runUntilAll(
        BankSet.of(TARGET),
        status -> status.lowestHeight() > 0 && status.state() == ReplicaState.ACTIVE);
    script.getHost(STOPPED).crashReplica();

    script.freezeEpoch();
    script.runUntilWritable(script.getBanks().subtract(BankSet.of(STOPPED)), 1);

    assertThat(script.getDecision(0).displaced()).hasSize(1);
    assertThat(Entries.getCreditedAmount(target, 1)).isEqualTo(10);
    assertThat(script.getStatus(TARGET).lowestHeight()).isGreaterThan(300);
  }
}
