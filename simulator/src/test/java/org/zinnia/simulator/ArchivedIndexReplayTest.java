package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.world.ClusterOptions;

/**
 * Both branches of a fork reject one transfer, so the replay looks up its id. Replica 0 misses the
 * recovery, and its sequence index is in an object store that stays down. Six seats remain.
 */
class ArchivedIndexReplayTest {
  private static final BankSet MALICIOUS = BankSet.of(6, 7, 8, 9);

  private final Simulation simulation =
      Clusters.startCluster(
          new ClusterOptions(1, 10, MALICIOUS, ClusterOptions.DEFAULT_CONFIG, 30, true));

  @Test
  void replaysWhileTheObjectStoreWithholdsTheEntryIndex() {
    recoverWithoutTheFirstReplica();
    simulation.getHost(0).startReplica();

    simulation.runUntil(() -> hasRecovered(0), 30_000);

    assertSameHistory();
  }

  /** Each side rejects one payment that the other applies, and pays it again under a new id. */
  @Test
  void rejectsARepaymentWhoseOriginalIsInTheArchivedIndex() {
    recoverWithoutTheFirstReplica(
        () -> {
          commitRepayment(0, 2_000, 3_000);
          commitRepayment(3, 3_000, 2_000);
        });
    simulation.getHost(0).startReplica();

    simulation.runUntil(() -> hasRecovered(0), 30_000);

    long winnerHeight = simulation.getCluster().getNewestHistory().getStartHeader(1).height();
    long number = listOutcomes(2_001, 1, winnerHeight).isEmpty() ? 2_000 : 3_000;
    long tipHeight = simulation.getStatus(0).committedTip().height();

    assertThat(listOutcomes(number, 1, winnerHeight)).containsExactly(Outcome.APPLIED);
    // A skipped entry has no result.
    assertThat(listOutcomes(number, winnerHeight + 1, tipHeight)).isEmpty();
    assertThat(listOutcomes(number + 1, 1, tipHeight))
        .containsExactly(Outcome.REJECTED_DUPLICATE_REPAYMENT);
    assertSameHistory();
  }

  private void commitRepayment(int bank, long rejectedNumber, long appliedNumber) {
    ReplayCaseTest.commitTransfer(simulation, bank, rejectedNumber, 1L << 40, rejectedNumber);
    ReplayCaseTest.commitTransfer(simulation, bank, rejectedNumber + 1, 1, rejectedNumber);
    ReplayCaseTest.commitTransfer(simulation, bank, appliedNumber, 1, appliedNumber);
  }

  /** Returns the outcomes of {@code number} in the committed blocks of replica 0. */
  private List<Outcome> listOutcomes(long number, long firstHeight, long lastHeight) {
    List<Outcome> outcomes = new ArrayList<>();
    for (long height = firstHeight; height <= lastHeight; height++) {
      simulation
          .getHost(0)
          .getDisk()
          .getCommittedBlock(height)
          .visitResults(
              (batch, index, outcome, _) -> {
                if (batch.getIdLow(index) == number) {
                  outcomes.add(outcome);
                }
              });
    }
    return outcomes;
  }

  private void recoverWithoutTheFirstReplica() {
    recoverWithoutTheFirstReplica(
        () -> {
          ReplayCaseTest.commitRejectedTransfer(simulation, 0);
          ReplayCaseTest.commitRejectedTransfer(simulation, 3);
        });
  }

  private void recoverWithoutTheFirstReplica(Runnable forkWorkload) {
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.CROSS_VIEW,
            MALICIOUS,
            BankSet.of(0, 1, 2),
            BankSet.of(3, 4, 5),
            BankSet.EMPTY));
    simulation.runUntil(simulation.getMonitor()::hasForked, 30_000);
    forkWorkload.run();
    simulation.runFor(6_000);
    simulation.getHost(0).crashReplica();
    simulation.healNetwork();
    simulation.runUntil(() -> hasRecovered(1), 60_000);
    simulation.getHost(0).getDisk().setEntryIndexArchived(true);
  }

  private boolean hasRecovered(int bank) {
    return simulation.getStatus(bank).epoch() == 1 && simulation.getStatus(bank).isWritable();
  }

  private void assertSameHistory() {
    simulation.getHost(0).getDisk().setEntryIndexArchived(false);
    assertThat(simulation.finishRun()).isNotEmpty();
  }
}
