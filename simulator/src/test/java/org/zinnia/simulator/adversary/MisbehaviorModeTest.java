package org.zinnia.simulator.adversary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter;

/**
 * Each mode really deviates, and within the fault bound it neither stops writes nor reverts any.
 */
class MisbehaviorModeTest {
  private static final BankSet MALICIOUS = BankSet.of(2, 5);

  @ParameterizedTest
  @EnumSource(names = {"SILENT", "FLOOD", "ACCUSE", "WITHHOLD_BATCHES", "CENSOR", "SLOW_LEADER"})
  void leavesNoProofAndDoesNotStopWrites(MisbehaviorMode mode) {
    var simulation = Clusters.startCluster(1, 7, MALICIOUS);
    simulation.moveLeadTo(5);
    Clusters.setMode(simulation, mode);
    simulation.runFor(12_000);
    simulation.moveLeadTo(0);
    simulation.runFor(4_000);

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.getCluster().getAdversaryEvents())
        .contains(new AdversaryEvent.Misbehaved(mode));
    assertThat(simulation.getMonitor().getProvenBanks()).isEqualTo(BankSet.EMPTY);
  }

  @Test
  void excludesEquivocators() {
    var simulation = Clusters.startCluster(1, 7, MALICIOUS);
    Clusters.setMode(simulation, MisbehaviorMode.EQUIVOCATE);
    simulation.runFor(3_000);

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.getStatus(0).committee().getBanks())
        .isEqualTo(simulation.getCluster().getHonestBanks());
  }

  @Test
  void syncsAnEmptyReplicaDespiteCorruptAnswers() {
    var config = new ReplicaConfig(150, 400, 1_500, 300, 1_000, 400, 4, 1 << 20);
    var simulation = Clusters.startCluster(new ClusterOptions(1, 7, MALICIOUS).withConfig(config));
    Clusters.setMode(simulation, MisbehaviorMode.CORRUPT_SYNC);
    simulation.runFor(6_000);
    var corruption = new AdversaryEvent.Misbehaved(MisbehaviorMode.CORRUPT_SYNC);
    var events = simulation.getCluster().getAdversaryEvents();
    // A small state takes so few requests that they could all go to honest peers.
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) ->
                message instanceof SyncMessage.ManifestResponse
                        && !sender.isMalicious()
                        && !events.contains(corruption)
                    ? MessageFilter.Verdict.DROP
                    : MessageFilter.Verdict.DELIVER);
    for (int round = 0; round < 4; round++) {
      simulation.getHost(0).replaceDisk(new MemoryDisk(null));
      simulation.getHost(0).startReplica();
      simulation.runUntilCommitted(20);
    }

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(events).contains(corruption);
  }

  @Test
  void finishesAnEpochChangeDespiteSplitMessages() {
    var simulation = Clusters.startCluster(1, 7, MALICIOUS);
    simulation.setMisbehavior(
        BankSet.of(2), new AdversaryCommand.Misbehave(MisbehaviorMode.EQUIVOCATE));
    simulation.setMisbehavior(
        BankSet.of(5), new AdversaryCommand.Misbehave(MisbehaviorMode.SPLIT_RECOVERY));
    simulation.runUntil(() -> simulation.getMonitor().getEpochChangeCount() > 0, 60_000);

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.getCluster().getAdversaryEvents())
        .contains(new AdversaryEvent.Misbehaved(MisbehaviorMode.SPLIT_RECOVERY));
  }

  @Test
  void parsesScenarioNames() {
    assertThat(MisbehaviorMode.parseName("corrupt-sync")).isEqualTo(MisbehaviorMode.CORRUPT_SYNC);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ForkMode.parseName("SAME_VIEW"))
        .withMessageContaining("same-view");
  }
}
