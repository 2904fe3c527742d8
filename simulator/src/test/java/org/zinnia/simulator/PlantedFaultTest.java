package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.invariant.FinalAudit;
import org.zinnia.simulator.invariant.Invariant;
import org.zinnia.simulator.invariant.InvariantViolation;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter;
import org.zinnia.simulator.world.SimulatedConsortium;

/** Shows that the checks fail when their assumptions are broken on purpose. */
class PlantedFaultTest {
  @Test
  void detectsAnHonestReplicaThatRunsTwice() {
    var simulation = Clusters.startCluster(1, 4, BankSet.EMPTY);
    var cluster = simulation.getCluster();
    var twins = List.of(cluster.addTwin(cluster.getHost(2)), cluster.addTwin(cluster.getHost(3)));
    simulation
        .getNetwork()
        .partitionHosts(
            cluster.getHosts(BankSet.of(0, 2, 3)),
            List.of(cluster.getHost(1), twins.get(0), twins.get(1)),
            false);
    twins.forEach(Host::startReplica);
    // A receipt from the other side would let the twins detect each other and stop signing.
    cluster
        .getGateways()
        .forEach(gateway -> gateway.setReachableHosts(List.of(cluster.getHost(0))));

    assertViolation(Invariant.HONEST_SIGNATURES_ARE_NOT_EVIDENCE, () -> simulation.runFor(30_000));
  }

  @Test
  void detectsAProofAgainstAnHonestKey() {
    var simulation = Clusters.startCluster(1, 4, BankSet.of(3));
    var first = createStatement(StatementKind.PREPARE, 1);
    var second = createStatement(StatementKind.PREPARE, 2);
    var culprit =
        new Proof.Culprit(
            SimulatedConsortium.getReplicaKey(1).getPublicKey(),
            simulation.signVote(1, first).signature(),
            simulation.signVote(1, second).signature());
    simulation.injectMessage(
        3,
        BankSet.of(0),
        new GossipMessage.ProofMessage(new Proof(first, second, null, List.of(culprit))));

    assertViolation(Invariant.NO_EXCLUSION_WITHOUT_PROOF, () -> simulation.runFor(1_000));
  }

  @Test
  void detectsAConflictingCommit() {
    var simulation = Clusters.startCluster(1, 4, BankSet.EMPTY);
    simulation.runFor(2_000);
    var header = simulation.getCluster().listReceipts().getFirst().blockProof().header();
    var otherBlock =
        new BlockHeader(
            header.chainId(),
            0,
            Instance.MAIN,
            header.view(),
            header.height(),
            Digest.ZERO,
            Rank.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            0,
            Digest.ZERO,
            0,
            0,
            0,
            0,
            null);

    assertViolation(
        Invariant.SAVED_TRANSFER_IS_NEVER_REVERTED,
        () -> simulation.getMonitor().addCommittedHeader(otherBlock, "test"));
  }

  @Test
  void detectsWritesThatNeverResume() {
    var simulation = Clusters.startCluster(1, 4, BankSet.EMPTY);
    simulation.getHost(0).replaceDisk(new MemoryDisk(null));
    simulation.getHost(1).replaceDisk(new MemoryDisk(null));

    assertViolation(Invariant.WRITES_RESUME, simulation::finishRun);
  }

  @Test
  void detectsAnIncompleteHistory() {
    var simulation = Clusters.startCluster(1, 4, BankSet.EMPTY);
    simulation.finishRun();
    var audit = new FinalAudit(simulation.getCluster(), simulation.getMonitor());
    simulation.getHost(0).replaceDisk(new MemoryDisk(null));
    simulation.getHost(0).startReplica();

    assertViolation(Invariant.HISTORY_IS_IDENTICAL_AND_GAP_FREE, audit::checkConvergence);
  }

  @Test
  void detectsAReplicaThatLacksOneRequiredEntry() {
    var simulation = Clusters.startCluster(1, 4, BankSet.of(3));
    simulation.finishRun();
    var audit = new FinalAudit(simulation.getCluster(), simulation.getMonitor());
    long entryCount = simulation.getStatus(0).entryCount();
    simulation
        .getNetwork()
        .addFilter(
            (_, receiver, _) ->
                receiver.getBank() == 0
                    ? MessageFilter.Verdict.HOLD
                    : MessageFilter.Verdict.DELIVER);
    Clusters.setMode(simulation, MisbehaviorMode.COSTLY_ENTRIES);
    simulation.runUntil(() -> audit.getHighestEntryCount() > entryCount, 30_000);

    audit.checkConvergence(entryCount);
    assertViolation(
        Invariant.HISTORY_IS_IDENTICAL_AND_GAP_FREE, () -> audit.checkConvergence(entryCount + 1));
  }

  private static Statement createStatement(StatementKind kind, long hashWord) {
    return new Statement(
        kind,
        0,
        Instance.MAIN,
        new Rank(99, 99),
        new Digest(hashWord, 0, 0, 0),
        Rank.ZERO,
        false,
        Digest.ZERO);
  }

  private static void assertViolation(Invariant expected, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOf(InvariantViolation.class)
        .hasMessageStartingWith(expected.name());
  }

  @Test
  void submitsNoWaiverForAStalledRecoveryOfAFork() {
    var simulation = Clusters.startForkedCluster(1);
    simulation.getHost(0).replaceDisk(new MemoryDisk(null));
    simulation.getHost(1).replaceDisk(new MemoryDisk(null));

    assertViolation(Invariant.WRITES_RESUME, simulation::finishRun);
    assertThat(simulation.hasNeededWaiver()).isFalse();
  }
}
