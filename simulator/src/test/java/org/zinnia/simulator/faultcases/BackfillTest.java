package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

class BackfillTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final int STOPPED = LEADERS[4];
  private static final int TARGET = LEADERS[5];
  private static final int LAGGING = LEADERS[6];

  /** The decision needs the lagging replica's report and the target's votes. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void votesOnADecisionThatCitesABlockBelowItsLowestHeight(boolean isAbandoned) {
    var options = ScriptedCluster.createOptions(7, BankSet.EMPTY);
    var script =
        new ScriptedCluster(
            options.withConfig(
                Records.replaceComponent(options.config(), "snapshotSyncDistance", 4L)));
    if (isAbandoned) {
      HiddenLock.createLock(script, BankSet.of(LAGGING), true).commitOtherBranch();
    } else {
      script.simulation.runUntilCommitted(3);
    }
    script.getHost(LAGGING).crashReplica();
    script.healNetwork();
    long citedHeight = script.getHost(LAGGING).getDisk().getCommittedTip().height() + 5;
    script.runUntilAll(BankSet.of(TARGET), status -> status.checkpointHeight() > citedHeight + 20);
    restartWithStalledBackfill(script, citedHeight);

    script.getHost(STOPPED).crashReplica();
    script.getHost(LAGGING).startReplica();
    // Without a certificate it cannot catch up before it reports.
    script.rewriteMessages(
        script.getBanks(),
        message ->
            message instanceof GossipMessage.Status status
                    && script.getHead(TARGET).history().getEpoch() == 0
                ? Records.replaceComponent(status, "certificates", List.of())
                : message);
    script.freezeEpoch();
    script.runUntilWritable(BankSet.of(TARGET), 1);

    assertThat(script.getStatus(TARGET).lowestHeight()).isGreaterThan(citedHeight);
    assertThat(script.getDecision(0).reports())
        .flatMap(report -> report.body().getCertificates())
        .anyMatch(cited -> cited.getRank().height() <= citedHeight);
    assertThat(script.getDecision(0).displaced()).hasSize(isAbandoned ? 1 : 0);
    script.assertNothingIsDisplaced();
  }

  private static void restartWithStalledBackfill(ScriptedCluster script, long citedHeight) {
    Host host = script.getHost(TARGET);
    script.dropMessages(
        (sender, _, message) ->
            sender == host
                && message instanceof SyncMessage.BlockRequest request
                && request.ids().getFirst().height() > citedHeight
                && request.ids().getFirst().height() < host.getDisk().getLowestHeight());
    // Otherwise it could fetch the blocks before it takes the snapshot.
    script.dropMessages(
        (sender, _, message) ->
            sender == host
                && message instanceof SyncMessage.HeaderRequest
                && host.getDisk().getLowestHeight() == 0);
    host.crashReplica();
    script.restartWithDisk(TARGET, new MemoryDisk(host.getDisk().getSignerState()));
    script.runUntilAll(
        BankSet.of(TARGET),
        status -> status.lowestHeight() > citedHeight && status.state() == ReplicaState.ACTIVE);
    assertThat(script.getStatus(TARGET).hasCompleteIndex()).isFalse();
  }
}
