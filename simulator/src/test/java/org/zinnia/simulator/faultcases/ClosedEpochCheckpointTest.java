package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter.Verdict;

/** Fourteen keys of a closed epoch with 17 seats sign checkpoints for the readmitted committee. */
class ClosedEpochCheckpointTest {
  private static final int CLOSED_EPOCH = 1;

  /** The block is genuine and only saved. It has a path to a certificate of the newest epoch. */
  @Test
  void rejectsAClosedEpochConfirmationOfABlockOfTheNewestEpoch() {
    Simulation simulation = startReadmittedCluster();
    dropConfirmations(simulation);
    simulation.runFor(3_000);
    EpochHistory history = simulation.getCluster().getNewestHistory();
    Receipt saved =
        simulation.getCluster().listReceipts().stream()
            .filter(receipt -> receipt.blockProof().header().epoch() == history.getEpoch())
            .filter(receipt -> !receipt.blockProof().isFinal())
            .findFirst()
            .orElseThrow();
    saved.verify(history);
    BlockHeader header = saved.blockProof().header();
    var forged =
        new Receipt(
            saved.content(),
            saved.outcome(),
            saved.leafIndex(),
            saved.resultsPath(),
            new BlockProof(
                header, null, forgeConfirmation(simulation, header.computeId(), Digest.ZERO)));

    assertThat(forged.blockProof().isFinal()).isTrue();
    assertThatThrownBy(() -> forged.verify(history)).isInstanceOf(InvalidDataException.class);
  }

  /** The block is on the committed chain, so it has a path. Only the state root is forged. */
  @Test
  void ignoresAClosedEpochStateRootForACommittedBlock() {
    Simulation simulation = startReadmittedCluster();
    long startHeight = simulation.getStatus(0).committedTip().height();
    var nextAttestation = new AtomicReference<Statement>();
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof OrderingMessage.VoteMessage(var vote)
                  && vote.statement().kind() == StatementKind.ATTEST
                  && vote.statement().getHeight() > startHeight) {
                nextAttestation.compareAndSet(null, vote.statement());
              }
              return Verdict.DELIVER;
            });
    simulation.runUntil(() -> nextAttestation.get() != null, 10_000);
    Certificate forged =
        forgeConfirmation(
            simulation, nextAttestation.get().getBlockId(), Digest.compute(new byte[] {1}));
    EpochHistory history = simulation.getCluster().getNewestHistory();
    simulation.sendCertificate(2, history.getCommittee(CLOSED_EPOCH).getBanks(), forged);
    simulation.runFor(5_000);
    long height = simulation.getStatus(0).committedTip().height();
    simulation.runFor(30_000);

    assertThat(simulation.getStatus(0).committedTip().height())
        .as(simulation.formatStatuses())
        .isGreaterThan(height);
  }

  /** The replica catches up after a partition. The blocks just below its target do not arrive. */
  @Test
  void attestsNoBlockAboveItsCommitCertificate() {
    Simulation simulation = Clusters.startCluster(1, 7, BankSet.EMPTY);
    Host lateHost = simulation.getHost(6);
    dropConfirmations(simulation);
    simulation
        .getNetwork()
        .partitionHosts(
            List.of(lateHost),
            simulation.getCluster().getHosts(BankSet.of(0, 1, 2, 3, 4, 5)),
            true);
    simulation.runFor(150_000);
    long withheldHeight = simulation.getStatus(0).committedTip().height() - 20;
    var attestedHeight = new AtomicLong();
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              if (sender == lateHost
                  && message instanceof OrderingMessage.VoteMessage(var vote)
                  && vote.statement().kind() == StatementKind.ATTEST) {
                attestedHeight.accumulateAndGet(vote.statement().getHeight(), Math::max);
              }
              return message instanceof SyncMessage.BlockResponse response
                      && response.blocks().stream()
                          .anyMatch(block -> block.getHeader().height() >= withheldHeight)
                  ? Verdict.DROP
                  : Verdict.DELIVER;
            });
    simulation.getNetwork().healPartitions();
    simulation.runFor(10_000);

    assertThat(attestedHeight.get())
        .isLessThanOrEqualTo(
            lateHost.getReplica().getHead().commitCertificate().getRank().height());
  }

  private static void dropConfirmations(Simulation simulation) {
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                message instanceof OrderingMessage.VoteMessage(var vote)
                        && vote.statement().kind() == StatementKind.CONFIRM
                    ? Verdict.DROP
                    : Verdict.DELIVER);
  }

  /** Signs with 14 keys of the 17 seats of the closed epoch. */
  private static Certificate forgeConfirmation(
      Simulation simulation, BlockId block, Digest stateRoot) {
    int[] banks =
        simulation.getCluster().getNewestHistory().getCommittee(CLOSED_EPOCH).getBanks().toArray();
    return simulation.signCertificate(
        BankSet.of(Arrays.copyOf(banks, 14)),
        Statement.forAttestation(CLOSED_EPOCH, block, stateRoot).withKind(StatementKind.CONFIRM));
  }

  /** Returns 31 seats in epoch 2, after the exclusion and the readmission of 14. */
  private static Simulation startReadmittedCluster() {
    Simulation simulation = Clusters.startCluster(1, 31, Clusters.FOURTEEN);
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.SAME_VIEW,
            Clusters.FOURTEEN,
            Clusters.NINE_HONEST,
            Clusters.EIGHT_HONEST,
            BankSet.EMPTY));
    simulation.runUntil(simulation.getMonitor()::hasForked, 60_000);
    simulation.runFor(3_000);
    simulation.finishRun();
    var governanceDriver = simulation.getGovernanceDriver();
    governanceDriver.submitChange(
        CLOSED_EPOCH,
        Arrays.stream(Clusters.FOURTEEN.toArray())
            .mapToObj(bank -> governanceDriver.addCleanMachine(bank, CLOSED_EPOCH))
            .toList());
    simulation.runUntil(() -> simulation.getMonitor().getEpochChangeCount() > CLOSED_EPOCH, 60_000);
    simulation.getCluster().setTransferRate(2);
    simulation.runUntilCommitted(10);
    assertThat(simulation.getCluster().getNewestHistory().getCommittee().getSize()).isEqualTo(31);
    return simulation;
  }
}
