package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.world.MessageFilter.Verdict;

/** A continued seat is the same machine, so a proof against its old key must remove it. */
class ContinuedCulpritTest {
  @Test
  void excludesCulpritsThatSubmitARoutineKeyChangeAfterTheirFork() {
    var script = new ScriptedCluster(31, Clusters.FOURTEEN);
    BankSet honest = script.cluster.getHonestBanks();
    // All banks sign this change before the fork. Whoever holds it chooses when to submit it.
    List<SeatChange> seats =
        script.cluster.getHosts(script.getBanks()).stream()
            .map(host -> script.simulation.getGovernanceDriver().rekeyReplica(host, 0))
            .toList();
    script.runUnderLoad(5);
    script.simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.SAME_VIEW,
            Clusters.FOURTEEN,
            Clusters.NINE_HONEST,
            Clusters.EIGHT_HONEST,
            BankSet.EMPTY));
    script.runUntil(script.simulation.getMonitor()::hasForked);
    script.simulation.runFor(2_000);

    script.simulation.getGovernanceDriver().submitChange(0, seats);
    script.healNetwork();
    script.runUntilAll(honest, status -> status.epoch() >= 1);
    script.simulation.tryRunUntil(() -> script.getStatus(0).isWritable(), 60_000);

    BankSet provenBanks =
        script
            .cluster
            .getGenesisHistory()
            .getCommittee()
            .findBanks(Proof.collectKeys(script.getDecision(0).proofs()));
    assertThat(provenBanks.size()).isGreaterThanOrEqualTo(11);
    assertThat(script.getStatus(0).committee().getBanks().intersect(provenBanks))
        .as(
            "proven banks that have a seat, with state=%s and provenFaulty=%s",
            script.getStatus(0).state(), script.getStatus(0).provenFaulty())
        .isEqualTo(BankSet.EMPTY);
  }

  @Test
  void needsAFreshSeatForASilentCulpritWhoseProofArrivesAfterItsKeyChange() {
    var simulation = proveCulpritsAfterKeyChange();
    simulation.runFor(30_000);
    assertThat(simulation.getStatus(0).recovery().waitingFor()).isEqualTo(BankSet.of(2));

    assertThat(simulation.finishRun()).isEmpty();

    assertThat(simulation.getStatus(0).committee().getBanks()).isEqualTo(BankSet.of(0, 1, 2));
    assertThat(simulation.getCluster().getHosts().getLast().getReplica().getBank()).isEqualTo(2);
  }

  /** The replica of bank 2 follows every rule. While it is delayed, it looks like a silent one. */
  @Test
  void keepsADelayedSeatWhoseRetiredKeyIsStolen() {
    var simulation = proveCulpritsAfterKeyChange(run -> dropMessagesOf(run, BankSet.of(2, 3)));
    simulation.runFor(60_000);
    assertThat(simulation.getStatus(0).recovery().waitingFor()).isEqualTo(BankSet.of(2));

    dropMessagesOf(simulation, BankSet.of(3));
    simulation.runUntil(
        () -> simulation.getStatus(0).epoch() == 2 && simulation.getStatus(0).isWritable(), 60_000);

    assertThat(simulation.getStatus(0).committee().getBanks()).isEqualTo(BankSet.of(0, 1, 2));
  }

  private static void dropMessagesOf(Simulation simulation, BankSet senders) {
    simulation.getNetwork().removeFilters();
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, _) -> senders.contains(sender.getBank()) ? Verdict.DROP : Verdict.DELIVER);
  }

  private static Simulation proveCulpritsAfterKeyChange() {
    return proveCulpritsAfterKeyChange(run -> Clusters.setMode(run, MisbehaviorMode.SILENT));
  }

  /** The decision has changed the key of bank 2 before the proof against banks 2 and 3 arrives. */
  private static Simulation proveCulpritsAfterKeyChange(Consumer<Simulation> silenceBanks) {
    BankSet malicious = BankSet.of(2, 3);
    var simulation = Clusters.startCluster(1, 4, malicious);
    var governanceDriver = simulation.getGovernanceDriver();
    governanceDriver.submitChange(
        0, List.of(governanceDriver.rekeyReplica(simulation.getHost(2), 0)));
    simulation.runUntil(
        () -> simulation.getStatus(0).epoch() == 1 && simulation.getStatus(0).isWritable(), 30_000);
    silenceBanks.accept(simulation);
    Proof proof = simulation.signEquivocation(malicious);
    simulation.getHost(0).callReplica(replica -> replica.submitProof(proof));
    return simulation;
  }
}
